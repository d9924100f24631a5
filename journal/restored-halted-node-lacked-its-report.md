# A halted node whose home was restored had no fork report

- **Found by:** an independent test of the operator's tools. It disputed every block, and answered from its backup's height instead of `behind`.
- **Cause:** tmpfs had only the marker of the halt, and a node whose blocks end below the fork cannot build the report again.
- **Fix:** the marker for the home's path also gets the proof and the report.
- **Cost:** one report in memory until the next reboot. A home that is restored to another path still has only the markers of its keys, and marks every answer as disputed.
- **Test:** `TestReportSurvivesARestoreOfTheWholeHome`.
