# A node never repaired bodies that its peers had only in their archives

- **Found by:** an independent test of the operator's tools. The simulator's convergence check excused those bodies.
- **Cause:** backfill reads only the peers' block stores. The exchange of archived blocks served only the repair of an archive.
- **Fix:** once backfill has stored a header, a background task fetches the body from the node's archive or through that exchange. The simulator now requires it.
- **Cost:** a new node without `retention` downloads all archived history, at up to 4 MiB/s from a peer.
- **Test:** `TestNodeWithoutAnArchiveFetchesBodiesFromAPeersArchive`.
