# Archive requests went to `HTTP_PROXY`

- **Found by:** an independent test of the storage libraries.
- **Showed as:** the proxy got every request, with the session token.
- **Cause:** minio's default transport reads the environment.
- **Fix:** the transport has no proxy.
- **Cost:** a node that reached its store only through such a proxy needs a direct route.
- **Test:** `TestS3RequestsIgnoreTheProxyVariables`.
