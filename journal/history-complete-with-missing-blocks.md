# The status reported a complete history while blocks were missing

- **Found by:** an independent test of the operator's tools. The runbook makes that status the condition for deleting an old home.
- **Cause:** it described only the index, which outlives a lost block.
- **Fix:** it also requires that the block store lists no missing block or era proof.
- **Test:** `TestHistoryIsIncompleteWhileTheStoreLacksAnIndexedBlock`.
