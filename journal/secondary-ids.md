# Secondary IDs, and items with kinds

`pay` guessed whether a payment resembled an earlier one, under a lease. It paid some twice, and refused others. The ledger could not help: an item had
one ID, and a transaction only said whether it held transfers or an operation. Protocol version 5 gives each item a kind, and a transfer two more IDs.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where a secondary ID is | An item of its own after its transfer. The window, the history index, ID lists and exports keep one digest per item. | A field of the transfer: every index would need several keys per position, and the transfer's leaf would change. |
| Its Go type | `[2]string` | `[]string`, the first plan. `Transfer` is compared with `==` in the commands, the lab and users' programs. |
| Its outcome | Two codes of its own, used and unused | `settled` for a used one. Counts, postings, entry counts and the successor's export all test for `settled`, some without the item at hand. Each would have taken it for a payment. |
| Its leaf | Covers the whole transfer | Only the transfer's ID: a lookup would need a second request and a second document to show the payment. Repeating that ID in the transaction costs 37 bytes per UUID on every disk. |
| Its receipt | The transfer's `id`, plus `secondary_id` | The secondary ID as `id`. A payee that removes repeats by `id` would count one payment up to three times. |
| An unused one in a list of digests | Zero | Omitted: positions in the ID window, in `Result.IDs` and in the copied lists are item indexes. |
| A limit | 1,024 transfers, so 3,072 items | 1,024 items would cut the largest all-or-nothing file with UETRs to a third. |
| The activation time | At the start of the registry section | At its end, a client would have to decode governance, readers and archive nodes. A bisection of headers fails after pruning, and on a successor. |
| The layout of results | A first byte of 1, which the old count of outcomes never has | A version parameter: results are decoded alone in the block store, in history and in excerpts. |

## Counterexamples

- **An ID that is a duplicate of nothing.** With one pass over the all-or-nothing transaction `[A with secondary X, X]`, A uses X, so the second transfer is
  `duplicate_id`. The transaction then fails and releases X, which is now in the window with no receipt, and a client waits for ever. So a transaction records
  the IDs of all its transfers first. A is then the duplicate.
- **A replay that is always new.** A leader skips a transaction without a new ID. An unused secondary ID is new each time, so a rejected transfer could fill blocks until its expiry.
  Only primary IDs count as new.
- **Approvals** record their IDs for a week. With secondary IDs among them, a rejected payment would make its UETR unusable as an ID.
- **The mempool** waits for all IDs of a transaction, and an unused secondary ID never arrives. It counts only primary IDs. But a lagging node can hold a transaction until execution has
  forgotten its secondary ID, so the pool looks for those separately, and only for expiries beyond the retention.
- **A proof of expiry** scans blocks for the ID. It took an unused secondary ID for an inclusion, and called the node a liar.
- **A deposit's reference** was the length of the outcome list, which the first pass had now extended. Reading the users of that length found it.

## Old secondary IDs

Execution remembers 5.5 minutes. Ingress finds an older secondary ID in history, and must not forward the transaction. The transfer gets the error `duplicate_payment`, which the client
proves by a lookup, and its neighbors get `partial_repeat`, after which `Pay` signs them again. So a duplicate has two forms. Forwarding it with a mark that makes execution reject it
would give one form, but the mark would be a node's unproven word inside the block, and each repeat of a file would use up IDs. A pruned or inherited secondary ID has no receipt, so that error is unproven, as for any ID.

## The upgrade

The client reads the format from `min_client_version`, which nodes of version 4 already serve. It needs no proof, because a wrong guess only causes `wrong_format`. The second signature
keeps the IDs and the expiry, so one proof of expiry covers both. Approvals sign the format byte. Letting them survive would let a payment of an earlier release settle after the activation.

A network of four nodes of 5a69bec9 was upgraded node by node under 200 transfers/s. All 9,000 settled once, the slowest in 4.1 s with 1 s slots, as did 22 of the JavaScript client.
One old node had not started, because its port was taken, so the network ran on three until that one's upgrade.

## Cost

Minimum of 60 alternating runs of 5 ms on one busy Zen core, in ns per plain transfer. Medians of longer runs varied by 60% with the machine's load.
The first version's figures for parsing are minima of 25 runs of 20 ms, in which 5a69bec9 took 60 and 29.

| | 5a69bec9 | First version | Final |
| --- | --- | --- | --- |
| Parse, 1 transfer per transaction | 57 | 62 | 58 |
| Parse, 1,000 | 29 | 35 | 29 |
| Compress, once per batch | 169 | 190 | 181 |
| Decompress, on every validator | 116 | 119 | 116 |
| Execute, median of 7 runs (range) | 1,509 (1,324 to 1,933) | 1,489 (1,402 to 2,086) | not repeated |
| Bytes on a link, counter as ID | 81.83 | 81.83 | 81.83 |

- The first parser checked the order of IDs for every item. A second pass, only for transactions with secondary IDs, gained the 5 ns back, together with a shortcut for an empty memo.
- The encoder's shortcuts for empty texts and for 8 equal bytes gained 9 ns. It is still 12 ns slower, on one node.
- A frame omits the kind unless the transaction has secondary IDs. A block stores 1 more byte per transfer.
- A random UUID takes 17 bytes on a link instead of about 39, so such a transfer takes 94.7. That costs 28 ns to compress and 9 ns to decompress, compared with a counter. Only the new formats use it, because a node of version 4 cannot decode it.

## Checks

A property test compares blocks with a reference of 40 lines, across restores and uncommitted parents. In a lab run of 400 s, with kills, pauses and repeats after 340 s, 15,463 duplicates
were refused and none paid. One of the 13 mutants survived at first: the test of exports generated no unused secondary ID.
