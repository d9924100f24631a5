# `confirm-intact` reported success without a node

**Found by** an independent test of recovery.

**Symptom.** Of two overlapping runs with a wrong code, the second exited with 0.

**Cause.** The command took the disappearance of its request file for the node's acknowledgment. The first run removed that file at its timeout.

**Fix.** The node renames the file, and the command succeeds only if it finds the new name. It costs nothing.

**Test.** `TestConfirmationSucceedsOnlyWithAnAcknowledgment`.
