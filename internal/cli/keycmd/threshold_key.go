package keycmd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/base/strictjson"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

const (
	thresholdKeyFileVersion = 1
	thresholdKeyScheme      = "ed25519-threshold"
)

// thresholdKeyFile describes an m-of-n key. It holds no secret.
type thresholdKeyFile struct {
	Version int             `json:"version"`
	Scheme  string          `json:"scheme"`
	Key     types.PublicKey `json:"public_key"`
	types.ThresholdKey
}

func newThresholdKeyFile(key *types.ThresholdKey) thresholdKeyFile {
	return thresholdKeyFile{Version: thresholdKeyFileVersion, Scheme: thresholdKeyScheme, Key: key.PublicKey(), ThresholdKey: *key}
}

// ReadThresholdKey returns nil if path is another kind of file.
func ReadThresholdKey(path string) (*types.ThresholdKey, error) {
	return home.ParseFile(path, parseThresholdKey)
}

func parseThresholdKey(data []byte) (*types.ThresholdKey, error) {
	var kind struct{ Scheme string }
	// The parsers of the other kinds report a syntax error.
	if _ = json.Unmarshal(data, &kind); kind.Scheme != thresholdKeyScheme {
		return nil, nil
	}
	var file thresholdKeyFile
	if err := strictjson.Decode(data, &file); err != nil {
		return nil, err
	}
	if file.Version != thresholdKeyFileVersion {
		return nil, fmt.Errorf("threshold key version is %d, expected %d", file.Version, thresholdKeyFileVersion)
	}
	sorted, err := types.NewThresholdKey(int(file.Threshold), file.Holders...)
	switch {
	case err != nil || sorted.PublicKey() == file.Key:
		return sorted, err
	case file.PublicKey() == file.Key:
		return &file.ThresholdKey, nil
	}
	return nil, errors.New("threshold and holders do not match public_key")
}

func NewCombineKeysCommand(a *app.App) *cobra.Command {
	var threshold int
	var isSorted bool
	var holders []types.PublicKey
	const summary = "Create an m-of-n key from its holders' public keys, and print its public key"
	command := a.NewCommand("combine FILE --threshold M --holder KEY...", summary, func(_ context.Context, arguments []string) error {
		key, err := types.NewThresholdKey(threshold, holders...)
		if err != nil {
			return app.WithExitCode(app.ExitUsage, err)
		}
		if !isSorted && !key.MakeRecognizable() {
			return errors.New("the key of these holders would look like a single key, so payers could encrypt details that nobody can read: " +
				"generate a new key for one holder, or add a holder")
		}
		path := arguments[0]
		data, err := json.MarshalIndent(newThresholdKeyFile(key), "", "  ")
		if err == nil {
			err = home.WritePrivateFile(path, append(data, '\n'))
		}
		if err != nil {
			return explainExistingKey(path, err)
		}
		a.PrintNote("Created %s. It holds no secret, but signing needs it: give every holder a copy.", path)
		return printPublicKey(a, path)
	})
	command.Flags().IntVar(&threshold, "threshold", 0, "`NUMBER` of holders that must approve a transaction")
	command.Flags().BoolVar(&isSorted, "sorted", false, "keep the holders sorted, to recreate the file of a key from an earlier release")
	AddPublicKeysFlag(command, &holders, ParseSingleKey, "holder", "a holder's own key")
	app.RequireFlags(command, "threshold", "holder")
	return command
}

func explainExistingKey(path string, err error) error {
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists, and a key is never overwritten: choose another file name", path)
	}
	return err
}

func printThresholdKey(a *app.App, key *types.ThresholdKey) error {
	return a.PrintResult(newThresholdKeyFile(key), func() {
		a.PrintLine("%v", key.PublicKey())
		a.PrintNote("Any %d of these holders sign together: %v", key.Threshold, key.Holders)
	})
}
