# A damaged checkpoint prevented the start

**Found by** an independent test of storage.

**Symptom.** After `trust/checkpoint.json` was truncated, every start exited, although the node writes that file itself.

**Cause.** It had one copy.

**Fix.** The node keeps a second copy, and repairs the first from it. It still refuses to start if both are damaged: without its checkpoint it could sign below it.

**Cost.** One more small write per change of the validator set.

**Test.** `TestDamagedCheckpointIsRepairedFromItsCopy`.
