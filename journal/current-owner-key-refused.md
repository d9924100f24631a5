# A new owner key's approvals were refused after 32 key changes

**Found by** an independent check of clients' requests, before the release of version 4.

**How it showed.** After over 32 changes of a member's owner key in a week, the current key got `unauthorized_key` for approvals that ended within 7 days.

**Cause.** The state kept 32 former keys. Beyond that it could not tell a new key from a returning one, and ended the approvals of both.

**Fix.** It keeps 1,024. With 256 of the last week, `change_keys` replaces the owner key once per hour, and is otherwise rejected as `rate_limited`. That
leaves at most 425. Proposals are exempt, and have the rest: only about 600 for one member in a week reach the old behavior.

**On the way.** A fixed limit would have kept a member from replacing a stolen key for a week. A thief could fill a Bloom filter of dropped keys, and so block the recovered key.

**Cost.** Up to 17 kB for such a member, hashed in each block. It may wait an hour to replace its owner key.

**Tests.** `internal/ledger/former_keys_test.go`, `TestApprovalsOfADroppedFormerKeyStayEnded`.
