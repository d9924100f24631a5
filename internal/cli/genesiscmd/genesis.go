// Package genesiscmd has the commands that create a network or a successor.
package genesiscmd

import (
	"context"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/ceremony"
	"marlowe.example/marrow/types"
)

func NewGenesisCommand(a *app.App) *cobra.Command {
	return app.NewGroup("genesis", "Found a network in a ceremony that shares no private key, or export a successor",
		newEntryCommand(a), newCreateGenesisCommand(a), newCheckGenesisCommand(a), newInstallGenesisCommand(a), NewExportGenesisCommand(a),
		NewRepayCommand(a))
}

func newEntryCommand(a *app.App) *cobra.Command {
	var firm ceremony.Firm
	var validator ceremony.Validator
	var keyPath string
	var source app.NodeKeyFlags
	command := a.NewCommand("entry NAME --key FILE", "Print a founding firm's signed entry: public keys and proofs of possession", func(_ context.Context, arguments []string) error {
		if source.IsSet() != (validator.Deposit != "") {
			return app.NewUsageError("a validator needs --deposit, --address, and --home or --node-keys; a firm without one passes none of them")
		}
		if firm.Name = arguments[0]; source.IsSet() {
			keys, err := source.ReadKeys(false)
			if err != nil {
				return err
			}
			validator.Key, validator.ProofOfPossession = keys.ValidatorKey, keys.ProofOfPossession
			validator.TransportKey, firm.Validator = keys.TransportKey, &validator
		}
		key, err := submit.ReadSigningKey(keyPath)
		if err != nil {
			return err
		}
		if keycmd.IsInToken(key) && firm.DecryptionKey == (types.PublicKey{}) {
			return app.NewUsageError("an owner key in a token cannot decrypt payment details: add --decryption-key")
		}
		entry, err := ceremony.SignEntry(firm, key)
		if err != nil {
			return app.WithExitCode(app.ExitUsage, err)
		}
		return a.PrintJSON(entry)
	})
	flags := command.Flags()
	flags.StringVar(&keyPath, "key", "", "`FILE` or PKCS#11 URI with the firm's owner key")
	flags.StringVar(&firm.Balance, "balance", "0", "opening balance of account 0: an `AMOUNT` in addition to the deposit")
	source.AddFlags(command)
	flags.StringVar(&validator.Deposit, "deposit", "", "`AMOUNT` of the validator's deposit")
	app.AddAddressFlag(command, &validator.Addresses)
	keycmd.AddDecryptionPublicKeyFlag(command, &firm.DecryptionKey)
	keycmd.AddMemberFlags(command, &firm.PaymentKeys, &firm.AccountCount)
	app.RequireFlags(command, "key")
	command.MarkFlagsRequiredTogether("deposit", "address")
	return command
}

// genesisExpectation is what a firm knows about a genesis before it receives the file.
type genesisExpectation struct {
	hash      *types.Hash
	entryPath string
}

func (e *genesisExpectation) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&e.entryPath, "entry", "", "fail unless the genesis has exactly the firm's entry in `FILE`")
	app.AddHashFlag(command, &e.hash)
}

func (e *genesisExpectation) readGenesis(path string) (*types.Genesis, error) {
	genesis, err := app.ReadAgreedGenesis(path, e.hash)
	if err != nil || e.entryPath == "" {
		return genesis, err
	}
	entry, err := home.ParseFile(e.entryPath, ceremony.ParseEntry)
	if err != nil {
		return nil, err
	}
	return genesis, ceremony.CheckEntry(genesis, entry)
}

func newCheckGenesisCommand(a *app.App) *cobra.Command {
	var expectation genesisExpectation
	command := a.NewCommand("check FILE", "Verify a genesis, and show its hash, parameters and firms", func(_ context.Context, arguments []string) error {
		genesis, err := expectation.readGenesis(arguments[0])
		if err != nil {
			return err
		}
		if expectation.entryPath != "" {
			a.PrintLine("The genesis has exactly the entry in %s", expectation.entryPath)
		}
		return printGenesis(a, genesis)
	})
	expectation.addFlags(command)
	return command
}

func newInstallGenesisCommand(a *app.App) *cobra.Command {
	var expectation genesisExpectation
	var h home.Home
	command := a.NewCommand("install FILE --home DIRECTORY", "Verify a genesis, and copy it into a node's home", func(_ context.Context, arguments []string) error {
		if _, err := home.ReadConfig(h.Directory); err != nil {
			return app.ExplainMissingHome(err)
		}
		genesis, err := expectation.readGenesis(arguments[0])
		if err != nil {
			return err
		}
		if err := app.InstallGenesis(genesis, arguments[0], h.Directory); err != nil {
			return err
		}
		return a.PrintResult(map[string]any{"hash": genesis.Hash()}, func() {
			a.PrintLine("Installed genesis %v. Start the node's service, or run: marrow node --home %s", genesis.Hash(), h.Directory)
		})
	})
	expectation.addFlags(command)
	app.AddHomeFlag(command, &h.Directory)
	return command
}
