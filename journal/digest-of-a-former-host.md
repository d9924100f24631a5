# A former host claimed current state

**Found by** a review of the code, and confirmed by an independent test.

**Symptom.** A validator with 40% of the stake moved to a second host, and back without a reboot. With one lagging validator it finalized another block at a settled height.

**Cause.** The digest shows that a home is unchanged, not that its key has signed nothing elsewhere.

**Fix.** A validator with a third of the stake counts its digest only if [its repliers show no later views](plain-restart-of-a-large-validator.md). With less, the other repliers of a quorum hold over a third, and
so include a signer of each certificate. A validator with several registered addresses discards its digest, since its standby may have signed.

**Remainder.** A former host with one address still tells others that it is current, which can mislead them if they are restored at the same time. An expiry
of digests would be a guess, because a takeover needs only a few round trips.

**Cost.** A validator with a third of the stake that has missed views waits, if one validator is missing and the others hold at most a third. `marrow confirm-intact` ends that.

**Tests.** `TestFormerHostOfALargeValidatorDoesNotRelyOnItsDigest` and `TestRestartedPrimaryClaimsNoCurrentState`.
