# A true confirmation and a later restore forked the ledger

**Found by** a tester, on real processes (`true-confirmation-then-restore-forks`). A validator with 40% left its store, by a change of `config.toml` or a move, and was confirmed.
A backup then resumed the former incarnation from the former store. One era had two registered incarnations of the key, and two chains.

**Cause.** A confirmation added a registered incarnation, and revoked none.

**Fix.** `data/watermarks-stores` lists the stores that the home has used since its last registration. It is written before any record that depends on it. A confirmation deletes the
key's other entries from each, and is refused until the operator names the unreachable ones in `--erased-store`. No fix without that statement exists: a node cannot tell a
destroyed store from one that is down.

| Decision | Alternative, and why not |
| --- | --- |
| The list is a file of its own. | A field of the record would need a new format, and be written with each signature. |
| A persistent store's ID is a random digest under the zero incarnation ID. | A further table would break users with only row privileges. A path or URL can lead to another store tomorrow. |
| The ID of tmpfs hashes the machine ID, the host name and the user. | Containers lack a machine ID, and clones of an image share one. Clones that also share the host name still count as one machine. |
| The list has the file's path on tmpfs, so a move within a machine needs no flag. | With the machine alone, the entry under the former path would survive. |
| A registration drops only the stores before its own. | The model drops all. But a resumed incarnation can have had a successor on tmpfs, whose request a block may still include. |
| A registration drops the suspended incarnation, and leaves its entry. | Its later mismatch would blame a disk that has been registered since. |

**Cost.** One small file is replaced when the list changes. A signature adds the encoding and comparison of that list. A home of 6412435f needs `--erased-store unknown` until it has been registered.

**Tests.** `TestConfirmationRevokesTheIncarnationOfASnapshot` forks without the rule. `signer/revocation_test.go` and the mutants in `digest_stores.toml` cover its parts.
