# One confirmation, and what a waiting network shows

**Problem.** Version 4 had two confirmations, and guessed from file times, inode numbers, extended attributes and a marker's access time whether a home was a copy.
Each guess had a case that forked or waited. Without `statx`, copies of unused homes finalized a second block 1. A launch from copied key files left the original
home able to do the same. `chown` or `cp -al` made an intact network wait.

**Decision.** The digest store is the only evidence that a disk is intact, and `confirm-intact` the only substitute. The guesses are deleted, about 350 lines in the node.

| Question | Choice, and why |
| --- | --- |
| Who launches a real network? | An operator, once. A genesis could register incarnations, but then every copy of an unused home is registered. Only `devnet` does that. Its cost showed at once: a test script copied an unused devnet home to make a standby, and got two registered processes. |
| What if the node knows of a rollback? | It refuses, unless the command has `--despite-rollback`. Never accepting would leave a wholly restored set no way out. Always accepting would waste the one case in which a false confirmation is detectable. |
| How does the command learn of a refusal? | The node claims the request file by a rename, and answers by a second. The old protocol acknowledged before it applied the request, so a refusal printed success. |
| Whom does the status name? | The fewest validators that end the wait, for each remedy, and how many others could replace them. The 20 largest were too few for a majority among 640, and all 640 are no list of whom to call. |
| Is a candidate ready? | Yes, once it has synced, has a recent block and sees no wait. A key that has used up its registrations stays a candidate for up to an hour, and would have refused every read while it followed finality. |
| Is a low share of persistent stores a warning in the status? | No, only a line, a metric and an alert. Every devnet would show the warning, and operators would learn to ignore warnings. |

**Reproductions.** The scripts for the cut-off third, second hosts, copies without `statx` and the rebooted quorum exit with 0 unchanged. Two needed another set-up.
The unused founder's home passes with `confirm-intact` in place of `confirm-latest`. The restored machine needs a false confirmation to fork at all. It then stays halted
with a directory store, and with tmpfs still signs conflicting votes in two rounds.

**A wrong guess.** I planned one tmpfs file per incarnation, as in the directory store. But every script and the lab simulate a reboot by deleting one known file, so all of
them would have passed without testing a reboot. The volatile store now has one entry, in that file.
