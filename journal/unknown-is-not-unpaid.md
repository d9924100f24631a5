# Unknown outcomes were reported as unpaid

**Found by** a tester of version 5: `token-failure-exits-as-unpaid` and `example-hub-fails-on-502`.

**How it showed.** The repeat of a settled transfer exited with 1 while the token was removed, or a key file was missing. The example hub and the rules for hubs took a load balancer's 502 for "nothing sent".

**Cause.** Exit code 1 is the default, and only the failures of nodes and of the output were excepted. The rules listed only the statuses of the gateway itself.

**Fix.** `MarkUnknownOutcome` and `MarkUnusableKey` give 3 for a token that fails, at its opening or at a signature. They give 2 for a wrong PIN and for a file that cannot be read, since a repeat cannot help.
A hub repeats after 408 and every status from 500 on. The JavaScript example exits with 2 for an unreadable file, and with 3 for a disputed answer.

**Test.** `TestNoFailureReportsASettledPaymentAsUnpaid` runs the paying commands through eleven failures.

**Cost.** A gateway whose key file is missing exits with 2, so systemd does not restart it.
