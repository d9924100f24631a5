# The client's root of trust

## Problem

A transfer needs the genesis hash to be signed, and the genesis validators to verify its receipt. A new user may give no
genesis file. Nothing here was measured; the choice follows from what a dishonest node could do.

| Option | Verdict |
| --- | --- |
| Always require the file | Safe, but the first command against a local devnet fails. |
| Take it from any node, with a warning | A remote node could invent a network and "verify" any payment. TLS authenticates the node, not its honesty. |
| Pin the first genesis seen per URL | The same flaw on first use. It adds hidden state, and breaks whenever a devnet is created again on the same port. |
| Take it only from loopback URLs, and say so | Chosen. The user already trusts the machine that holds the signing key. |

A tunnel to a remote node looks like loopback, so the note on standard error and `genesis_source` name the source, and
all documented examples set `MARROW_GENESIS`. That was [not enough](genesis-through-a-tunnel.md), and the file is now always required.
