# Encrypted payment details

A bank that received a pacs.008 payment saw no creditor in its camt.053. The remittance text was cut at 130 characters, and every
member read it. The options below were compared by reasoning; only the chosen one was built and measured.

## Where the bytes go

- **Inside the item.** A receipt would prove them. But encryption is randomized, so a file that is run again while it is pending, or
  signed twice, would get `id_conflict` for its own payment. A released client could not verify such a receipt. Deterministic
  encryption does not help, because keys change between runs.
- **After the item (chosen).** The signature and the block cover them, and the leaf does not. No code for leaves, repeats or receipts
  changed, and `MinClientVersion` stays 2. The cost: a receipt does not prove the creditor.

## Whose key

- **A registered encryption key.** No member has one at the upgrade, so the feature would be off by default.
- **The owner key, converted to X25519 (chosen),** as age does for SSH keys. A threshold key has no secret, so the state keeps its holders.
- A key change publishes the old seed, encrypted under the new one. HPKE there would make a repeated `member keys --id` conflict with
  itself, so it is symmetric and deterministic. Holders get no handover: the old key is often a holder, and each other holder would gain its signature.
- One HPKE context per transfer needs several curve operations each. One content key per run and payee needs none, and every transfer
  still carries its stanzas, so an entry decrypts alone: 207 bytes besides the plaintext.

## Proving the key

Receipts of `admit_member` and `change_keys` have no index by member, may be pruned, miss proposals, and do not show that a key is still
current. The state root commits to the registry section, so the ledger keeps the previous state and serves its manifest and that section.
That proof is one block old. Withholding it after a key change was the first attempt, and would have let one member stop all others by changing
its key in each block. The client now waits for one block at most.

## The memo

The text had to leave the memo, so only the tag remains. A second tag over the text alone would have kept the comparison of texts across
formats, but reveals texts such as "Rent". A tag therefore matches any text, and `pay` refuses more of the doubtful repeats.

## Figures

Alternating runs on 8 cores of a busy machine. The message has 100,000 payments, and the network one validator with 200 ms slots.

| Measurement | Before | After |
| --- | --- | --- |
| `marrow pay` of a pain.001 | 3.2, 3.6, 5.7 s; 211 MB | 4.9, 5.2, 6.8 s; 439 MB |
| Its camt.053, afterwards with `--key` | 1.7, 1.9, 2.6 s; 51 MB | 3.0, 4.3, 4.1 s; 52 MB |
| `BenchmarkParse`, 1 transfer without details, ns | 63, 66, 52, 87 | 100, 55, 59, 62 |
| The same with 1,000, ns per transfer | 39, 34, 33, 33 | 33, 36, 69, 31 |
| `BenchmarkExecute`, size 1, ns per transfer | 1230, 1206, 1051, 1043 | 1079, 978, 1092, 936 |
| The same with size 1,000 | 754, 818, 789, 716 | 880, 808, 892, 801 |

The medians of execution are 9% lower for size 1 and 9% higher for size 1,000. Its only new work is one branch and one addition in the
item parser, so noise is the likely cause, but these runs do not prove it.
