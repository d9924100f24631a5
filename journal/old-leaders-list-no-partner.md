# Leaders of 6412435f list no partner

**Found by** a tester, on real processes. After a power cut in which only a pair was upgraded, a block took up to 28 slots. It is open.

**Cause.** The partner must be listed, and a leader of 6412435f lists one instance per key. So only the views of upgraded leaders can complete a mass restart that needs the pair.

**Not chosen.** The partner could answer such a leader's proposal without being listed. But the list is what makes [restores count at one instant](../docs/fencing.md#safety), so condition B would be weaker during the upgrade.

**Test.** `TestPairTakesPartInAMassRestartOfLeadersWithoutPairNotices` is an expected failure.
