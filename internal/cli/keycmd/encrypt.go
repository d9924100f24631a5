package keycmd

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/home"
)

func newEncryptKeyCommand(a *app.App) *cobra.Command {
	const summary = "Copy a key to a new file that is encrypted in the current format"
	return a.NewCommand("encrypt FILE NEW_FILE", summary, func(_ context.Context, paths []string) error {
		if slices.ContainsFunc(paths, pkcs11.IsURI) {
			return app.NewUsageError("FILE and NEW_FILE must be files: a key is never copied from or to a token")
		}
		if err := home.EncryptKeyFile(paths[0], paths[1], func() (string, error) { return ReadNewPassphrase(true) }); err != nil {
			return err
		}
		return printPublicKey(a, paths[1])
	})
}
