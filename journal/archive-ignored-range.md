# A node pruned onto a store that ignores `Range`

- **Found by:** an independent test of the storage libraries.
- **Showed as:** after pruning, the node served no old receipt, and its status had no error.
- **Cause:** a 200 with the whole object was taken for the range, and a write was read back only from offset 0.
- **Fix:** without `Content-Range` the reader skips to the offset, as HTTP requires, so such a store works. Each stored object, and the probe, is also read from its
  middle. A store that fails that stops pruning, and shows in the status.
- **Cost:** one more small read per stored object and per block.
- **Tests:** `TestRangeIsReadFromAStoreThatIgnoresIt`, `TestObjectIsNotStoredInAStoreThatServesAnotherRange`.
