package main

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"
)

func TestReopenedDevnetHasEverything(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []string{"1", "3", "4"} {
		t.Run(validatorCount+" validators", func(t *testing.T) {
			w := newWorkspace(t)
			basePort := w.findBasePort(8)
			w.environment = []string{fmt.Sprintf("MARROW_NODE=http://127.0.0.1:%d", basePort), "MARROW_GENESIS=marrow-devnet/genesis.json"}
			const transfer = "transfer --key marrow-devnet/members/member0.key --to member1/1 --amount 12.50 --id "
			supervisor := w.startDevnet(marrowPath, basePort, "--validators", validatorCount)
			height := fmt.Sprint(w.runJSON(0, transfer+"first --receipt receipt.json")["height"])
			hash := w.runJSON(0, "block", height)["hash"]
			w.requireSubstrings(w.runMarrow(1, "node --home marrow-devnet/nodes/0").stderr, "another marrow process is running in this home")
			w.requireFields(w.runJSON(0, transfer+"second"), jsonObject{"status": "settled"})
			supervisor.Stop()

			w.requireSubstrings(w.runMarrow(3, "status").stderr, "no node is reachable")
			w.requireFields(w.runJSON(0, "verify receipt.json"), jsonObject{"valid": true, "status": "settled", "amount": "12.50"})
			w.requireFields(w.runJSON(0, "audit marrow-devnet/nodes/0"), jsonObject{"offenders": []any{}, "offender_stake": "0.00"})

			w.startDevnet(marrowPath, basePort)
			w.requireEqual("the validator count", len(w.runJSON(0, "validator list")["validators"].([]any)), validatorCount)
			w.requireFields(w.runJSON(0, "block", height), jsonObject{"hash": hash, "verified": true})
			w.requireFields(w.runJSON(0, "receipt member0 first"), jsonObject{"status": "settled", "height": height})
			w.requireFields(w.runJSON(0, transfer+"first"), jsonObject{"status": "settled", "height": height, "repeated": true})
			w.requireFields(w.runJSON(0, "balance member1/1"), jsonObject{"balance": "100000025.00"})
		})
	}
}

// visitLeaves calls visit with each scalar in value, and a function that replaces it.
func visitLeaves(path string, value any, replace func(any), visit func(path string, value any, replace func(any))) {
	switch container := value.(type) {
	case jsonObject:
		for key, child := range container {
			visitLeaves(path+"."+key, child, func(changed any) { container[key] = changed }, visit)
		}
	case []any:
		for index, child := range container {
			visitLeaves(path+"."+strconv.Itoa(index), child, func(changed any) { container[index] = changed }, visit)
		}
	default:
		visit(path, value, replace)
	}
}

// changeScalar changes the last digit if there is one, so that the value stays well-formed.
func changeScalar(value any) any {
	switch value := value.(type) {
	case bool:
		return !value
	case float64:
		return value + 1
	}
	text := value.(string)
	if index := strings.LastIndexAny(text, "0123456789"); index >= 0 {
		return text[:index] + string(text[index]^1) + text[index+1:]
	}
	return text + "x"
}

func TestReceiptWithAnyFieldChangedFailsOffline(t *testing.T) {
	c := startCluster(t, 1)
	// The deposit gives the receipt a step, and the second row a Merkle path.
	c.runMarrow(0, "validator deposit 0 --amount 5"+payerKey)
	c.writeFile("rows.csv", "id,to,amount,memo\na1,member1,1,rent\na2,member1,2,\n")
	c.runMarrow(0, "pay rows.csv"+payerKey)
	receipt := c.runJSON(0, "receipt member0 a1")
	c.nodes[0].Stop()
	verifyReceipt := func(expectedCode int, name string) {
		data, err := json.Marshal(receipt)
		c.requireNoError(err)
		c.writeFile(name, string(data))
		c.runMarrow(expectedCode, "verify", name)
	}
	var paths []string
	visitLeaves("receipt", receipt, nil, func(path string, value any, replace func(any)) {
		replace(changeScalar(value))
		verifyReceipt(1, path)
		replace(value)
		paths = append(paths, path)
	})
	verifyReceipt(0, "unchanged")
	c.requireSubstrings(strings.Join(paths, " "), "receipt.amount", "receipt.memo", "receipt.path.0", "receipt.finality.header", "receipt.steps.0.changes")
}

func TestDoubleVoteBecomesVerifiedEvidence(t *testing.T) {
	c := startCluster(t, 4)
	for _, digit := range []string{"1", "2"} {
		vote := c.runProgram(0, marrowPath+"-lab", "sign-vote", "--home", "nodes/3", "--source-round", "900000", "--target-round", "900001", "--target-hash", strings.Repeat(digit, 64))
		c.writeFile("vote"+digit, vote.stdout)
		c.runJSON(0, "evidence submit vote"+digit)
	}
	var penalties []any
	c.waitUntil("the penalty is final", func() bool {
		penalties = c.runJSON(0, "evidence list --node", c.urls[0])["penalties"].([]any)
		return len(penalties) > 0
	})
	c.requireFields(penalties[0], jsonObject{"validator": 3, "amount": "10000.00"})
	c.writeFile("evidence.json", c.runMarrow(0, "evidence export 3 --node", c.urls[0]).stdout)
	c.requireFields(c.runJSON(0, "verify evidence.json"), jsonObject{"valid": true, "offenders": []any{3}})
	c.runJSON(0, "evidence submit evidence.json vote1")
	c.runMarrow(1, "evidence export 0")
}
