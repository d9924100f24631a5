# One block without a source stopped the copy of all later IDs

- **Found** as a lead of an independent test of storage.
- **How it showed:** a source refuses a whole page of IDs if it lacks one block. If the archive and the peers lacked different blocks of a page, a validator never got all IDs,
  and never signalled version 4. Without an archive, it copied nothing above that block either.
- **Cause:** the import repeated only the request for the lowest gap.
- **Fix:** after four failures it halves the request, and finally skips the one block until the next pass. Each pass doubles the attempts, up to 64, because a peer with a slow archive
  answers only a repeated request.
- **Cost:** an outage of the peers shrinks the requests, and eight pages restore their size.
- **What remains:** if no node and no archive has a non-empty block or its list, a validator that lacks its IDs never signals version 4. The archive's index has a 64-bit prefix of each ID,
  but a new validator verifies that index only against the blocks. Signalling on that basis would stop all payments once a third of the stake had replaced its disks.
- **Tests:** `TestUnavailableIDsOfOneBlockDelayNoOthers`, `TestArchiveAndPeerThatLackDifferentBlocksSupplyAllIDs`.
