package testnet

import "flag"

// SeedPropertyTests makes rapid deterministic, unless -rapid.seed is given. Call
// it before rapid.Check.
func SeedPropertyTests() {
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" {
		if err := seed.Set("1"); err != nil {
			panic(err)
		}
	}
}
