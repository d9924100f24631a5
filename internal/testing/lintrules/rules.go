//go:build ruleguard

// Package gorules has the lint rules that no standard linter expresses.
package gorules

import "github.com/quasilyte/go-ruleguard/dsl"

func forbidGoroutines(m dsl.Matcher) {
	m.Match(`go $_($*_)`).Report("the replica runs jobs on the lanes of loop.Env")
}
