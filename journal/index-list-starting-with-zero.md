# `--remove-validator 0,3` was refused

- **Found** while running a fix of the export on the real program.
- **Cause:** the check for leading zeros read the whole list as one number.
- **Fix:** it checks each element, at no cost.
- **Test:** `TestListOfValidatorIndexesCanStartWithZero`.
