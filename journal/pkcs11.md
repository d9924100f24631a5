# Members' keys in a PKCS#11 token

Banks keep payment keys in hardware modules, and only a Go program with its own `crypto.Signer` could use one. A module is a shared library.
`marrow` is one static binary that runs in an empty container and builds for Windows, and that had to stay.

## How to reach the module

| Option | Result |
| --- | --- |
| cgo or purego in `marrow` | Either links it dynamically: the helper below, built with `CGO_ENABLED=0`, needs `ld-linux` and `libc.so.6`. Every node would need glibc, and a module's crash would end the gateway. |
| p11-kit's remote protocol | Not built. Operators would install p11-kit besides the module, and we would keep a client for a protocol of another project. |
| A helper with cgo and miekg/pkcs11 | Built as a 10-line benchmark. It has the least code of ours. But the binary from Debian 12 needs `GLIBC_2.34`, so it does not start on older enterprise systems, and each platform of the archive needs a C compiler. |
| **A helper with purego (chosen)** | 6.8 MB, without a versioned glibc symbol, and cross-compiled like `marrow`. It costs our own bindings for 17 functions. |

The bindings have no Go structures. Each C structure is a list of `CK_ULONG` and pointer fields that is encoded without padding. That is right on Unix,
where both have one size, and on Windows, where PKCS #11 packs structures. Windows and macOS were compiled, and not run. FreeBSD needs a compiler flag for purego.

The processes talk `net/rpc` over pipes, which gives concurrent calls without a protocol of ours. The helper moves its standard output away before it loads the module, which may print.

## One rule for every failure

Telling a removed token from a closed session or a lost network takes a table of return values, on which modules disagree. Instead any failure ends the helper,
and the call is tried once in a new one, at most one a second. That also covers a crash, a hang, and modules that list their slots only in `C_Initialize`.
The one exception is `CKR_DATA_LEN_RANGE`, since one large transaction would otherwise interrupt all others.

The parent verifies each signature. Ed25519 is deterministic, so a faulty and a correct signature of one message can reveal the key. A result of X25519 cannot be verified,
so it is checked once against an ephemeral key. The payer chooses the point, and a token that refuses a bad one looks like a token that has failed. A reader that retries would
stop there for ever, so points are validated before they reach the token.

## The PIN

A process remembers each rejected PIN per token, not per key: a gateway has two keys, and a card may allow three attempts. That does not stop a service that restarts.

- Refusing a stored PIN while `CKF_USER_PIN_COUNT_LOW` is set would cost only one attempt. But it would also refuse the corrected file, and anybody's typo would stop the gateway's next start.
- A file with the hash of the rejected PIN would leak a near miss of a short secret, and a container loses it.
- **Chosen:** a stored PIN never uses the attempt that `CKF_USER_PIN_FINAL_TRY` announces, and the exit code lets a service manager stop. SoftHSM never locks, so a mock token tests this.

Two leaks of `pin-value` were outside the PKCS#11 code. The flag parser quotes a refused argument, so the printer of errors redacts it. And a repeatable `--key` split
its value at commas, so the second half of a PIN would have appeared as a missing file.

## Figures

Signatures per second of 200 bytes with SoftHSM 2.6.1, in three runs on exclusive cores. The variants ran one after another, not alternately.

| Path | Cores | 1 caller | 16 or 32 callers |
| --- | --- | --- | --- |
| In one process with cgo, unverified | 2 | 3,759, 3,295, 2,891 | 4,196, 4,122, 3,892 |
| Through the helper, verified | 2 | 1,685, 1,695, 1,454 | 3,100, 3,966, 3,857 |
| The same | 4 | 1,441, 1,392, 1,262 | 4,481, 4,572, 4,385 |
| A key file | 2 | 60,127, 59,431, 50,115 | 98,374, 98,624, 99,286 |

The pipes and the verification add about 0.3 ms to one signature. With many callers SoftHSM is the limit, so a faster protocol would gain little.
A service gets beyond that rate by putting several transfers into a transaction. `marrow transfer` took 0.50 s with either kind of key, which was one slot.
