# A new export with a text in another Unicode form was paid again

**Found by** a run of `pay --dry-run` over variants of sample files.

**How it showed.** An export had the same `EndToEndId` and date, a new `UETR`, and `März` in NFD. Both settled.

**Cause.** The fingerprint hashed the bytes of names and texts, so the two were known to differ.

**Fix.** It hashes their NFKC form, which also covers no-break spaces. No release has fingerprints.

**Cost.** Two payments that differ only so count as one, and the second is refused.

**Test.** `TestNewExportWithOtherReferencesIsRefusedByEveryKeyAndCommand`.
