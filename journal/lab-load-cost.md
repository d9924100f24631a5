# The cost of the lab's load

A load of 450,000 individually signed transfers/s, with every receipt verified, needed 33 cores at the generator's
73 µs per transfer. Signing was 39% of that. The figures are single runs on a shared virtual machine.

| Signing | Decision |
| --- | --- |
| Ahead of the schedule | Not built. It moves the cost without removing it, holds the run in memory, and needs distant expiries. |
| Fewer signatures | Rejected, because it changes what the validators do. |
| Nonces in an arithmetic progression | Chosen: about 3 µs. The next commitment is one point addition. |

Such signatures are valid, and cost a validator as much as any other. Two of them reveal the key, so the signer is internal
to the lab.

The history of transfers changed from gzipped JSON lines to binary records under zstd: 55 bytes per transfer instead of 81.
`marrow-lab print` gives the earlier text. [lab-load.md](lab-load.md) had expected little from that, which held while
signing dominated. The JSON of submissions is now written and read without reflection, in the client and in the node.

Together, the generator takes 16.4 µs per transfer at 120,000/s, so 450,000/s should need eight cores. The check afterwards took
12 µs of CPU per transfer. It still verifies everything that it did before. Under overload the generator costs 40 to 100 µs per
settled transfer, because it also sends the refused ones.
