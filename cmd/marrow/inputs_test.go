package main

import (
	"strings"
	"testing"
)

const signOffline = "tx sign --genesis net/genesis.json --key net/members/member0.key --to member1 --amount 1"

func TestEmptyAndRepeatedFlagsAreUsageErrors(t *testing.T) {
	w := newWorkspace(t)
	w.runMarrow(0, "devnet --init-only --dir net")
	w.runMarrow(0, signOffline+" --to member1 --memo=")
	for commandLine, cause := range map[string]string{
		signOffline + " --from=":                                       "the value is empty",
		signOffline + " --member=":                                     "the value is empty",
		signOffline + " --amount 2":                                    `already has the value "1"`,
		signOffline + " --id a --id b":                                 `already has the value "a"`,
		"--genesis other.json " + signOffline:                          "the flag is repeated",
		"verify receipt.json --genesis net/genesis.json --checkpoint=": "the value is empty",
		"devnet --init-only --dir other --stakes 1,,2":                 "an element of the list is empty",
		"devnet --init-only --dir other --validators 010":              "leading zeros",
		"devnet --init-only --dir other --slot 0s":                     "must not be zero",
	} {
		w.requireSubstrings(w.runMarrow(2, commandLine).stderr, cause)
	}
	w.runMarrow(2, "audit", "")
	w.runMarrow(0, "devnet --init-only --dir other --slot 1s --slot 3s")
	w.requireSubstrings(w.readFile("other/genesis.json"), `"slot_milliseconds": 3000`)
	w.requireSubstrings(w.runMarrow(1, "node --home net/nodes/0 --genesis other/genesis.json").stderr, "but the home's genesis.json has")
}

func TestJSONFilesWithDuplicateKeysAreRefused(t *testing.T) {
	w := newWorkspace(t)
	w.runMarrow(0, "devnet --init-only --dir net")
	for name, commandLine := range map[string]string{
		"net/genesis.json":        signOffline,
		"net/members/member0.key": signOffline,
		"net/devnet.json":         "devnet --init-only --dir net",
	} {
		original := w.readFile(name)
		for field, cause := range map[string]string{`"version"`: "duplicate field", `"VERSION"`: "unknown field"} {
			w.writeFile(name, strings.Replace(original, "{", "{"+field+": 7,", 1))
			w.requireSubstrings(w.runMarrow(1, commandLine).stderr, name, cause+" "+field)
		}
		w.writeFile(name, original)
	}
}
