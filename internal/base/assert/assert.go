// Package assert stops a process whose own code has broken an invariant. A crash costs
// a validator time, but a wrong signature could cost its deposit.
package assert

import "fmt"

// That panics unless condition holds. No input from a peer may make it false.
func That(condition bool, format string, arguments ...any) {
	if !condition {
		panic("invariant violated: " + fmt.Sprintf(format, arguments...))
	}
}
