# Returning a payment

## Problem

A payee must return a payment at most once, from any machine, and both statements must cite the original.

| Option | Verdict |
| --- | --- |
| A ledger operation | Not built. Execution would need every past transfer, which pruned validators lack. |
| A transfer with the ID `return:MEMBER:ID` | Not built. It can have 104 bytes, and an ID has at most 64. |
| A transfer whose ID is a hash of the original's member and ID | Not enough: one rejection for insufficient funds consumes the ID for ever. |
| The same with an attempt number, which advances only past a verified rejection | Chosen. Concurrent commands sign the same ID. |

The citation is the memo, so it is the sender's claim. Its receiver can compare the amount with the original's receipt.
