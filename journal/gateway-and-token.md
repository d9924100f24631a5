# A slow, limited or silent token stopped a gateway

**Found by** independent testers, in five cases.

| Case | Cause | Fix |
| --- | --- | --- |
| `gateway/silent-token-blocks-gateway`: an answer and a shutdown took 32 s | A signature had no context, and a request ignored its deadline while it waited for its batch. | A token signs in a goroutine that its caller can abandon. After 5 s without progress, the gateway is not ready, and new signatures fail at once, so repeats are looked up. |
| `clients/slow-token-backlog`: the backlog grew without bound | A timer closed each batch, however many awaited their signatures. | At most four signatures run, and a batch stays open until one ends. |
| `clients/token-message-limit-stops-gateway`: batches were too long for good | Only their count was limited, and the refusal counted as a failure of the key. | A refused transaction is halved, and later ones stay below the shortest refused size. |
| `clients/ready-without-token` | Only a payment tested the key. | An idle gateway signs a test message every 10 s. |
| `clients/gateway-unit-refuses-token`: the service stayed stopped | A missing file of `pin-source` had the exit code of a wrong PIN. The unit's `--key` could not be replaced. | That error is no PIN error. A gateway's key file can have a URI, which also serves the Kubernetes manifest. |

A key in a file bypasses all of this, so it costs nothing there. A silent token with the decryption key still blocks the inbox for up to its own timeout.

**Tests.** `internal/gateway/signer_test.go`, `TestRejectedPINIsSentOnlyOnce`, `TestKeyFileCanHaveAURI`.
