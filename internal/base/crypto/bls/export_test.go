package bls

// ClearPassedChecks empties the cache of passed checks of a NewScheme result.
func ClearPassedChecks(s Scheme) { s.(*scheme).passedChecks.Purge() }

// CountCachedKeys returns the number of keys that s has decompressed.
func CountCachedKeys(s Scheme) int { return s.(*scheme).keyPoints.Len() }
