# ISO 20022 for a gateway

The package read one payment file per process, and wrote its report. A gateway must carry 5,000 single pacs.008 messages per second on two cores,
which leaves 400 µs for each, HTTP, signing and receipts included. Reading one and writing its pacs.002 took 270 to 400 µs. The goal was well under 100 µs.
It also needed five more messages to read, and six to write.

## Speed

`BenchmarkInstantPayment` uses a SEPA Instant message of 2.4 KB with two addresses, and includes the directory and the IDs. The core was reserved, but
the machine was busy, and runs differ by up to 30%. So the allocations are the better evidence for the small steps.

| Reading | µs | Bytes | Allocations |
| --- | --- | --- | --- |
| Before: buffers of 64 KiB, a goroutine, and a batch of 2,048 tokens | 260, 332, 387 | 206,951 | 867 |
| From a byte slice, still with `encoding/xml` (one run) | 246 | 41,389 | 730 |
| With a scanner for plain XML | 81, 100, 109 | 14,860 | 181 |
| The usual XML declaration without a regular expression | 88, 90, 108 | 14,867 | 181 |
| Tokens passed by pointer | 88, 101, 107 | 14,867 | 181 |
| Digests of addresses from a stack buffer | 79, 99, 102 | 13,522 | 152 |
| No `big.Rat` for a single amount, and no regular expression for decimals | 88, 89, 93 | 12,824 | 120 |
| Pooled maps of fields | 79, 82, 82 | 8,042 | 112 |
| Directory keys and details without temporary strings | 70, 73, 84; later 57, 69, 73 | 7,529 | 84 |
| An offset in the scanner, and date layouts selected by the `T` | 57, 62, 63 | 7,182 | 76 |

Each row includes those above it. Writing the report went from 11.5 to 13.8 µs to 6.9 to 8.3 µs, with a buffer in place of `xml.Encoder`.
Detecting the type went from 24 to 28 µs to 2.5 to 3.0 µs, by stopping at `Document`. The whole path takes 68 to 73 µs. A file of 100,000 payments
is unchanged, at 3.0 to 3.1 s against 2.9 to 3.4 s: it still streams through `encoding/xml`.

Wrong guesses: the 200 KB of buffers looked like the main cost, and were a fifth of it. The profile gave 7% to copying tokens, but pointers gained nothing
measurable. Write barriers took 14%, partly because the scanner resliced a string in a heap object at each step.

What remains is flat. In the last profile, the scanner had 32%, collecting fields 21%, building the payment 17%, and IDs and routing 16%. Not built: an array in place of
the map of fields, and hashing an address only for a party without an account. They might gain 10 and 4 µs.

### The scanner

`encoding/xml` reads 15 MB/s here, so it alone exceeds the goal. The faster Go libraries were rejected by their documentation, without a measurement:
`fastxml` assumes well-formed input, `xmltokenizer` drops namespaces, and `gosaxml` reads only UTF-8. A parser of our own for all of XML would decide what
is malformed in a payment. So the scanner takes only a subset, and declines the rest, every error included; `encoding/xml` then reads the message again.
`FuzzScannerEqualsDecoder` compares their tokens and line numbers, and found no difference in 1.1 million inputs. The IDs, tags and details of the
public samples that the earlier reader accepted are unchanged.

## Codes

The scheme documents of the EPC and the ECB were not at hand. The codes' meanings come from public copies of the ISO external code sets and of EBA Clearing's
list for SEPA Instant. That TIPS uses `AB06` for a late payment and `TM01` for a late answer, and T2 `PDNG` for a queued one, is from memory.

- **Settled.** A SEPA Instant hub waits for `ACCP`, and `pay` has always answered `ACSC`. A settled hold has both: `ACCP` for the group, and `ACSC` for the transaction.
  A pain.002 keeps `ACSC`, since `ACCP` tells a customer only that checks have passed.
- **Unknown.** `RJCT` with `AG09` was the obvious answer. But another gateway may be about to submit the payment, and a hub that reads `RJCT` pays again. It is `PDNG`.
- **Canceled.** The schemas of 2009 do not allow the status `CANC`, so it is `RJCT` with `DS02`.
- **`ACTC`** is refused as an answer. By its definition it acknowledges only the syntax, and an acceptance cannot be undone.
- **A pacs.028 about a return** has the references of the payment. The first version would have answered with the payment's `ACSC`. It is now refused.
- **References.** A list of candidate IDs was planned: the UETR, then the `TxId`, then the `EndToEndId`. An unknown UETR would then find an earlier payment with the same
  `EndToEndId`, and report it as settled. `DeriveOriginalID` returns one ID.
- **`IntrBkSttlmDt`** of an instant payment is a business day, which may be Monday on a Saturday. It was refused as a future date, and is now ignored once `AccptncDtTm` has passed.

## How each message was checked

| Message | Check |
| --- | --- |
| Written: pacs.008.001.08, pacs.002.001.10, pacs.004.001.10, pain.002.001.03 and .10, camt.053 and camt.054.001.08 | `xmllint` in the tests: 300 random payments or 1,000 entries with invalid details, and each status |
| Written: camt.052.001.08, camt.056.001.08, camt.029.001.09, pacs.002.001.03 | The same tests passed with the ISO schemas from `moov-io/fedwire20022`. The test vectors lack those, so without them the tests skip the validation. |
| Read: pacs.002, pacs.004, pacs.028, camt.029 | 24 Fedwire samples from `moov-io/wire20022`. One camt.029 with `PECR` and no transaction status was refused, which is fixed. |
| Read: camt.056 | The messages that this package writes. Its tests follow the layout of public examples, such as a `Rsn/Prtry` in version 01, but no bank's file was read. |
| Read: other versions | The main paths exist in the schemas of pacs.008.001.02 to 12, pacs.002 03 to 14, pacs.004 02 to 13, pacs.028 01 to 06, camt.029 03 to 12, camt.056 08 and 09, and pain.001 03, 09 and 10. The other accepted versions were not checked. |

The 39 variants of a pacs.008 and a pacs.004, in other encodings, line ends and texts, gave the right result or a clear error. A remittance text with
decomposed accents or a no-break space keeps its IDs but has another tag, whose derivation cannot change.
