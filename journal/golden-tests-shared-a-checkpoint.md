# The golden tests shared a saved checkpoint

**Found by** repeated runs of the tests.

**How it showed.** With `-count=2`, `TestVersion1NetworkContinuesUnderTheCurrentRules` failed with `no block of era 8 commits to block 271 yet`.

**Cause.** The tests in `cmd/marrow/golden_test.go` share a genesis, and shared a state directory. A command trusted the checkpoint of another run's chain.

**Fix.** Each test has its own state directory.
