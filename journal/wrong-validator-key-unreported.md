# A validator's node with a missing or wrong vote key was a silent observer

- **Found by:** an independent test of the operator's tools.
- **Cause:** such a node has the observer's role, and only voting roles count missed votes.
- **Fix:** it logs an error, its status has the warning `wrong_validator_key`, and an alert fires. It keeps serving its member, whose answers are still right.
- **Tests:** `TestMissingOrWrongValidatorKeyIsReported`, `TestMissingValidatorKeyIsDiagnosed`.
