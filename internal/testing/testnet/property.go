package testnet

import (
	"flag"
	"sync"
)

// SeedPropertyTests makes rapid deterministic, unless -rapid.seed is given. Call
// it before rapid.Check.
func SeedPropertyTests() { setDefaultSeed() }

var setDefaultSeed = sync.OnceFunc(func() {
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" {
		if err := seed.Set("1"); err != nil {
			panic(err)
		}
	}
})
