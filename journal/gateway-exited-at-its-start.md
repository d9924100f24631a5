# A gateway exited at its start if its token was away, or its nodes answered falsely

- **Found by** the [table of outages](outages-of-dependencies.md) for the token, and by the [fourth record check](fourth-record-check-of-version-5.md) for the nodes.
- **Cause:** the start opened each key once. It also took a false answer of every node, or one refusal such as `not_found`, as final. Only a service manager brought the gateway back.
- **Fix:** it waits for both, and logs the cause. It still exits for a rejected PIN, API token or certificate, another network, and a key that the ledger proves to be no member's.
- **Cost:** a mistyped PKCS#11 label or module gives a warning every 30 s in place of exit code 3.
- **Tests:** the table's rows `token`, and `TestStartOutlastsFalseAnswersButNotARejectedToken`.
