# A slow archive made every attempt of a client time out

- **Found** as a lead of an independent test of storage.
- **Cause:** a node searched its archive for up to 20 s before it asked its peers, and a client ends an attempt after 15 s. Each retry started with the archive again.
- **Fix:** after 3 s the node asks its peers too, and takes the first complete answer. It keeps waiting if theirs is `pruned`, since the archive may have the receipt.
  A shorter timeout would have failed searches that only the archive can answer.
- **Cost:** one more peer lookup for each search of over 3 s.
- **Test:** `TestSlowArchiveLeavesAnAnswerWithinTheAttemptTimeout`.
