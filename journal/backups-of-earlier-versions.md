# Backups from before version 4 forked the ledger

**Found by** a documented limit of [the check for backups](restored-founders-without-a-dial.md).

**Symptom.** Founders that were all restored from backups of protocol version 3 finalized their own blocks, whatever the backups' age.

**Cause.** The check was off below version 4. Earlier releases recorded no identity of their files, and cannot decode the flags that pass on an original disk or a confirmation.

**Fix.** The check applies in every version.

- This release sends even nonces, and all earlier ones odd nonces. A reply to an even nonce has flags.
- Data without an identity is judged once, by the times of its watermarks. A node rewrites that file long after creating it. `tar` and `cp -a` set its modification time, and `cp -r` writes it once.

An age rule alone would have left every copy under 10 minutes old undetected.

**Cost.** One confirmation if all validators are upgraded on copies of their data, or over 10 minutes after they were all rebooted. The tests that start the released homes now give it.
On real processes, three homes of commit 3c61a0d resumed by themselves after a reboot, also beside a node of that commit. After a restore with `tar` they had resumed too, and now wait for one confirmation.

**Remainder.** A node that still runs an earlier release makes no check. Its data, if [partly overwritten](overwritten-data-of-earlier-releases.md) in place without file times, acts like a [disk image](indistinguishable-restores.md).

**Tests.** `TestFounderWithABackupOfVersion3DoesNotFinalizeAlone`, `TestRestoreOfDataWithoutAnIdentityIsDetected` and `TestRepliesOfVersion3HaveNoFlagsForAnEarlierRelease`.
