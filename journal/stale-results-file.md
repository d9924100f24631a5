# A refused file kept an earlier file's results

**Found by** an independent test of the procedures.

**How it showed.** `outgoing.xml` was replaced by another message, which was refused. `outgoing.results.xml` still had `ACSC`.

**Cause.** Only a run that reached its end wrote the results.

**Fix.** A run first moves earlier results to `NAME.previous`, so that no refusal, outage or kill leaves them in place. A status report ends with the SHA-256 of the file that it answers, and stays for a repeat of those bytes.
Deleting the results was rejected, because bad input must lose nothing.

**Cost.** A message is read twice.

**Test.** `TestRefusedFileLeavesNoEarlierResults`.
