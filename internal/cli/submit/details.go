package submit

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const readersDocumentType = "readers"

// readersDocument carries readers to a machine that signs offline.
type readersDocument struct {
	types.DocumentHeader
	Readers run.Readers `json:"readers"`
}

func NewMemberReadersCommand(a *app.App) *cobra.Command {
	const summary = "Print the proven keys to which payment details are encrypted, for 'marrow tx sign --readers'"
	return a.NewCommand("readers", summary, func(ctx context.Context, _ []string) error {
		return a.CallWithGenesis(ctx, func(ctx context.Context, c *app.Connection) error {
			readers, err := FetchReaders(ctx, c)
			if err != nil {
				return err
			}
			return a.PrintJSON(readersDocument{Readers: readers, DocumentHeader: types.DocumentHeader{
				Type: readersDocumentType, Version: types.DocumentVersion, GenesisHash: c.Config.Genesis.Hash(),
			}})
		})
	})
}

// FetchReaders returns readers that a recent state root proves, so a node cannot substitute its own key.
func FetchReaders(ctx context.Context, c *app.Connection) (run.Readers, error) {
	members, err := c.ReadProvenMembers(ctx, c.ReadRecentRegistry)
	readers := run.Readers{}
	for index := range members {
		readers[members[index].Name] = members[index].ListReaders()
	}
	return readers, err
}

// LoadReaders returns the readers in the file at path, or those of genesis if path is empty.
func LoadReaders(genesis *types.Genesis, path string) (run.Readers, error) {
	if path != "" {
		return home.ParseFile(path, func(data []byte) (run.Readers, error) {
			var document readersDocument
			if err := verify.DecodeStrict(data, &document); err != nil {
				return nil, fmt.Errorf("not an output of 'marrow member readers': %w", err)
			}
			return document.Readers, document.CheckHeader(readersDocumentType, genesis.Hash())
		})
	}
	readers := run.Readers{}
	for _, member := range genesis.ListMembers() {
		founder := ledger.Member{OwnerKey: member.OwnerKey, OwnerHolders: genesis.OwnerHolders[member.Name], DecryptionKey: genesis.DecryptionKeys[member.Name]}
		readers[member.Name] = founder.ListReaders()
	}
	return readers, nil
}

// checkReaders fails if details that were encrypted offline omit a current reader, or include a replaced one.
func checkReaders(ctx context.Context, c *app.Connection, raw *types.RawTransaction) error {
	if !raw.HasDetails {
		return nil
	}
	readers, err := FetchReaders(ctx, c)
	if err != nil {
		return err
	}
	return readers.CheckTransaction(raw)
}
