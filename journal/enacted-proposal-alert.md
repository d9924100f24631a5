# A proposal that was enacted between two scrapes raised no alert

- **Found by:** an independent test of the operator's tools.
- **Showed as:** a member was suspended and its validator removed, and Prometheus raised nothing.
- **Cause:** the gauge counted only undecided proposals.
- **Fix:** it also counts those enacted in the last 43,200 blocks, so installed rules need no change. It reads the state, so a node that was down counts them too.
- **Cost:** the alert lasts for a day after the decision.
- **Test:** `TestMembersOverruleTheObjectionOfAStolenOwnerKey`.
