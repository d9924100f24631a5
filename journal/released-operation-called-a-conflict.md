# A repeated command of an earlier release got `id_conflict`

**Found by** an independent test of upgrades.

**How it showed.** `member keys --id` of c1218f3 and `proposal approve --id` of 469af79 had settled. After the upgrade, the same commands exited with 1, for "other content".
So did `member keys --new-owner-key` of 469af79.

**Cause.** The commands compared encodings, which have changed: `change_keys` has replaced `set_keys` and gained a key handover, and votes now include the proposal.

**Fix.** They also accept the earlier encoding. A vote must name the proposal's proven content. A `set_keys` has only the resulting keys, so it alone would confirm
the removal of a key that was added later. It counts only if the member's present keys show the change too.

**What remains.** Signed files and API clients send other bytes, and get `id_conflict`. The changelog's upgrade steps say so.

**Later.** A repeat of c1218f3's `--new-owner-key` with the replaced key exited with 3, because a receipt of version 1 names no key. The command now reads the key from the verified block, unless that is pruned.

**Cost.** One more read for the repeat of such a vote, and one block for a former key.

**Tests.** `TestKeyChangeOfVersion1IsRepeated`, `TestOwnerKeyChangeOfVersion1IsRepeatedWithTheReplacedKey`, `TestOwnerKeyChangeOfVersion2IsRepeated`, `TestApprovalOfVersion2IsRepeated`.
