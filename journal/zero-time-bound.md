# The zero time as a bound selected all entries

**Found by** an independent test of libraries' edge cases.

**How it showed.** `to=0001-01-01T00:00:00Z`, the unset date of Go and .NET, returned the whole history as complete.

**Cause.** The zero `time.Time` also stood for an absent parameter.

**Fix.** The API records whether `to` is present. Commands refuse that time, except as `--from`. In Go's `StatementQuery`, the zero time remains the documented open end.

**Test.** `TestZeroTimeIsABound`, `TestZeroTimeIsNotAnOpenEnd`.
