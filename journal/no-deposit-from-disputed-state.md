# A halted node answered `no_deposit` from disputed state

**Found by** an independent test of the core, from the code.

**How it showed.** Evidence against a key whose penalty or payout was in a disputed block got the success `no_deposit`, although the key has its deposit on the other branch.

**Cause.** The API took all answers to evidence to hold on every branch.

**Fix.** Such a result is the error `disputed`, or `not_ready` while the fork is only suspected. The other results of the request are unchanged.

**Cost.** A halted node also answers `disputed` for a key that was paid out before the fork, because the check uses only the heights of penalties.

**Test.** `TestDisputedPenaltyDoesNotAnswerEvidence`.
