# A proxy's `{}` counted as another network

- **Found by** a tester, who started gateways behind a proxy with nine kinds of false answers. Eight recovered. After a 200 with `{}`, the gateway exited with `the node is on another network`.
- **Cause:** the missing genesis hash decoded as zeros, which the client took for a network's. A client without a genesis even kept that as the expected hash, and then refused every real node.
- **Fix:** a zero hash is never kept, and beside an expected one it is an invalid response, which a gateway's start outlasts.
- **Cost:** none.
- **Test:** `TestStatusWithoutAGenesisHashNamesNoNetwork`.
