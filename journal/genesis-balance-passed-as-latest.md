# A dishonest node passed the genesis balance as the latest one

**Found by** an independent test of [the proofs of balances](false-balances.md).

**How it showed.** A proxy added `height=0` to the request of `marrow balance`, which printed that balance as proven.

**Cause.** The genesis needs no proof, and only a proof's range revealed an old answer.

**Fix.** If the latest balance names the genesis, the client also asks for the proof of the node's last block. That costs one request, before the first block.
A node that replays all its old answers still looks like one that lags, as the printed block time shows.

**Test.** `TestNodeCannotAvoidTheProofOfTheLatestBalance`.
