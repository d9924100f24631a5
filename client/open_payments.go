package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"marlowe.example/marrow/types"
)

var errListOutdated = errors.New("the list is older than every proof of balances")

// OpenPaymentQuery selects the holds or the queued payments of an account or a member.
type OpenPaymentQuery struct {
	// Either Account or Member is set. It pays the payments, or receives them if IsIncoming is set.
	Account    types.Account
	Member     string
	IsIncoming bool
	// Kind is types.ItemHold or types.ItemQueued.
	Kind types.ItemKind
	// Cursor is the NextCursor of the previous page. Each page is from the latest state.
	Cursor string
	// Limit bounds a page. 0 selects the node's default.
	Limit int
}

func (q *OpenPaymentQuery) encode() string {
	values := url.Values{"kind": {q.Kind.String()}, "incoming": {strconv.FormatBool(q.IsIncoming)}}
	return EntryQuery{Account: q.Account, Member: q.Member, Cursor: q.Cursor, Limit: q.Limit}.encode() + "&" + values.Encode()
}

// getListedAccount returns the side of payment that q selects.
func (q *OpenPaymentQuery) getListedAccount(payment *Event) types.Account {
	if q.IsIncoming {
		return payment.To
	}
	return payment.From
}

// ListOpenPayments returns a page of open payments. With Config.Genesis, it proves that each has opened as listed.
// That it is still open, and that none is missing, is the node's word unless the result has IsProven.
func (c *Client) ListOpenPayments(ctx context.Context, query OpenPaymentQuery) (*OpenPaymentList, error) {
	list, err := c.readOpenPayments(ctx, &query)
	if errors.Is(err, errListOutdated) {
		// The proof has raised verifiedHeight, which the next list must reach.
		list, err = c.readOpenPayments(ctx, &query)
	}
	if err != nil && !errors.Is(err, errListOutdated) {
		return nil, err
	}
	if c.verifiesEntries() {
		notices := slices.SortedFunc(slices.Values(list.Payments), compareArrivals)
		scope := newEntryScope(EntryQuery{Account: query.Account, Member: query.Member, includesNotices: true})
		scope.maxHeight, scope.openDetails = list.Height, nil
		if err := c.verifyEntries(ctx, notices, scope); err != nil {
			return nil, err
		}
	}
	return list, nil
}

// readOpenPayments checks the list, except for the proofs of its payments. It returns the list with errListOutdated too.
func (c *Client) readOpenPayments(ctx context.Context, query *OpenPaymentQuery) (*OpenPaymentList, error) {
	minHeight := c.verifiedHeight.Load()
	list, err := callChecked(ctx, c.nodePool, "/v1/open-payments?"+query.encode(), nil, func(_ *attempt, list *OpenPaymentList) error {
		if list.Height < minHeight {
			return fmt.Errorf("%w: the payments are those of height %d, expected at least %d", ErrInvalidResponse, list.Height, minHeight)
		}
		return markInvalid(query.checkList(list))
	})
	hasAllHolds := err == nil && query.Kind == types.ItemHold && !query.IsIncoming && query.Cursor == "" && list.NextCursor == ""
	if hasAllHolds && c.verifiesEntries() {
		list.IsProven, err = c.verifyReservedSum(ctx, buildSelector(query.Account, query.Member), list)
	}
	return list, err
}

func compareArrivals(left, right Event) int {
	return cmp.Or(cmp.Compare(left.Height, right.Height), cmp.Compare(left.Index, right.Index))
}

// checkList makes the checks that need no proof.
func (q *OpenPaymentQuery) checkList(list *OpenPaymentList) error {
	selector := buildSelector(q.Account, q.Member)
	for index := range list.Payments {
		payment := &list.Payments[index]
		account := q.getListedAccount(payment)
		if payment.ItemKind != q.Kind || !payment.Status.IsOpen() || !selector.Matches(account) {
			return fmt.Errorf("payment %.64q is a %v of %v with the status %.32q, expected an open %v of %v",
				payment.ID, payment.ItemKind, account, payment.Status, q.Kind, selector)
		}
		if previous := &list.Payments[max(index, 1)-1]; index > 0 && cmp.Or(
			cmp.Compare(q.getListedAccount(previous).Number, account.Number),
			cmp.Compare(payment.Priority, previous.Priority), compareArrivals(*previous, *payment)) >= 0 {
			return fmt.Errorf("payment %.64q is repeated or out of order", payment.ID)
		}
	}
	return nil
}

// verifyReservedSum compares list, which has all outgoing holds of selector, with the proven reserved amount.
func (c *Client) verifyReservedSum(ctx context.Context, selector types.AccountSelector, list *OpenPaymentList) (isProven bool, _ error) {
	header, err := c.verifyBlockTime(ctx, list.AtBlock)
	if err != nil || list.IsDisputed {
		return false, err
	}
	prover, listedSum := balanceProver{client: c, selector: selector, isSummed: true}, uint64(0)
	for index := range list.Payments {
		amount, _ := types.ParseAmount(list.Payments[index].Amount, c.config.Genesis.Decimals) // Its proof fails for an invalid one.
		listedSum += amount
	}
	if hasProof, err := prover.ensureProof(ctx, header); !hasProof {
		return false, err
	}
	if header.Height < prover.proven.FirstHeight {
		return false, errListOutdated
	}
	state, err := prover.computeState(ctx, header)
	if err != nil {
		return false, err
	}
	return true, prover.compareAmounts("reserved amount", []uint64{listedSum}, state.reserved, header.Height)
}
