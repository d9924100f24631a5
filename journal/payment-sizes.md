# What an ISO 20022 payment takes on the disk

**Problem.** The sizing guidance had only plain transfers, at their size before packed batches. ISO 20022 payments were estimated at three times that.

**Method.** One new devnet of four equal validators per row, 20,000 payments with new references from one member to another, and single owner keys. The cores were crowded, and each row is one run.
The sizes are those of node 3, which had no clients, and include the empty blocks. The index was still in memory, so [the manual](../docs/sizing.md) computes its share.

| Input | Blocks | Bytes of `blocks/blocks` | Bytes from peers |
| --- | --- | --- | --- |
| CSV | 4 | 416,303 | 1,310,644 |
| JSON at a gateway | 25 | 472,047 | 1,455,069 |
| pain.001 file | 6 | 11,678,580 | 12,400,651 |
| pacs.008 file | 7 | 13,445,086 | 14,867,557 |
| pacs.008 at a gateway | 26 | 13,091,411 | 10,318,036 |
| Instant pacs.008, accepted in JSON, with `--instant-timeout 30s` | 46 | 17,258,090 | 15,554,529 |

**Result.** The estimate was too low. With its index, a pacs.008 payment takes six times a signed transfer, because packing shrank the transfer and cannot shrink ciphertext.

**Not tried.** By the format, 177 of those bytes are the two readers' stanzas, which transfers with the same readers may share. A packed batch stores the details of each item whole, so that it can be read alone.
Stanzas in the block's dictionary could save a quarter.

**Found on the way.** `pay` refused the first CSV file, because a few of its random UUIDs, such as one that ends with `9763dec`, counted as dates. The only UUID in the test had no letters. Every UUID is now stable.
