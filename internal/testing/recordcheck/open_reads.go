package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// hasSameItemFields compares the fields that only the events of extended kinds have.
func hasSameItemFields(actual *apitypes.Entry, expected *entry) bool {
	var fields apitypes.Entry
	if expected.item != nil && expected.item.Kind != 0 {
		fields.ItemKind, fields.Status = expected.item.Kind, expected.code.Status()
	}
	if expected.getLater() != nil {
		fields.FirstHeight, fields.FirstIndex = expected.item.height, expected.item.index
	}
	return actual.ItemKind == fields.ItemKind && actual.Status == fields.Status && actual.Terms == expected.getTerms() &&
		actual.FirstHeight == fields.FirstHeight && actual.FirstIndex == fields.FirstIndex && actual.IsGrouped == expected.isGrouped() &&
		(expected.item == nil || actual.Details == expected.item.Details)
}

// checkReserved accepts an answer without amounts only for an earlier height.
func checkReserved(e *exchange, at apitypes.AtBlock, height *uint64, accounts []types.Account, amounts []string) {
	if len(amounts) == 0 && (height != nil || len(accounts) == 0) {
		return
	}
	deferCheck("reserved amounts", at.Height, func() {
		if !slices.EqualFunc(accounts, amounts, func(account types.Account, amount string) bool {
			return amount == formatAmount(reservedAmounts[account].getValue(at.Height)) || (amount == "" && !hasAccount(account, at.Height))
		}) {
			reportViolation("reserved amount", e, "height %d, accounts %v: %q", at.Height, accounts, amounts)
		}
	})
}

// sortStatement moves the debits of each group after the other entries of that group.
func sortStatement(source []entry, isSelected func(types.Account) bool) (sorted []entry) {
	var deferred []entry
	for _, current := range source {
		if len(deferred) > 0 && (current.height != deferred[0].height || !current.isGrouped()) {
			sorted, deferred = append(sorted, deferred...), nil
		}
		if current.isGrouped() && isSelected(current.from) && !isSelected(current.to) {
			deferred = append(deferred, current)
		} else if isSelected(current.from) || isSelected(current.to) {
			sorted = append(sorted, current)
		}
	}
	return append(sorted, deferred...)
}

func readOpenPayments(node int) {
	selector, isSelected := pickSelector()
	kind, isIncoming := pickRandom([]types.ItemKind{types.ItemHold, types.ItemQueued}), drawPercent(50)
	e := sendRead(node, fmt.Sprintf("/v1/open-payments?account=%s&kind=%v&incoming=%v&limit=%d", selector, kind, isIncoming, 1+rand.IntN(200)), nil)
	if response := decodeAnswer[apitypes.OpenPaymentList](e); response != nil {
		checkFreshness(e, response.AtBlock)
		checkOpenPayments(e, response, kind, isIncoming, isSelected)
	}
}

func checkOpenPayments(e *exchange, list *apitypes.OpenPaymentList, kind types.ItemKind, isIncoming bool, isSelected func(types.Account) bool) {
	getAccount := func(payment *item) types.Account {
		if isIncoming {
			return payment.To
		}
		return payment.From
	}
	deferCheck("open payments", list.Height, func() {
		checkAtBlock(e, list.AtBlock)
		var expected []*item
		for _, payment := range openedPayments {
			isOpen := payment.height <= list.Height && (payment.later == nil || payment.later.height > list.Height)
			if isOpen && payment.Kind == kind && isSelected(getAccount(payment)) {
				expected = append(expected, payment)
			}
		}
		slices.SortFunc(expected, func(a, b *item) int {
			return cmp.Or(cmp.Compare(getAccount(a).Number, getAccount(b).Number), compareQueueOrder(a, b))
		})
		if list.NextCursor != "" {
			expected = expected[:min(len(expected), len(list.Payments))]
		}
		if !slices.EqualFunc(list.Payments, expected, func(actual apitypes.Entry, payment *item) bool {
			index := findEntry(events, actual.Height, actual.Index)
			return index < len(events) && events[index].item == payment && events[index].getLater() == nil && isSameEntry(&actual, &events[index])
		}) {
			reportViolation("open payments", e, "height %d: %d payments, expected %d", list.Height, len(list.Payments), len(expected))
		}
	})
}

// pickFeed returns the last segment of a path, and the list that it serves.
func pickFeed() (string, *[]entry) {
	if drawPercent(50) {
		return "events", &events
	}
	return "entries", &entries
}

// hashReceiptLeaf returns the leaf that the fields of receipt describe, if its first outcome has firstCode.
func hashReceiptLeaf(receipt *types.Receipt, firstCode, latestCode types.Outcome) [32]byte {
	if receipt.Operation != nil {
		return hashLeaf(leafOperation, firstCode, &receipt.Key, receipt.Member, string(receipt.Operation.AppendItem(nil)))
	}
	transfer := types.Transfer{
		ID: receipt.ID, From: receipt.From, To: receipt.To, Amount: parseAmount(receipt.Amount), Memo: receipt.Memo,
		Kind: receipt.Kind, Terms: receipt.Terms,
	}
	if receipt.FirstHeight == 0 {
		return hashTransferLeaf(&transfer, receipt.SecondaryID, firstCode, &receipt.Key)
	}
	firstCode = map[types.ItemKind]types.Outcome{types.ItemHold: codeReserved, types.ItemQueued: codeQueued}[receipt.Kind]
	firstLeaf := hashTransferLeaf(&transfer, "", firstCode, &receipt.Key)
	return hashLaterLeaf(latestCode, receipt.ReasonCode, receipt.FirstHeight, receipt.FirstIndex, firstLeaf)
}
