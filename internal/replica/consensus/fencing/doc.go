// Package fencing decides which process of a key signs, and which kind of permit a leader can complete
// (rules 11 to 14 of docs/fencing.md). It has no effects or clock.
package fencing
