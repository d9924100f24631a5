package submit

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/view"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

// printApprovalRequest prints the document that the holders of a threshold key pass on.
func printApprovalRequest(a *app.App, genesis *types.Genesis, transaction *types.Transaction, prechecks Prechecks) error {
	encoded, err := transaction.Encode()
	if err != nil {
		return err
	}
	document, err := NewTransactionDocument(genesis, encoded)
	if err != nil {
		return err
	}
	document.Prechecks = prechecks
	approvals, nextStep := transaction.Approvals, "Each holder adds one with 'marrow tx approve FILE --key FILE'"
	if len(approvals.Signatures) >= int(approvals.Threshold) {
		nextStep = "Submit it with 'marrow tx submit FILE'"
	}
	a.PrintNote("It has %d of %d approvals. %s before %s.", len(approvals.Signatures), approvals.Threshold, nextStep, app.FormatTime(approvals.Deadline))
	return a.PrintJSON(document)
}

func NewApproveCommand(a *app.App) *cobra.Command {
	var keyPath string
	const summary = "Print a transaction of a threshold key with one more holder's approval, without contacting a node"
	command := a.NewCommand("approve FILE --key FILE --genesis FILE", summary, func(_ context.Context, paths []string) error {
		genesis, err := a.RequireGenesis()
		if err != nil {
			return err
		}
		documents, err := ReadTransactionDocuments(paths)
		if err != nil {
			return err
		}
		transaction, err := MergeApprovals(genesis, documents, paths)
		if err != nil {
			return err
		}
		view.PrintSignedProposal(a, genesis, transaction.Operation)
		key, err := ReadSigningKey(keyPath)
		if err != nil {
			return err
		}
		if err := transaction.Approve(genesis.Hash(), key); err != nil {
			return err
		}
		return printApprovalRequest(a, genesis, transaction, documents[0].Prechecks)
	})
	command.Flags().StringVar(&keyPath, "key", "", "`FILE` or PKCS#11 URI with the holder's own key")
	app.RequireFlags(command, "key")
	return command
}

func ReadTransactionDocuments(paths []string) (documents []*TransactionDocument, err error) {
	documents = make([]*TransactionDocument, len(paths))
	for index, path := range paths {
		if documents[index], err = home.ParseFile(app.ResolveInput(path), ParseTransactionDocument); err != nil {
			return nil, err
		}
	}
	return documents, nil
}

// MergeApprovals returns the one transaction that documents hold, with the approvals of all.
func MergeApprovals(genesis *types.Genesis, documents []*TransactionDocument, paths []string) (merged *types.Transaction, err error) {
	var firstContent []byte
	for index, document := range documents {
		transaction, err := decodeApprovalRequest(genesis, document)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", paths[index], err)
		}
		signatures := transaction.Approvals.Signatures
		transaction.Approvals.Signatures = nil
		content, err := transaction.Encode()
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged, firstContent = transaction, content
		} else if !bytes.Equal(content, firstContent) {
			return nil, fmt.Errorf("%s and %s are different transactions: all holders must approve copies of one file", paths[0], paths[index])
		}
		for _, signature := range signatures {
			merged.Approvals.AddSignature(signature)
		}
	}
	return merged, nil
}

func decodeApprovalRequest(genesis *types.Genesis, document *TransactionDocument) (*types.Transaction, error) {
	if err := document.CheckContent(genesis); err != nil {
		return nil, err
	}
	if document.Approvals == nil {
		return nil, errors.New("a single key has signed this transaction, so it takes no approvals: submit it alone")
	}
	return types.DecodeTransaction(document.Signed)
}
