# A primary with a hung disk blocked its standby

**Found by** an independent test of storage faults.

**Symptom.** A pair's primary hung in `fsync` while another validator was down. After 30 s it was still `active`, and no block was final.

**Cause.** Its loop still answered probes, so every peer answered the standby with `duplicate`.

**Fix.** An instance whose `fsync` has waited for 4 s becomes a standby, if it is connected to a standby of its key that is not slow. An unpaired validator
stays `active`: stepping down would only discard its current state, which a disk that many nodes share would do to all at once.

**Cost.** A stall of 4 s causes a failover. The two instances must be connected, which takes one registered address that the other can dial.

**Test.** `TestPrimaryWithAHungDiskYieldsToItsStandby`.
