# The activation of version 5 delayed pending transfers by three slots

A rolling upgrade of 80 validators from 5a69bec9, at 1,000 transfers/s on one machine, had a p99 of 2.2 to 2.6 s in each 10 s, except 8.1 s around the activation.

No block of version 5 takes a transaction in the old format. Ingress checked a pending transaction against the ledger only every fourth block, so its request waited for the client's timeout of three slots.
Only then did the client get `wrong_format`, and sign again.

The block that ends a protocol version now makes every waiting request repeat its admission. Checking after each block instead would cost a lookup per pending transaction and block, most of all in an overload.
