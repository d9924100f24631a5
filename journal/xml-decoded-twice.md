# A message that was saved as Unicode was paid again

**Found by** an independent test of the libraries.

**How it showed.** An editor saved an ISO-8859-1 message with a byte-order mark, and kept its declaration. `Miete-März-1` settled again as `Miete-MÃ¤rz-1`.

**Cause.** The text was decoded by the mark, and then again by the declaration.

**Fix.** The mark overrides the declaration, as in RFC 7303. Without a mark, a file that is UTF-8 and declares another encoding is refused.

**On the way.** The second case was first left to the [comparison of IDs](rewritten-ids.md). The property test showed that the misread text also changes the tag, so that a new `UETR` paid again.

**Cost.** A sender that mislabels its files must correct the declaration.

**Test.** `TestByteOrderMarkOverridesTheDeclaredEncoding`.
