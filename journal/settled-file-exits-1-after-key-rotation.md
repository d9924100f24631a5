# Exit code 1 for a settled file after its key was removed

**Found by** an independent test of the fixes to the clients.

**How it showed.** A file settled, and its payment key was removed. The same `pay` command then exited with 1, as if nothing had been paid.

**Cause.** `pay` and `genesis repay` find the member by the key before they look up any ID, and took `unauthorized_key` for a refusal of the file.

**Fix.** Both exit with 3, and ask for a current key and the same IDs. They do not search for the former member as `transfer` does, because the file's
accounts and IDs are read for a known member. Earlier results stay in `NAME.previous` until that run.

**Cost.** A key that never was a member's gives 3 too.

**Test.** `TestRemovedKeyNeverDeniesASettledFile`.
