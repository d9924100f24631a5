package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/ceremony"
	"marlowe.example/marrow/types"
)

func (a *app) newGenesisCommand() *cobra.Command {
	return newGroup("genesis", "Found a network in a ceremony that shares no private key, or export a successor",
		a.newEntryCommand(), a.newCreateGenesisCommand(), a.newCheckGenesisCommand(), a.newInstallGenesisCommand(), a.newExportGenesisCommand(),
		a.newRepayCommand())
}

func (a *app) newEntryCommand() *cobra.Command {
	var firm ceremony.Firm
	var validator ceremony.Validator
	var keyPath, directory string
	command := a.newCommand("entry NAME --key FILE", "Print a founding firm's signed entry: public keys and proofs of possession", func(_ context.Context, arguments []string) error {
		if firm.Name = arguments[0]; directory != "" {
			h, err := loadNodeKeys(directory, false)
			if err != nil {
				return err
			}
			validator.Key, validator.ProofOfPossession = h.ValidatorKey.PublicKey(), h.ValidatorKey.ProvePossession()
			validator.TransportKey, firm.Validator = h.TransportKey.PublicKey(), &validator
		}
		key, err := readSigningKey(keyPath)
		if err != nil {
			return err
		}
		entry, err := ceremony.SignEntry(firm, key)
		if err != nil {
			return WithExitCode(ExitUsage, err)
		}
		return a.printJSON(entry)
	})
	flags := command.Flags()
	flags.StringVar(&keyPath, "key", "", "`FILE` with the firm's owner key")
	flags.StringVar(&firm.Balance, "balance", "0", "opening balance of account 0: an `AMOUNT` in addition to the deposit")
	flags.StringVar(&directory, "home", "", "home `DIRECTORY` of the firm's validator, if it runs one")
	flags.StringVar(&validator.Deposit, "deposit", "", "`AMOUNT` of the validator's deposit")
	addAddressFlag(command, &validator.Addresses)
	addMemberFlags(command, &firm.PaymentKeys, &firm.AccountCount)
	requireFlags(command, "key")
	command.MarkFlagsRequiredTogether("home", "deposit", "address")
	return command
}

// genesisExpectation is what a firm knows about a genesis before it receives the file.
type genesisExpectation struct {
	hash      *types.Hash
	entryPath string
}

func (e *genesisExpectation) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&e.entryPath, "entry", "", "fail unless the genesis has exactly the firm's entry in `FILE`")
	command.Flags().Func("hash", "fail unless the genesis has this `HASH`", func(text string) error {
		e.hash = new(types.Hash)
		return e.hash.UnmarshalText([]byte(text))
	})
}

func (e *genesisExpectation) readGenesis(path string) (*types.Genesis, error) {
	genesis, err := readVerifiedGenesis(path)
	if err != nil {
		return nil, err
	}
	if e.hash != nil && genesis.Hash() != *e.hash {
		return nil, fmt.Errorf("%s has the hash %v, expected %v: do not use it, and ask the cooperative for the agreed file", path, genesis.Hash(), *e.hash)
	}
	if e.entryPath == "" {
		return genesis, nil
	}
	entry, err := home.ParseFile(e.entryPath, ceremony.ParseEntry)
	if err != nil {
		return nil, err
	}
	return genesis, ceremony.CheckEntry(genesis, entry)
}

func readVerifiedGenesis(path string) (*types.Genesis, error) {
	genesis, err := home.ReadGenesis(path)
	if err != nil {
		return nil, err
	}
	return genesis, genesis.VerifyPossession(bls.NewScheme())
}

func (a *app) newCheckGenesisCommand() *cobra.Command {
	var expectation genesisExpectation
	command := a.newCommand("check FILE", "Verify a genesis, and show its hash, parameters and firms", func(_ context.Context, arguments []string) error {
		genesis, err := expectation.readGenesis(arguments[0])
		if err != nil {
			return err
		}
		if expectation.entryPath != "" {
			a.printLine("The genesis has exactly the entry in %s", expectation.entryPath)
		}
		return a.printGenesis(genesis)
	})
	expectation.addFlags(command)
	return command
}

func (a *app) newInstallGenesisCommand() *cobra.Command {
	var expectation genesisExpectation
	var h home.Home
	command := a.newCommand("install FILE --home DIRECTORY", "Verify a genesis, and copy it into a node's home", func(_ context.Context, arguments []string) error {
		if _, err := home.ReadConfig(h.Directory); err != nil {
			return explainMissingHome(err)
		}
		genesis, err := expectation.readGenesis(arguments[0])
		if err != nil {
			return err
		}
		if err := installGenesis(genesis, arguments[0], h.Directory); err != nil {
			return err
		}
		return a.printResult(map[string]any{"hash": genesis.Hash()}, func() {
			a.printLine("Installed genesis %v. Start the node with: marrow node --home %s", genesis.Hash(), h.Directory)
		})
	})
	expectation.addFlags(command)
	addHomeFlag(command, &h.Directory)
	return command
}

// writeGenesis never replaces a file, because receipts cannot be verified without their genesis.
func writeGenesis(path string, genesis *types.Genesis) error {
	existing, err := home.ReadGenesis(path)
	if errors.Is(err, fs.ErrNotExist) {
		return outputFile{path: path}.writeJSON(genesis)
	}
	if err != nil || existing.Hash() != genesis.Hash() {
		return fmt.Errorf("%s exists with other content: move it away if no network uses it", path)
	}
	return nil
}
