package governancecmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/types"
)

func newSetDecryptionKeyCommand(a *app.App) *cobra.Command {
	o := submit.NewOperationCommand(a, types.OperationSetDecryptionKey, "set-decryption-key KEY --key FILE",
		"Register or replace the key that reads payment details and cannot spend; --key is the owner key")
	o.ParseArguments = func(arguments []string) (err error) {
		o.Operation.DecryptionKey, err = keycmd.ParseDecryptionKey(arguments[0])
		return app.WithExitCode(app.ExitUsage, err)
	}
	return o.Command
}

func newRemoveDecryptionKeyCommand(a *app.App) *cobra.Command {
	o := submit.NewOperationCommand(a, types.OperationSetDecryptionKey, "remove-decryption-key --key FILE",
		"Leave the owner key, or its holders, as the only reader of new payment details; --key is the owner key")
	o.Complete = func(*types.Genesis, string) error {
		if keycmd.IsInToken(o.SigningKey) {
			return errors.New("an owner key in a token cannot decrypt, so nobody could read new payment details: " +
				"replace the decryption key with 'marrow member set-decryption-key'")
		}
		return nil
	}
	return o.Command
}

// checkOwnerKeyInToken fails if nobody could read the details that member receives after the change of its owner key.
func checkOwnerKeyInToken(a *app.App, member *client.Member) error {
	switch {
	case member.DecryptionKey != types.PublicKey{}:
	case member.OwnerKey == types.PublicKey{}: // Offline signing knows only the name.
		a.PrintNote("An owner key in a token cannot decrypt. Submit this only after 'marrow member set-decryption-key'.")
	default:
		return fmt.Errorf("an owner key in a token cannot decrypt payment details, and member %q has no decryption key: "+
			"run 'marrow member set-decryption-key' first", member.Name)
	}
	a.PrintNote("Keep the present owner key: a token gets no copy of it, and earlier payment details may need it.")
	return nil
}
