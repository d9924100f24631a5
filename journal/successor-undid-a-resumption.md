# A successor suspended a member that the chosen branch had resumed

Found by an independent test of fork recovery.

**Cause.** The export took the suspensions of every tip, also those that dated from before the fork point.

**Fix.** A tip counts only if a discarded block of its branch has suspended the member.

**Cost.** None.

**Test.** `TestSuccessorKeepsOnlyASuspensionFromAfterTheForkPoint`.
