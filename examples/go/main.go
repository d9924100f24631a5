// Command go makes one transfer, and prints its verified receipt. With a running "marrow devnet":
//
//	go run ./examples/go -id invoice-7 -to member1/4 -amount 12.50 > receipt.json
package main

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

var (
	nodeURLs    = flag.String("node", "http://127.0.0.1:7600", "comma-separated URLs of nodes")
	genesisPath = flag.String("genesis", "marrow-devnet/genesis.json", "genesis file, the root of trust")
	tokenPath   = flag.String("token-file", "", "the node's api.token; a devnet has none")
	keyPath     = flag.String("key", "marrow-devnet/members/member0.key", "unencrypted key file")
	id          = flag.String("id", "", "your unique reference; repeating it pays nothing twice")
	fromText    = flag.String("from", "member0", "account to debit")
	toText      = flag.String("to", "", "account to credit")
	amountText  = flag.String("amount", "", "decimal amount")
)

// exitUnknownOutcome is the exit code for a transfer that may have settled. 1 means rejected or invalid.
const exitUnknownOutcome = 3

var errRepeatWithSameID = errors.New("retry only with the same ID")

func main() {
	flag.Parse()
	// Without this, a closed pipe would end the process with no exit code of its own.
	signal.Ignore(syscall.SIGPIPE)
	if err := payAndPrintReceipt(); errors.Is(err, errRepeatWithSameID) {
		log.Print(err)
		os.Exit(exitUnknownOutcome)
	} else if err != nil {
		log.Fatal(err)
	}
}

func payAndPrintReceipt() error {
	genesis, genesisErr := readGenesis(*genesisPath)
	key, keyErr := readKey(*keyPath)
	token, tokenErr := readToken(*tokenPath)
	if err := errors.Join(genesisErr, keyErr, tokenErr); err != nil {
		return err
	}
	from, fromErr := types.ParseAccount(*fromText)
	to, toErr := types.ParseAccount(*toText)
	amount, amountErr := types.ParseAmount(*amountText, genesis.Decimals)
	// A node on another machine also needs Token and RootCAs.
	nodes, clientErr := client.New(client.Config{URLs: strings.Split(*nodeURLs, ","), Genesis: genesis, Token: token})
	if err := errors.Join(fromErr, toErr, amountErr, clientErr); err != nil {
		return err
	}
	defer nodes.Close()

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	transfer := types.Transfer{ID: *id, From: from, To: to, Amount: amount}
	if err := transfer.Validate(); err != nil {
		return err
	}
	outcomes, err := nodes.Execute(ctx, key, &types.Transaction{Member: from.Member, Transfers: []types.Transfer{transfer}})
	switch {
	case err != nil:
		return fmt.Errorf("no verified outcome; %w: %w", errRepeatWithSameID, err)
	case outcomes[0].Error != nil:
		return outcomes[0].Error
	case outcomes[0].Status != types.StatusSettled:
		return fmt.Errorf("the transfer is %s %s", outcomes[0].Status, outcomes[0].Reason)
	}
	// With the proofs of the validator set's changes, anyone can verify the receipt offline.
	receipt := outcomes[0].Receipt()
	if err = nodes.AttachEras(ctx, receipt); err == nil {
		err = json.NewEncoder(os.Stdout).Encode(receipt)
	}
	if err != nil {
		return fmt.Errorf("the transfer is settled, but its receipt is incomplete; %w: %w", errRepeatWithSameID, err)
	}
	return nil
}

func readGenesis(path string) (*types.Genesis, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return types.ParseGenesis(data)
}

func readToken(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	data, err := os.ReadFile(path)
	return strings.TrimSpace(string(data)), err
}

// readKey returns a crypto.Signer. That of a hardware module works as well.
func readKey(path string) (ed25519.PrivateKey, error) {
	var file struct {
		SecretKey string `json:"secret_key"`
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	seed, err := hex.DecodeString(file.SecretKey)
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s has no unencrypted secret_key", path)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}
