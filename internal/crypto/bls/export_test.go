package bls

// ClearPassedChecks empties the cache of passed checks of a NewScheme result.
func ClearPassedChecks(s Scheme) { s.(*scheme).passedChecks.Purge() }
