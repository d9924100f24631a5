# Stalled uploads shut out other members

- **Found by:** an independent test of the clients and the API.
- **Showed as:** 16 uploads of 4 MiB without their last byte made an idle node refuse every payment file.
- **Cause:** all large bodies shared 64 MiB, and the newest was refused.
- **Fix:** a body beyond the limit displaces [stalled](unread-responses.md) ones. If there are none, one below an equal share still grows, up to twice the limit in all.
- **Cost:** bodies can take 128 MiB.
- **Test:** `TestStalledUploadsDoNotBlockAnotherSubmission`.
