package repay

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/types"
)

// ReasonPaidUnderOtherID marks a transfer that its member may have repeated on the successor under a new ID.
const ReasonPaidUnderOtherID = "paid_under_other_id"

// paymentKey is what a repeat under a new ID shares with a discarded transfer.
type paymentKey struct {
	to     types.Account
	amount string
	// hasBankReference is set for a payment of a message with a UETR or a TxId. A hub sends many of one amount,
	// so two of those are compared by contentHash too.
	hasBankReference bool
	contentHash      string
}

// listPaidKeys returns the keys under which a payment on the successor can repeat a discarded transfer.
func listPaidKeys(to types.Account, amount, memo string) []paymentKey {
	if !identity.HasBankReference(memo) {
		return []paymentKey{{to, amount, false, ""}}
	}
	return []paymentKey{{to, amount, true, ""}, {to, amount, true, identity.ParseContentHash(memo)}}
}

// listRepeatKeys returns the two keys that a repeat of a discarded transfer can have.
func listRepeatKeys(to types.Account, amount, memo string) []paymentKey {
	keys := []paymentKey{{to, amount, false, ""}, {to, amount, true, ""}}
	if identity.HasBankReference(memo) {
		keys[1].contentHash = identity.ParseContentHash(memo)
	}
	return keys
}

// refusePaidUnderOtherIDs adds to refusals each unconfirmed remaining transfer whose payee and amount the member
// has paid on the successor, other than by a repayment or a return.
func (r *Repayment) refusePaidUnderOtherIDs(ctx context.Context) error {
	transfers := slices.DeleteFunc(r.ListRemaining(), func(transfer types.Transfer) bool { return r.config.ConfirmedIDs[transfer.ID] })
	if len(transfers) == 0 {
		return nil
	}
	otherIDs := map[paymentKey]string{}
	listKeys := func(transfer *types.Transfer) []paymentKey {
		return listRepeatKeys(transfer.To, types.FormatAmount(transfer.Amount, r.config.Genesis.Decimals), transfer.Memo)
	}
	for index := range transfers {
		for _, key := range listKeys(&transfers[index]) {
			otherIDs[key] = ""
		}
	}
	if err := r.visitPayments(ctx, func(entry *client.Entry) error {
		r.config.OnProgress()
		for _, key := range listPaidKeys(entry.To, entry.Amount, entry.Memo) {
			if _, isListed := otherIDs[key]; isListed && entry.From.Member == r.config.Member && !r.isRepaymentID[entry.ID] {
				paid := types.Transfer{ID: entry.ID, From: entry.From, To: entry.To, Memo: entry.Memo}
				if _, isReturn := paid.ParseReturn(); !isReturn {
					otherIDs[key] = entry.ID
				}
			}
		}
		return nil
	}); err != nil {
		return fmt.Errorf("the check for transfers that were repeated under new IDs needs all entries of member %s: %w", r.config.Member, err)
	}
	for index := range transfers {
		keys := listKeys(&transfers[index])
		if otherID := cmp.Or(otherIDs[keys[0]], otherIDs[keys[1]]); otherID != "" {
			r.refusals[transfers[index].ID], r.OtherIDs[transfers[index].ID] = ReasonPaidUnderOtherID, otherID
		}
	}
	return nil
}

// visitPayments passes to visit the member's open payments, and then its entries, which have those that settle meanwhile.
func (r *Repayment) visitPayments(ctx context.Context, visit func(*client.Entry) error) error {
	c := r.config.Client
	if err := c.WaitForCurrentBlock(ctx); err != nil {
		return err
	}
	for _, kind := range []types.ItemKind{types.ItemHold, types.ItemQueued} {
		for query, isLast := (client.OpenPaymentQuery{Member: r.config.Member, Kind: kind}), false; !isLast; {
			page, err := c.ListOpenPayments(ctx, query)
			for index := 0; err == nil && index < len(page.Payments); index++ {
				err = visit(&page.Payments[index])
			}
			if err != nil {
				return err
			}
			query.Cursor, isLast = page.NextCursor, page.NextCursor == ""
		}
	}
	query := client.StatementQuery{Member: r.config.Member}
	_, err := c.ReadStatement(ctx, query, func(*client.StatementOpening) error { return nil }, visit)
	return err
}
