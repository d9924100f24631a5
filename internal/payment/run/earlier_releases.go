package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/payment/legacy"
	"marlowe.example/marrow/types"
)

var errBeforeVersion5 = errors.New("the network does not enforce secondary IDs before protocol version 5: " +
	"until then, pay messages with the previous release's marrow command")

// errUsedReference is the remedy for a payment whose own ID an earlier release has used.
var errUsedReference = errors.New("if it is a new payment, change its reference")

// earlierReleaseCheck applies package legacy to the transfers of a run.
type earlierReleaseCheck struct {
	*Run
	isActive bool
	// closingTime is that of a block that no transfer of an earlier release follows, as far as is known.
	closingTime time.Time

	mutex sync.Mutex
	// fingerprintsByHeight has the indexes of the member's items with a fingerprint, for each block that was read.
	fingerprintsByHeight map[uint64][]uint32
	// statementIndexes are those of the transfers that only a statement can decide.
	statementIndexes []int
}

// checkEarlierReleases sets the results of the transfers at indexes that an earlier release has paid, or may have.
func (r *Run) checkEarlierReleases(ctx context.Context, indexes []int) error {
	indexes = slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
		payment, result := r.GetLegacyPayment(index), &r.Results[index]
		// An earlier release gives the payment of a message another memo.
		return payment == nil || (result.isDecided() && (payment.IsRow() || result.Reason != ReasonConflict))
	})
	if len(indexes) == 0 {
		return nil
	}
	activation, err := r.Client.GetVersion5Activation(ctx)
	if err != nil || (activation.IsActive && activation.Time.IsZero()) {
		return err
	}
	c := &earlierReleaseCheck{
		Run: r, isActive: activation.IsActive, closingTime: activation.Time,
		fingerprintsByHeight: map[uint64][]uint32{},
	}
	if !c.isActive {
		if c.closingTime, err = r.Client.WaitForCurrentBlockTime(ctx); err != nil {
			return fmt.Errorf("%w; the check for earlier payments needs a current block: %w", client.ErrOutcomeUnknown,
				err)
		}
	}
	listIDs := func(index int) []string { return r.GetLegacyPayment(index).ListIDs(&r.Transfers[index], c.closingTime) }
	err = r.lookUpRows(ctx, indexes, listIDs, true, func(index int, lookups []client.Lookup) error {
		return c.checkLookups(ctx, index, lookups)
	})
	if err != nil || len(c.statementIndexes) == 0 {
		return err
	}
	return c.checkStatement(ctx)
}

// checkStatement refuses each transfer at statementIndexes that the statement before the upgrade does not exclude.
func (c *earlierReleaseCheck) checkStatement(ctx context.Context) error {
	query := client.StatementQuery{Member: c.Member, From: c.closingTime, To: c.closingTime}
	for _, index := range c.statementIndexes {
		if start := c.GetLegacyPayment(index).ComputeResendStart(); start.Before(query.From) {
			query.From = start
		}
	}
	statement := legacy.NewStatement(c.Member, c.Genesis.Decimals)
	closing, err := c.Client.ReadStatement(ctx, query, func(*client.StatementOpening) error { return nil },
		statement.AddEntry)
	if err != nil && !errors.Is(err, legacy.ErrStatementTooLong) && client.GetCode(err) != client.CodePruned {
		return err
	}
	statement.IsComplete = err == nil && closing.IsComplete
	for _, index := range c.statementIndexes {
		c.refuseUnconfirmed(index, statement.CheckPayment(c.GetLegacyPayment(index), &c.Transfers[index]))
	}
	return nil
}

func (c *earlierReleaseCheck) checkLookups(ctx context.Context, index int, lookups []client.Lookup) error {
	payment, transfer, decimals := c.GetLegacyPayment(index), &c.Transfers[index], c.Genesis.Decimals
	var uses []legacy.Use
	var cause error
	for _, lookup := range lookups {
		if lookup.Receipt == nil && !isPruned(&lookup) {
			if lookup.BlockTime.Before(c.closingTime) {
				return client.NewProblem(client.CodeBehind,
					"the lookup of ID %q ends at block %d, expected a block time of at least %v",
					lookup.ID, lookup.Height, c.closingTime.UTC())
			}
			continue
		}
		use := legacy.Use{ID: lookup.ID, Receipt: lookup.Receipt}
		if payment.HasSameContent(transfer, use.Receipt, decimals) {
			if hasFingerprint, err := c.hasFingerprint(ctx, use.Receipt); err != nil {
				return err
			} else if hasFingerprint {
				c.Results[index] = c.newReceiptResult(use.Receipt)
				return nil
			}
		}
		uses, cause = append(uses, use), cmp.Or(cause, payment.CheckUse(transfer, use, decimals))
	}
	isPayable := func() bool { return !c.Results[index].isDecided() }
	if cause == nil && !payment.IsRow() && isPayable() && c.isActive {
		cause = payment.CheckAge(transfer, c.closingTime, uses)
	}
	c.refuseUnconfirmed(index, cause)
	if isPayable() && !c.ConfirmedIDs[transfer.ID] && payment.NeedsStatement(uses) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.statementIndexes = append(c.statementIndexes, index)
	}
	return nil
}

// refuseUnconfirmed decides a transfer that no receipt confirms. cause, unless nil, says why it may have been paid.
func (c *earlierReleaseCheck) refuseUnconfirmed(index int, cause error) {
	payment, transfer, result := c.GetLegacyPayment(index), &c.Transfers[index], &c.Results[index]
	switch {
	case !payment.IsRow() && !c.isActive:
		*result = newRefusal(ReasonEarlierRelease, errBeforeVersion5)
	case cause == nil:
	case result.isDecided(): // Its own ID is used, which no confirmation changes.
		*result = newRefusal(ReasonEarlierRelease,
			fmt.Errorf("%w; %w", cause, errUsedReference))
	case !c.ConfirmedIDs[transfer.ID]:
		*result = newRefusal(ReasonEarlierRelease, fmt.Errorf("%w; %s", cause, cmp.Or(c.ConfirmationRemedy, confirmationRemedy)))
	}
}

// hasFingerprint reads the block of receipt, which does not cover the details. It is false if that block is pruned.
func (c *earlierReleaseCheck) hasFingerprint(ctx context.Context, receipt *types.Receipt) (bool, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	itemIndexes, isRead := c.fingerprintsByHeight[receipt.Height]
	if !isRead {
		block, err := ReadVerifiedBlock(ctx, c.Client, receipt.Finality.ProvenHeader())
		if err != nil && client.GetCode(err) != client.CodePruned {
			return false, err
		} else if err == nil {
			itemIndexes = listFingerprints(block, c.Member)
		}
		c.fingerprintsByHeight[receipt.Height] = itemIndexes
	}
	_, isListed := slices.BinarySearch(itemIndexes, receipt.Index)
	return isListed, nil
}

func listFingerprints(block *types.Block, member string) (itemIndexes []uint32) {
	for item := range block.Items() {
		if string(item.Member) == member && details.HasLabel(types.Ciphertext(item.Details())) {
			itemIndexes = append(itemIndexes, uint32(item.Index))
		}
	}
	return itemIndexes
}

// ReadVerifiedBlock returns the block of a finalized header.
func ReadVerifiedBlock(ctx context.Context, c *client.Client, header *types.Header) (*types.Block, error) {
	block, err := c.GetRawBlock(ctx, header.Height)
	if err != nil {
		return nil, err
	}
	if block.Header.Hash() != header.Hash() || block.CheckBody() != nil {
		return nil, fmt.Errorf("%w: block %d does not match its finalized header", client.ErrInvalidResponse,
			header.Height)
	}
	return block, nil
}
