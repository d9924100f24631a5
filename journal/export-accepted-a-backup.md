# A successor from a backup lacked a settled transfer

**Found by** a tester, on real processes. `genesis export` refuses a restored home, but accepted the backup itself as `--home`, as `marrow audit` does. It exited with 0,
and `repayments.jsonl` lacked a transfer that had settled after the backup.

**Cause.** The signs of lost blocks were those that a restore writes.

**Fix.** A home with `backup.json` is refused too, unless a fork had halted its node, which then finalizes nothing more.

**Cost.** To export from the backup of a node that stayed stopped, the members delete that file in a copy. A backup cannot show that its node never ran again.

**Test.** `TestExportRefusesAHomeThatWasRolledBack`.
