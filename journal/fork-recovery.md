# What a successor takes from the discarded blocks

The first export depended only on the last common block and a report. Every member got the same genesis from its own home, but four faults
followed from ignoring the branches. Each has a test that fails on 469af79.

## Payments

The runbook said to run the payment files again. A row that a branch had rejected, and that was then paid under a new ID, settled twice.

| Option | Result |
| --- | --- |
| List the rejected rows | The payer must edit every file correctly. Nothing stops a mistake. |
| Repay the union of both branches | Pays twice if one branch settled `rent`, and the other rejected it and settled `rent-2`. |
| Apply the branches' transfers in the genesis | The branches can spend the same money, and the export would decide whose payment fails. |
| Write a CSV for `marrow pay` | CSV output escapes an ID such as `=x`, which makes it another ID. |
| Chosen: IDs that any branch rejected or settled differently are used. `genesis repay` settles the rest under their IDs. | The payer decides only the contradictions. |

`repay` sends only what the balances cover. Members fund each other, so an unordered replay would reject transfers and use up their IDs.

## Keys

Telling members to repeat their revocations first is a race that a thief wins. The export now executes the branches, and compares the registries around
each block. Reading the operations alone would miss a proposal that is enacted after its delay. Anything that takes authority away carries over from any
branch, and nothing that adds it, except the replacement of a revoked key. A changed limit removes the key, which is simpler than intersecting limits.
A thief and the owner can each replace an owner key on one branch. No rule tells them apart, so the members must name the key.

The price: the genesis depends on the branches' last blocks, so the members must exchange the longest home of each branch.

## Offenders

A report without its evidence is valid, and released reports must stay valid, so the verifier cannot refuse it. Refusing it in the export would
miss a report that keeps only some records. The export instead searches all votes of the report and the homes. In one run of `scenarios/fork.toml`, the
node's own report named three of the four offenders, and the search found all four.

## Cursors

Heights restart, so an old cursor skipped the successor's first blocks. Refusing a cursor above the tip stops working once the successor passes that
height. Continuing the heights would change headers, proofs and storage. So a successor's cursors name its genesis, and those of a founding network are unchanged.
