# A validator's node with a missing or wrong vote key was a silent observer

- **Found by:** an independent test of the operator's tools.
- **Cause:** such a node has the observer's role, and only voting roles count missed votes.
- **Fix:** it logs an error, its status has the warning `wrong_validator_key`, and an alert fires. It keeps serving its member, whose answers are still right.
- **Why it still starts and is ready:** the node learns the registered key only as it catches up, and a home rightly has another one during a replacement or after a restore of old data.
  Readiness tells clients whether answers are current. Failing it would stop the member's payments, and restore no vote. `marrow status --wait active` does fail.
- **Tests:** `TestMissingOrWrongValidatorKeyIsReported`, `TestMissingValidatorKeyIsDiagnosed`.
