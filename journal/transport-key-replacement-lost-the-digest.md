# The replacement of a transport key halted finality

**Found by** an independent test of recovery.

**Symptom.** With stakes of 40, 30 and 30 and one validator down, the largest followed the runbook to replace its transport key. It stayed `recovering`.

**Causes.** The process with the old key became an observer, which deleted its digest. The digest's name depends on the transport key. And a process that is stopped
before it sees the replacement has [missed the end of an era](missed-views-of-a-large-validator.md).

**Fix.** The observer keeps the digest, and deletes it before it stores a proof beyond the new era's first view. Blocks that were finalized after the stored proofs
count as missed views. So an observer that has followed another host of the key fails the check for [a former host](plain-restart-of-a-large-validator.md).
A symbolic link, named by the vote key and the home, lets the next start move the digest to its new name.

**Rejected.** Naming the digest by the vote key. After a downgrade and an upgrade, a stale digest under one name could match a restored disk.

**Remainder.** A process that is stopped before it sees the replacement still waits.

**Cost.** One more entry in tmpfs.

**Tests.** `TestNewTransportKeyNeedsNoMissingValidator` runs the runbook, and `transport_key_test.go` in the simulator has the former hosts.
