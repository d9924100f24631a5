# The credential for metrics could pay

**Found by** a tester of version 5: `scrape-credential-can-pay`. With the token of the documented scrape job, one request paid the whole balance.

**Cause.** `/metrics` had the check of `/v1/`, and a gateway had one credential.

**Fix.** The token of `--metrics-token-file` reads `/metrics` and nothing else. It needs no client certificate, because with `--client-ca` alone any certificate can pay.
A gateway refuses to start if both tokens are equal. The hub's credential still reads the metrics, so existing jobs keep working.

**Test.** `TestMetricsTokenReadsOnlyMetrics`, with a mutant.

**Cost.** One more file. The Kubernetes manifest needs it in its secret.
