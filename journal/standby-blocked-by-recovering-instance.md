# A recovering instance blocked its standby

**Found by** an independent test of recovery.

**Symptom.** A pair's primary restarted while it reached 40% of the stake. The standby reached everyone, and had not taken over after 25 s.

**Cause.** Among instances that were not `active`, validators preferred the lowest ID, even if that one could never complete recovery. A long sync had the same effect.

**Fix.** After its first slot, an instance that reaches no quorum, or is more than two blocks behind a verified proof, says that it is slow. Validators prefer one that
does not. The flag was already in the presence message, so the wire format is unchanged.

**Cost.** A standby announces each change of the flag.

**Tests.** `TestInstanceWithoutAQuorumDoesNotBlockTheStandby` and `TestInstanceThatSyncsDoesNotBlockTheStandby`.
