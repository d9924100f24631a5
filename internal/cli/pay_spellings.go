package cli

import (
	"context"
	"fmt"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/payfile"
	"marlowe.example/marrow/types"
)

// spellingBatchRows bounds the rows whose other spellings are in memory together.
const spellingBatchRows = 4096

// checkOtherSpellings refuses a remaining row that was paid under another spelling
// of its numeric ID, such as 000123 before a spreadsheet saved it as 123.
func (r *paymentRun) checkOtherSpellings(ctx context.Context) error {
	isInFile := map[string]bool{}
	for _, transfer := range r.Transfers {
		if payfile.IsNumericID(transfer.ID) {
			isInFile[transfer.ID] = true
		}
	}
	problems := r.NewRowErrors()
	for batch := range slices.Chunk(r.remainingIndexes, spellingBatchRows) {
		var spellings []string
		var rowIndexes []int
		for _, rowIndex := range batch {
			for _, spelling := range payfile.ListOtherSpellings(r.Transfers[rowIndex].ID) {
				if !isInFile[spelling] {
					spellings, rowIndexes = append(spellings, spelling), append(rowIndexes, rowIndex)
				}
			}
		}
		causes := make([]error, len(spellings))
		err := r.lookUpIDs(ctx, spellings, func(index int, lookup *client.Lookup) error {
			causes[index] = r.checkSpelling(&r.Transfers[rowIndexes[index]], lookup)
			return nil
		})
		if err != nil {
			return err
		}
		for index, cause := range causes {
			problems.Add(r.RowNumbers[rowIndexes[index]], cause)
		}
	}
	return problems.Err()
}

// checkSignedSpellings is checkOtherSpellings for a transaction that was signed offline.
// Its errors number the transfers from 1.
func (a *app) checkSignedSpellings(ctx context.Context, c *connection, signed []byte) error {
	transaction, err := types.DecodeTransaction(signed)
	if err != nil {
		return err
	}
	run := &paymentRun{File: new(payfile.File), app: a, connection: c, member: transaction.Member}
	for index, transfer := range transaction.Transfers {
		if payfile.IsNumericID(transfer.ID) {
			run.Transfers, run.RowNumbers = append(run.Transfers, transfer), append(run.RowNumbers, index+1)
		}
	}
	return run.selectRemaining(ctx)
}

func (r *paymentRun) checkSpelling(transfer *types.Transfer, other *client.Lookup) error {
	if !mayBePaid(other) {
		return nil
	}
	amount := types.FormatAmount(transfer.Amount, r.connection.config.Genesis.Decimals)
	if receipt := other.Receipt; receipt != nil && (receipt.To != transfer.To || receipt.Amount != amount) {
		return nil
	}
	return fmt.Errorf("id %q may be a spreadsheet's spelling of %q, which is %s: restore that id, or give an additional payment a new id",
		transfer.ID, other.ID, other.Status)
}

func mayBePaid(lookup *client.Lookup) bool {
	return lookup.Status == types.StatusSettled || lookup.Status == types.StatusPending
}
