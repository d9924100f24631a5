package main

import (
	"fmt"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/process"
)

func TestEncryptedKeyPaysThroughSecuredAPI(t *testing.T) {
	w := newWorkspace(t)
	port := w.findBasePort(2)
	w.writeFile("passphrase", "correct horse\n")
	w.environment = []string{"MARROW_PASSPHRASE_FILE=passphrase", fmt.Sprintf("MARROW_NODE=https://localhost:%d", port), "MARROW_GENESIS=genesis.json"}
	w.requireFields(w.runJSON(0, "keys generate owner.key --encrypt"), jsonObject{"encrypted": true})
	cooperativeKey := strings.TrimSpace(w.runMarrow(0, "keys generate cooperative.key").stdout)
	w.runMarrow(1, "keys generate cooperative.key")
	w.requireFields(w.runJSON(0, "keys show cooperative.key"), jsonObject{"public_key": cooperativeKey})
	w.runJSON(0, fmt.Sprintf("init --home node --api-listen 127.0.0.1:%d --api-host localhost --peer-listen 127.0.0.1:%d", port, port+1))
	w.runMarrow(1, "init --home node")
	w.requireSubstrings(w.runMarrow(1, "node --home node").stderr, "marrow genesis install")
	w.writeFile("entry.json", w.runMarrow(0, fmt.Sprintf("genesis entry acme --key owner.key --balance 5 --home node --deposit 100 --address 127.0.0.1:%d", port+1)).stdout)
	create := "genesis create entry.json --decimals 3 --slot 200ms --cooperative-key " + cooperativeKey
	w.runMarrow(1, create+" --mass-restart-percent 80")
	w.requireFields(w.runJSON(0, create+" --mass-restart-percent 0")["genesis"], jsonObject{"mass_restart_percent": 0})
	w.runMarrow(1, create+" --start 2020-01-01")
	w.runMarrow(1, "genesis install genesis.json --home node --hash", strings.Repeat("0", 64))
	w.runJSON(0, "genesis install genesis.json --home node")
	node, err := process.Start(w.resolvePath("node.log"), nil, marrowPath, "node", "--home", w.resolvePath("node"))
	w.requireNoError(err)
	t.Cleanup(node.Stop)
	w.environment = append(w.environment, "MARROW_TOKEN_FILE=node/api.token", "MARROW_CA=node/ca.crt")
	w.confirmDisk(fmt.Sprint("https://localhost:", port), "node")
	w.environment = w.environment[:len(w.environment)-2]

	result := w.runJSON(0, "--token-file node/api.token transfer --key owner.key --to treasury --amount 1.5 --ca node/ca.crt --timeout 1m")
	w.requireFields(result, jsonObject{"status": "settled", "amount": "1.500"})
	w.requireSubstrings(w.runMarrow(1, "balance acme --ca node/ca.crt").stderr, "--token-file")
	w.requireSubstrings(w.runMarrow(1, "balance acme --token-file node/api.token").stderr, "--ca")
	w.writeFile("passphrase", "wrong")
	w.requireSubstrings(w.runMarrow(1, "tx sign --key owner.key --to treasury --amount 1").stderr, "wrong passphrase")
}

func TestDefaultHomeServesNoLocalUserWithoutItsToken(t *testing.T) {
	w := newWorkspace(t)
	port := w.findBasePort(10)
	w.runMarrow(0, fmt.Sprintf("devnet --init-only --dir network --base-port %d", port+2))
	const initCommand = "init --observer --home node --genesis network/genesis.json"
	w.runMarrow(0, fmt.Sprintf("%s --api-listen 127.0.0.1:%d --peer-listen 127.0.0.1:%d", initCommand, port, port+1))
	node := w.newCommand(marrowPath, "node", "--home", "node")
	w.requireNoError(node.Start())
	w.Cleanup(func() { _ = node.Wait() })
	status := fmt.Sprintf("status --timeout 1m --node http://127.0.0.1:%d", port)
	w.requireFields(w.runJSON(1, status), jsonObject{"code": "unauthorized"})
	w.runMarrow(0, status+" --token-file node/api.token")
}
