package successor

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"marlowe.example/marrow/internal/base/safetext"
	"marlowe.example/marrow/types"
)

// The files of an export from which members reconcile.
const (
	// RepaymentsFile has one repaymentLine per line, in JSON. Unlike CSV, that alters no ID or memo.
	RepaymentsFile    = "repayments.jsonl"
	ConflictsFile     = "conflicting-transfers.csv"
	KeptConflictsFile = "kept-conflicts.csv"
)

// ItemCounts count the rows of a CSV file.
type ItemCounts struct {
	TransferCount  uint64 `json:"transfer_count"`
	OperationCount uint64 `json:"operation_count"`
}

// itemSelector reports whether a CSV file lists a settled item of a transaction.
type itemSelector func(*laterTransaction, *types.RawItem) bool

// writeLaterItems writes, as CSV, what the source at sourceIndex has settled in its discarded blocks.
func (b *Branches) writeLaterItems(ctx context.Context, sourceIndex int, output io.Writer) (ItemCounts, error) {
	source := b.sources[sourceIndex]
	visitAll := func(ctx context.Context, visit transactionVisitor) error {
		return b.visitTransactionsAfter(ctx, source, source.commonHeight, visit)
	}
	return b.writeCSV(ctx, output, visitAll, func(*laterTransaction, *types.RawItem) bool { return true })
}

// writeConflicts writes, as CSV, the discarded settlements that the successor does not have and that must not be repeated
// without the payer's decision.
func (b *Branches) writeConflicts(ctx context.Context, output io.Writer) (ItemCounts, error) {
	return b.writeDistinctItems(ctx, output, func(transaction *laterTransaction, item *types.RawItem) bool {
		return !b.outcomes[item.Digest()].isRestored(transaction.branch.bit)
	})
}

// writeKeptConflicts writes, as CSV, the settlements of the exported blocks whose authority another branch contradicts.
func (b *Branches) writeKeptConflicts(ctx context.Context, output io.Writer) (ItemCounts, error) {
	return b.writeDistinctItems(ctx, output, b.isKeptConflict)
}

func (b *Branches) isKeptConflict(transaction *laterTransaction, item *types.RawItem) bool {
	return transaction.isExported() && !b.outcomes[item.Digest()].isAuthorized
}

// CheckKeptTransfers fails at the first transfer of the exported blocks whose authority another branch contradicts.
func (b *Branches) CheckKeptTransfers(ctx context.Context) error {
	return b.visitTransactions(ctx, func(transaction *laterTransaction) error {
		for item := range transaction.scanSettledItems() {
			if item.Kind.IsPayment() && b.isKeptConflict(transaction, item) {
				return fmt.Errorf("block %d has the transfer %q of %s, whose key or party another branch contradicts: export an earlier --height, or "+
					"pass --keep-conflicts if the members accept all such transfers, which %s then lists",
					transaction.header.Height, item.ID, item.Member, KeptConflictsFile)
			}
		}
		return nil
	})
}

func (b *Branches) writeDistinctItems(ctx context.Context, output io.Writer, isSelected itemSelector) (ItemCounts, error) {
	return b.writeCSV(ctx, output, b.visitTransactions, selectDistinct(isSelected))
}

func selectDistinct(isSelected itemSelector) itemSelector {
	writtenItems := map[[2]string]bool{}
	return func(transaction *laterTransaction, item *types.RawItem) bool {
		if !isSelected(transaction, item) {
			return false
		}
		key := [2]string{string(item.Member), string(item.Bytes)}
		isNew := !writtenItems[key]
		writtenItems[key] = true
		return isNew
	}
}

func (b *Branches) writeCSV(
	ctx context.Context, output io.Writer, visitAll func(context.Context, transactionVisitor) error, isSelected itemSelector,
) (counts ItemCounts, _ error) {
	buffer := appendCSVHeader(nil)
	if _, err := output.Write(buffer); err != nil {
		return counts, err
	}
	err := visitAll(ctx, func(transaction *laterTransaction) error {
		buffer = buffer[:0]
		for item := range transaction.scanSettledItems() {
			if !isSelected(transaction, item) {
				continue
			}
			if item.Kind == types.ItemOperation {
				counts.OperationCount++
				buffer = b.appendCSVRow(buffer, transaction.header, item, string(item.Operation().Kind))
			} else {
				counts.TransferCount++
				buffer = b.appendCSVRow(buffer, transaction.header, item, string(types.EntryTransfer))
			}
		}
		_, err := output.Write(buffer)
		return err
	})
	return counts, err
}

func appendCSVHeader(buffer []byte) []byte {
	return safetext.AppendCSVRecord(buffer, "height", "block_time", "member", "id", "kind", "from", "to", "amount", "memo")
}

func (b *Branches) appendCSVRow(buffer []byte, header *types.Header, item *types.RawItem, kind string) []byte {
	var from, to, amount, memo string
	genesis := b.sources[0].Genesis
	if item.Kind != types.ItemOperation {
		transfer := item.Transfer()
		from, to, amount, memo = transfer.From.String(), transfer.To.String(), types.FormatAmount(transfer.Amount, genesis.Decimals), transfer.Memo
	}
	return safetext.AppendCSVRecord(buffer, strconv.FormatUint(header.Height, 10), genesis.SlotEnd(header.Slot).Format(time.RFC3339Nano),
		string(item.Member), string(item.ID), kind, from, to, amount, memo)
}
