# The archive misjudged three kinds of damage

Found by an independent test of the operator's tools, from earlier unconfirmed leads.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| `archive verify` passed an object with a damaged size field. | The field was never compared with the object. | It is, and one more byte is read. | `TestNoChangedByteOfABlockGivesWrongContent`, which had exempted the field |
| An object with EIO was never rewritten, and the status had no error. | Only absence and wrong bytes counted as damage. | A media error counts too, unless the root is unreachable. | `TestUnreadableObjectIsDamagedAndIsRewritten` |
| A missing credentials file counted as a missing object. | Both errors matched `fs.ErrNotExist`. | The transport does not wrap its error. | `TestMissingCredentialsFileIsNotAMissingObject` |
