# After a loss of stake, the successor omitted the last settled block

**Found by** an independent test of the operator's tools. Half of the stake gave a receipt, and was lost before the finalizing certificate reached the others, who had the block.

**Cause.** The export read each home only up to its finalized tip.

**Fix.** `unproven-transfers.csv` lists what the blocks above the tips would settle. With `--receipt`, any receipt of such a block makes it a finalized one, whose transfers are repaid and
whose revocations apply. Without one, the homes cannot show whether the block was final, and several can compete for its height, so repaying it would be a guess. Its IDs stay free.

**On the way.** The first version read only `finality.certificates`. An independent test showed that a receipt which skips eras has its votes in the last step. The export now takes the finalizing
votes from either, and verifies them under the replayed set of their block.

**Cost.** The members export a second time if one of them has such a receipt.

**Test.** `TestExportListsACandidateAndRepaysItWithAReceipt`.
