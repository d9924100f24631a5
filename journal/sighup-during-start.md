# SIGHUP ended a node that was starting

- **Found by:** an independent test of the operator's tools.
- **Cause:** the handler started after the home was loaded, which includes decrypting the keys.
- **Fix:** `marrow node` ignores the signal first. The initialization of the libraries, some tens of milliseconds, still precedes that; the process has touched no file by then.
- **Test:** `TestNodeSurvivesSIGHUPWhileItLoadsItsHome`.
