# The example of docs/successor.md failed

**Found by** a tester of version 5 (`operator/successor-example-fails`). The command exited with 2.

**Cause.** Without a fork report, the export needs `--height`, and no test ran the page.

**Fix.** The example has the flag, and the page says how to choose the height and the home. A default would let members with different tips export different networks.

**Test.** `TestExampleOfTheSuccessorPageExports`.
