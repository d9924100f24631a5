package cli

import (
	"context"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/node/home"
)

func (a *app) newEncryptKeyCommand() *cobra.Command {
	const summary = "Copy a key to a new file that is encrypted in the current format"
	return a.newCommand("encrypt FILE NEW_FILE", summary, func(_ context.Context, paths []string) error {
		if err := home.EncryptKeyFile(paths[0], paths[1], func() (string, error) { return readNewPassphrase(true) }); err != nil {
			return err
		}
		return a.printPublicKey(paths[1])
	})
}
