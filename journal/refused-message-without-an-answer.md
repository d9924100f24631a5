# Some refused messages had no status report

**Found by** an independent test of payments.

**How it showed.** A message with an ID that is not in NFC, or to a threshold key whose holders are unknown, got no pain.002. `--dry-run` accepted the latter.

**Cause.** Only the refusals of the parser and of the accounts were answered. A dry run skipped the encryption, and with it the check of the payee's key.

**Fix.** Every refusal before the first submission is answered with `PDNG`, unless the node knows a reference. A dry run checks the readers if a payee has a threshold key.

**Cost.** One more lookup of the references of a refused message. Such a dry run waits for a current block.

**Test.** `TestMessageThatALaterCheckRefusesIsAnswered`.
