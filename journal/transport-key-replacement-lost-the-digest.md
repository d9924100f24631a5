# The replacement of a transport key can halt finality (open)

- **Found by:** an independent test of recovery.
- **How it shows:** with stakes of 40, 30 and 30 and one validator down, the largest follows the runbook to replace its transport key. It stays `recovering`
  until the missing validator returns or its disk is confirmed.
- **Causes:** the process with the old key becomes an observer, which deletes its digest. The digest's name also depends on the transport key. So the restart counts as a reboot.
- **What failed:** moving the digest to its new name at the start. The digest was already deleted, so the real network still halted.
- **Rejected:** keeping the digest of an observer, which ends the halt in the simulator. The new key may run on another host. The observer keeps following the chain, so a
  later start there could show no missed views, and pass the check for [a former host](plain-restart-of-a-large-validator.md). That is argued from the code, and not shown by a test.
- **Lead:** keep the digest only until the observer sees the first later view, and move it as above.
- **Test:** `TestLargeValidatorWithANewTransportKeyFinalizesWithoutAMissingValidator`, an expected failure.
