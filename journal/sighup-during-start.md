# SIGHUP ended a node that was starting

- **Found by:** an independent test of the operator's tools.
- **Cause:** the handler started after the home was loaded, which includes decrypting the keys.
- **Fix:** `marrow node` ignores the signal first. That left about 40 ms, in which the libraries are initialized twice. A package that precedes them now ignores it after 2 ms.
- **What remains:** a program cannot set a signal's action before it runs; only its parent can, as `nohup` does. The process has touched no file by then.
- **Tests:** `TestNodeSurvivesSIGHUPWhileItLoadsItsHome`, `TestNodeSurvivesSIGHUPWhileItsLibrariesInitialize`.
