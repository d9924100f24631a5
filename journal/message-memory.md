# Messages and camt.053 statements took unbounded memory

**Found by** a review of the code, and confirmed by an independent test.

**How it showed.** 8 MiB of pain.001 with long texts in its batch took 900 MiB. A statement of alternating accounts grew by 33 bytes per entry.

**Cause.** Each payment has a copy of what it inherits, and only single elements had a limit. A statement kept the position of each run of an account's entries.

**Fix.** A message is refused once its payments inherit over 64 MiB plus 512 bytes each. Sharing the copies would not help, because each is encrypted separately.
An account's entries are a linked list in the temporary file.

**Cost.** Two writes and one read per entry, without a buffer.

**Tests.** `TestInheritedDetailsAreBounded`, `TestStatementOfAlternatingAccountsHasConstantMemory`.
