# A missing `archive.toml` kept a validator from starting

- **Found by** a tester. A running node only reported the missing file, but a starting one exited, and so did not vote.
- **Cause:** the start treated the file as a setting. It is a secret that another program may write or renew at any time.
- **Fix:** the start continues, and the status has the archive's error until the file exists. A malformed file, or one that others can read, still stops the start.
- **Test:** `TestS3ArchiveUsesAPrivateCAAndTheCurrentSessionToken`.
