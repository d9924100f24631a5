package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/node/home"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const (
	readersDocumentType = "readers"
	readersRemedy       = "sign with --readers FILE, which 'marrow member readers' prints"
)

// readersByMember has the keys to which the details of each member's transfers are encrypted.
type readersByMember map[string][]types.PublicKey

// readersDocument carries readers to a machine that signs offline.
type readersDocument struct {
	types.DocumentHeader
	Readers readersByMember `json:"readers"`
}

func (a *app) newMemberReadersCommand() *cobra.Command {
	const summary = "Print the proven keys to which payment details are encrypted, for 'marrow tx sign --readers'"
	return a.newCommand("readers", summary, func(ctx context.Context, _ []string) error {
		return a.callWithGenesis(ctx, func(ctx context.Context, c *connection) error {
			readers, err := c.fetchReaders(ctx)
			if err != nil {
				return err
			}
			return a.printJSON(readersDocument{Readers: readers, DocumentHeader: types.DocumentHeader{
				Type: readersDocumentType, Version: types.DocumentVersion, GenesisHash: c.config.Genesis.Hash(),
			}})
		})
	})
}

// fetchReaders returns readers that the current state root proves, so a node can substitute neither its own key nor a replaced one.
func (c *connection) fetchReaders(ctx context.Context) (readersByMember, error) {
	members, err := c.fetchProvenMembers(ctx)
	readers := readersByMember{}
	for index := range members {
		readers[members[index].Name] = members[index].ListReaders()
	}
	return readers, err
}

// loadReaders returns the readers in the file at path, or those of genesis if path is empty.
func loadReaders(genesis *types.Genesis, path string) (readersByMember, error) {
	if path != "" {
		return home.ParseFile(path, func(data []byte) (readersByMember, error) {
			var document readersDocument
			if err := verify.DecodeStrict(data, &document); err != nil {
				return nil, fmt.Errorf("not an output of 'marrow member readers': %w", err)
			}
			return document.Readers, document.CheckHeader(readersDocumentType, genesis.Hash())
		})
	}
	readers := readersByMember{}
	for _, member := range genesis.ListMembers() {
		readers[member.Name] = []types.PublicKey{member.OwnerKey}
	}
	return readers, nil
}

// listReaders returns the distinct readers of the payee and the payer.
func (r readersByMember) listReaders(transfer *types.Transfer) (keys []types.PublicKey, err error) {
	for _, member := range []string{transfer.To.Member, transfer.From.Member} {
		if len(r[member]) == 0 {
			return nil, fmt.Errorf("the details of ID %q need the key of member %q, which is unknown", transfer.ID, member)
		}
		for _, key := range r[member] {
			if !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
	}
	return keys, nil
}

// checkPayeeCanRead fails if the only reader of the payee of transfer is a threshold key, whose private key nobody has.
func (r readersByMember) checkPayeeCanRead(transfer *types.Transfer) error {
	if keys := r[transfer.To.Member]; len(keys) == 1 && !ed25519.HasPrimeOrder(keys[0]) {
		return fmt.Errorf("member %q could never read the details of ID %q, because the holders of its threshold key are unknown: "+
			"pay once that key has signed any transaction; when offline, then %s", transfer.To.Member, transfer.ID, readersRemedy)
	}
	return nil
}

// encryptDetails sets the details of transfers, which are payments of the message in file.
func (r readersByMember) encryptDetails(file *payfile.File, transfers []types.Transfer) error {
	encryptersByPayee := map[string]*details.Encrypter{}
	for index := range transfers {
		transfer := &transfers[index]
		if encryptersByPayee[transfer.To.Member] == nil {
			readers, err := r.listReaders(transfer)
			if err = cmp.Or(err, r.checkPayeeCanRead(transfer)); err != nil {
				return err
			}
			if encryptersByPayee[transfer.To.Member], err = details.NewEncrypter(readers); err != nil {
				return err
			}
		}
		file.EncryptDetails(encryptersByPayee[transfer.To.Member], transfer)
	}
	return nil
}

// encryptRemaining adds their details to the unpaid payments of a message.
func (r *paymentRun) encryptRemaining(ctx context.Context) error {
	if r.Message == nil || len(r.remaining) == 0 {
		return nil
	}
	readers, err := r.connection.fetchReaders(ctx)
	if err != nil {
		return err
	}
	return readers.encryptDetails(r.File, r.remaining)
}

// hasThresholdPayee reports whether checkPayeeCanRead can fail for a remaining row.
func (r *paymentRun) hasThresholdPayee(members []client.Member) bool {
	isPayee := map[string]bool{}
	for _, transfer := range r.remaining {
		isPayee[transfer.To.Member] = true
	}
	return slices.ContainsFunc(members, func(member client.Member) bool {
		return isPayee[member.Name] && !ed25519.HasPrimeOrder(member.OwnerKey)
	})
}

// checkReaders fails if details that were encrypted offline omit a current reader, or include a replaced one.
func (c *connection) checkReaders(ctx context.Context, raw *types.RawTransaction) error {
	if !raw.HasDetails {
		return nil
	}
	readers, err := c.fetchReaders(ctx)
	if err != nil {
		return err
	}
	isPayeeChecked := map[string]bool{}
	for _, item := range raw.PrimaryItems() {
		transfer := item.Transfer()
		expected, err := readers.listReaders(&transfer)
		if payee := transfer.To.Member; err == nil && transfer.Details != "" && !isPayeeChecked[payee] {
			isPayeeChecked[payee], err = true, readers.checkPayeeCanRead(&transfer)
		}
		if err != nil {
			return err
		}
		if transfer.Details != "" && !details.HasExactReaders(transfer.Details, expected) {
			return fmt.Errorf(
				"the details of ID %q are not encrypted to the current keys of %s and %s: keep the IDs, and %s",
				transfer.ID, transfer.From.Member, transfer.To.Member, readersRemedy)
		}
	}
	return nil
}
