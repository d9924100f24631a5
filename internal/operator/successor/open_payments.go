package successor

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"marlowe.example/marrow/types"
)

// A hold or a queued payment counts as a plain transfer in the block of its later outcome. One that has none
// ends with its network: the successor has its reserved amount as available, and its ID as used.

// OpenPaymentsFile lists the holds and queued payments that were left open, and that no branch has settled.
const OpenPaymentsFile = "timed-out-payments.csv"

// openedItem is the item of a hold or a queued payment.
type openedItem struct {
	// transaction has only that item and its secondary IDs, and no valid signature.
	transaction []byte
	header      *types.Header
}

// openedKey identifies an item on any branch.
type openedKey struct {
	height uint64
	index  uint32
	leaf   types.Hash
}

func newOpenedKey(payment *types.OpenPayment) openedKey {
	return openedKey{payment.FirstHeight, payment.FirstIndex, payment.FirstLeaf}
}

// openedItems has the items of the payments that an export reports or repays.
type openedItems map[openedKey]openedItem

// addBlock adds the open payments of block that isNeeded accepts.
func (o openedItems) addBlock(block *types.Block, isNeeded func(openedKey) bool) error {
	header, firstIndex := new(block.Header), 0
	return visitBlockTransactions(block, func(transaction *laterTransaction) (err error) {
		defer func() { firstIndex += transaction.ItemCount }()
		if transaction.ExtendedCount == 0 {
			return nil
		}
		transfers := transaction.DecodeTransfers()
		for index, item := range transaction.Items() {
			if item.Kind == types.ItemSecondaryID {
				continue
			}
			single := types.Transaction{Member: string(item.Member), Key: *item.Key, Expiry: transaction.Expiry, Transfers: transfers[:1]}
			outcome := transaction.outcomes[index]
			key := openedKey{header.Height, uint32(firstIndex + index), item.HashOutcome(header.Rules(), outcome)}
			if transfers = transfers[1:]; outcome.IsOpen() && isNeeded(key) {
				encoded, encodeErr := single.Encode()
				o[key], err = openedItem{slices.Clone(encoded), header}, cmp.Or(err, encodeErr)
			}
		}
		return err
	})
}

// loadItems adds the items of payments from the blocks of source, and reads each block once.
func (o openedItems) loadItems(ctx context.Context, source *Source, payments []types.OpenPayment) error {
	isNeeded, heights := map[openedKey]bool{}, map[uint64]bool{}
	for index := range payments {
		if key := newOpenedKey(&payments[index]); o[key].header == nil {
			isNeeded[key], heights[key.height] = true, true
		}
	}
	for _, height := range slices.Sorted(maps.Keys(heights)) {
		for block, err := range source.readBlocks(ctx, height, height) {
			if err == nil {
				err = o.addBlock(block, func(key openedKey) bool { return isNeeded[key] })
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// buildTransaction returns the item of payment as a transaction with outcome, in the block that has the item.
func (o openedItems) buildTransaction(payment *types.OpenPayment, outcome types.Outcome) (*laterTransaction, error) {
	item := o[newOpenedKey(payment)]
	if item.header == nil {
		return nil, fmt.Errorf("block %d does not have the open payment at index %d", payment.FirstHeight, payment.FirstIndex)
	}
	raw, _, err := types.ParseRawTransaction(item.transaction)
	outcomes := append([]types.Outcome{outcome}, slices.Repeat([]types.Outcome{outcome.GetSecondaryOutcome()}, raw.SecondaryIDCount)...)
	return &laterTransaction{RawTransaction: &raw, header: item.header, signedIn: item.header, outcomes: outcomes}, err
}

// visitBlock calls visit for the transactions of block, and then with one for each later outcome.
func (o openedItems) visitBlock(block *types.Block, visit transactionVisitor) error {
	if err := visitBlockTransactions(block, visit); err != nil {
		return err
	}
	for index := range block.Results.Later {
		later := &block.Results.Later[index]
		transaction, err := o.buildTransaction(&later.OpenPayment, later.Outcome)
		if err == nil {
			transaction.header = &block.Header
			err = visit(transaction)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func appendClosedPayments(payments []types.OpenPayment, block *types.Block) []types.OpenPayment {
	for index := range block.Results.Later {
		payments = append(payments, block.Results.Later[index].OpenPayment)
	}
	return payments
}

// listTimedOut returns the payments that are open in the exported state or at a tip, and that no branch has settled.
func (b *Branches) listTimedOut() (payments []types.OpenPayment) {
	isListed := map[types.IDDigest]bool{}
	for _, payment := range slices.Concat(b.openAtExport, b.openAtTips) {
		if !isListed[payment.Digest] && b.outcomes[payment.Digest].settledOn == 0 {
			payments, isListed[payment.Digest] = append(payments, payment), true
		}
	}
	return payments
}

// listReleasedIDs returns the IDs and secondary IDs that an open payment has used in the exported state, and that a repayment needs.
func (b *Branches) listReleasedIDs(ctx context.Context) (map[types.IDDigest]bool, error) {
	isOpen, isReleased := map[types.IDDigest]bool{}, map[types.IDDigest]bool{}
	if len(b.openAtExport) == 0 {
		return nil, nil
	}
	for index := range b.openAtExport {
		transaction, err := b.opened.buildTransaction(&b.openAtExport[index], types.OutcomeTimedOut)
		if err != nil {
			return nil, err
		}
		for _, item := range transaction.Items() {
			isOpen[item.Digest()] = true
		}
	}
	return isReleased, b.visitTransactions(ctx, func(transaction *laterTransaction) error {
		isRepaid := false
		for index, item := range transaction.Items() {
			if item.Kind != types.ItemSecondaryID {
				isRepaid = item.Kind.MovesMoney(transaction.outcomes[index]) && b.outcomes[item.Digest()].isRepayable()
			}
			if isRepaid && isOpen[item.Digest()] {
				isReleased[item.Digest()] = true
			}
		}
		return nil
	})
}

// writeOpenPayments writes, as CSV, the holds and queued payments that time out with the old network. It must follow Export.
func (b *Branches) writeOpenPayments(output io.Writer) (paymentCount int, err error) {
	payments := b.listTimedOut()
	buffer := appendCSVHeader(nil)
	for index := range payments {
		transaction, err := b.opened.buildTransaction(&payments[index], types.OutcomeTimedOut)
		if err != nil {
			return 0, err
		}
		for _, item := range transaction.PrimaryItems() {
			buffer = b.appendCSVRow(buffer, transaction.header, &item, item.Kind.String())
		}
	}
	_, err = output.Write(buffer)
	return len(payments), err
}
