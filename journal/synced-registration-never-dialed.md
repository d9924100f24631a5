# A restored validator never connected to a node that it had synced

**Found by** an independent test of the fix for [recovery in an ended era](recovery-in-an-ended-era.md).

**Symptom.** A validator was restored during the replacement of another's vote key. It waited for the joining validator's reply, but neither dialed nor admitted it, and finality stopped.

**Cause.** The mesh got the listed nodes only on a view change. The node had entered the current view by a timeout certificate, before it synced the registration, and the next view needed its signature.

**Fix.** The mesh gets them twice per slot too.

**Cost.** One comparison of revisions.

**Test.** `TestNodeDialsASyncedRegistrationWithoutAViewChange`.
