# A successor genesis

## Problem

After a fork the runbook had members agree on totals by hand and hold a new ceremony. An entry funds only account 0, and the new network
knew no ID, so an old payment file paid again.

## Where the state goes

| Option | Result |
| --- | --- |
| All balances in `genesis.json` | Every client parses and hashes the genesis for each command. 10 million balances are over 100 MB of JSON. Not built. |
| The ledger's own snapshot as the initial state | It contains the old genesis hash, heights, unbonding and proposals, and cannot be read by a firm that must agree to it. Not built. |
| Totals per member in the genesis, with the hashes of a balances file and an IDs file | Chosen. Only nodes need the files. |

The loader checks each member's accounts against the total in the genesis, so the supply that `genesis check` shows is the one that nodes run.

## Choices

- The default height is the last common block, so both branches export the same files. A disputed block needs `--block-hash`: with a height
  alone, two firms would silently export different networks.
- The genesis time defaults to the block's. The present time would differ for every firm, and missed slots cost nothing.
- Unbonding deposits of validators that the report does not name are paid out. Votes name their genesis, so no old offense can be shown later.
- A report without evidence removes its offenders and returns their deposits, since only the two slashing rules cost one.
- Version 1 states hold no proofs of possession, which a genesis needs. The pass that collects the IDs takes them from the registrations.

## Cost

A chain with 10 million accounts and 9.6 million IDs in 1,200 blocks exported in 25 s and 26 s on one busy core, with 670 MB of memory. The
genesis has 160 kB, the balances 50 MB and the IDs 159 MB. A faster comparison for sorting the IDs gained nothing measurable.
