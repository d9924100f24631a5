# A pair with one upgraded host stopped a mass restart

**Found by** a tester's record check of the upgrade from 6412435f, which upgraded the standbys first, as the changelog said. It is open.

**Symptom.** After a restore and reboot of most validators, no block came for six minutes, although 97% of the stake and both hosts of each pair were connected.
With four validators, a takeover by the upgraded standby and a power cut show it. The same run on 6412435f alone resumes.

**Cause.** The upgraded host approves a mass restart only after its partner has stored the link, which a node of 6412435f cannot do. If the older host signs, it needs no partner.
Finality resumed once the older host was upgraded, in the first view of [an upgraded leader](old-leaders-list-no-partner.md).

**Changed.** The changelog kept every pair in that state for the whole upgrade. It now puts pairs last, and the primary directly after its standby.

**Not chosen.** The upgraded host could sign alone, or yield to the older one. Either brings back the forks of [pairs-in-a-mass-restart.md](pairs-in-a-mass-restart.md) for that key.

**Test.** `TestPairTakesPartInAMassRestartWithAStandbyWithoutPairNotices` is an expected failure.
