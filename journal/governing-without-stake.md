# Slashed validators settled transfers and passed proposals

**Found by** a documented limit, and independent tests of the ledger.

**How it showed.** With every validator slashed, the last set settled transfers, and suspended the member that tried to replace it. And in any block, stake
that was slashed or withdrawn earlier in that block still counted for proposals.

**Cause.** Tallies read the validator set, which changes only after a block, and not at all if it would be empty.

**Fix,** in version 4. A validator counts with the lesser of its stake in the set and what is still bonded. The total stays that of the set, because a
threshold of zero passes everything. A block without an active validator has no transfers. They wait, and keep their IDs.

**On the way.** Taking that minimum per member let a new validator stand in for a slashed one in the same block. The property test found it.

**What remains.** Somebody must finalize the replacement's activation, so the slashed set can choose or delay its successor.
No other keys can sign that block. `TestSlashedValidatorsCannotOmitTheActivationOfTheirReplacement` is the expected failure.

**Cost.** A replacement needs funds that its member already has.

**Tests.** `TestSlashedValidatorsSettleNoTransferAndPassNoProposal`, `TestStakeThatLeavesInABlockPassesNoProposalInIt`,
`TestRandomStakeChangesKeepDepositsAndGiveNoPowerWithoutStake`.
