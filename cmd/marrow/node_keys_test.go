package main

import (
	"strings"
	"testing"
)

func TestPublicNodeKeysReplaceTheHome(t *testing.T) {
	w := newWorkspace(t)
	w.runMarrow(0, "keys generate owner.key")
	for name, flags := range map[string]string{"node": "", "other": "", "observer": " --observer"} {
		w.runMarrow(0, "init --home "+name+flags)
		w.writeFile(name+".pub", w.runMarrow(0, "keys show", name).stdout)
	}
	for _, name := range []string{"node/validator.key", "node/transport.key"} {
		if strings.Contains(w.readFile("node.pub"), w.decodeObject(w.readFile(name))["secret_key"].(string)) {
			t.Errorf("node.pub has the secret of %s", name)
		}
	}
	const entry = "genesis entry acme --key owner.key --balance 500 --address localhost:1 --deposit 100 "
	w.writeFile("entry.json", w.runMarrow(0, entry+"--node-keys node.pub").stdout)
	w.requireEqual("entry", w.readFile("entry.json"), w.runMarrow(0, entry+"--home node").stdout)
	w.runMarrow(2, entry)
	w.runMarrow(2, entry+"--home node --node-keys node.pub")
	w.requireSubstrings(w.runMarrow(1, entry+"--node-keys observer.pub").stderr, "an observer's home")
	w.requireSubstrings(w.runMarrow(1, entry+"--node-keys owner.key").stderr, "marrow keys show")

	w.runMarrow(0, "keys generate cooperative.key")
	w.runMarrow(0, "genesis create entry.json --cooperative-key cooperative.key")
	const signingFlags = " --genesis genesis.json --key owner.key --sign-only --address localhost:2 --node-keys "
	for name, command := range map[string]string{"other.pub": "validator register --deposit 100", "observer.pub": "observer register"} {
		w.requireSubstrings(w.runMarrow(0, command+signingFlags+name).stdout, w.decodeObject(w.readFile(name))["transport_key"].(string))
	}
}
