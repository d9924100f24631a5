package ledger

import (
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// countEntry records one debit or credit of the account at balanceIndex.
func (o *overlay) countEntry(balanceIndex uint32) {
	switch countIndex, exists := stateproof.FindCountIndex(balanceIndex); {
	case !exists:
	case o.hasCountRecords:
		o.addAtOffset(o.locateDelta(balanceIndex)+deltaBytes, 1)
	default:
		o.addDelta(countIndex, 1)
	}
}

// countTransfers counts the entries of the transfers in items, whose outcomes are final.
func (e *Execution) countTransfers(items []preparedItem, outcomes []types.Outcome) {
	for index, outcome := range outcomes {
		if items[index].kind.MovesMoney(outcome) {
			e.overlay.countEntry(items[index].fromIndex)
			e.overlay.countEntry(items[index].toIndex)
		}
	}
}

// countPostings counts the block's entries that are not transfers.
func (e *Execution) countPostings() {
	var accounts []types.Account
	for _, entry := range e.results.ListProtocolEntries(e.state.height, 0) {
		accounts = append(accounts, entry.From, entry.To)
	}
	for _, deposit := range e.results.Deposits {
		accounts = append(accounts, deposit.Account, types.NewDepositAccount(deposit.Validator))
	}
	for _, account := range accounts {
		if account.Member == types.DepositMember {
			e.overlay.addDelta(stateproof.GetDepositCountIndex(types.NodeID(account.Number)), 1)
		} else if index, exists := e.state.registry.FindMember(account.Member).findBalanceIndex(account.Number); exists {
			e.overlay.countEntry(index)
		}
	}
}
