package ledger_test

import (
	"maps"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// model is a plain reference for the outcomes of transfers, IDs, penalties and
// payouts. It takes rewards, forced withdrawals, and whether a new operation settles, from the block.
type model struct {
	genesis  *types.Genesis
	balances balanceMap
	// lastInclusions maps a member and ID to the latest block that has them.
	lastInclusions map[[2]string]types.Header
	// bonded is indexed by validator, and payouts by height and validator.
	bonded  []uint64
	payouts map[[2]uint64]uint64
	owners  []string
}

func newModel(genesis *types.Genesis) *model {
	m := &model{genesis: genesis, balances: listGenesisBalances(genesis), lastInclusions: map[[2]string]types.Header{}, payouts: map[[2]uint64]uint64{}}
	for _, validator := range genesis.Validators {
		m.bonded, m.owners = append(m.bonded, validator.Deposit), append(m.owners, validator.Member)
	}
	return m
}

func (m *model) moveAmount(from, to types.Account, amount uint64) {
	m.balances[from] -= amount
	m.balances[to] += amount
}

// applyBlock returns the expected outcomes.
func (m *model) applyBlock(block *types.Block) (outcomes []types.Outcome) {
	for _, evidence := range block.Votes.Evidence {
		for offender := range evidence.Offenders().All() {
			m.moveAmount(types.NewDepositAccount(offender), treasury, m.balances[types.NewDepositAccount(offender)])
			maps.DeleteFunc(m.payouts, func(key [2]uint64, _ uint64) bool { return key[1] == uint64(offender) })
			m.bonded[offender] = 0
		}
	}
	for rest := slices.Concat(block.Batches...); len(rest) > 0; {
		var raw types.RawTransaction
		raw, rest, _ = types.ParseRawTransaction(rest)
		if transaction := testnet.Must(types.DecodeTransaction(raw.Bytes)); raw.IsOperation {
			outcomes = append(outcomes, m.applyOperation(transaction, block.Header, block.Results.Outcomes[len(outcomes)]))
		} else {
			outcomes = append(outcomes, m.applyTransfers(transaction, block.Header)...)
		}
	}
	for index, owner := range m.owners {
		m.moveAmount(types.NewDepositAccount(types.NodeID(index)), types.Account{Member: owner}, m.payouts[[2]uint64{block.Header.Height, uint64(index)}])
	}
	for _, reward := range block.Results.Rewards {
		m.moveAmount(treasury, types.Account{Member: m.owners[reward.Validator]}, reward.Amount)
	}
	return outcomes
}

func (m *model) startUnbonding(height uint64, index types.NodeID, amount uint64) {
	m.bonded[index] -= amount
	m.payouts[[2]uint64{height + m.genesis.UnbondingBlocks + rules.PayoutDelayBlocks, uint64(index)}] += amount
}

// applyForcedWithdrawals checks that they leave the member's approved stake.
func (m *model) applyForcedWithdrawals(t failureReporter, registry *ledger.Registry) {
	t.Helper()
	for _, validator := range registry.Validators {
		bonded, member := m.bonded[validator.Index], registry.FindMember(validator.Member)
		if validator.Bonded == bonded {
			continue
		}
		if validator.Bonded > bonded || registry.SumVotingStake(member) < member.ApprovedStake {
			t.Fatalf("validator %d has a bonded deposit of %d, expected %d", validator.Index, validator.Bonded, bonded)
		}
		m.startUnbonding(registry.Height, validator.Index, bonded-validator.Bonded)
	}
}

// recordID reports whether the ID was already remembered.
func (m *model) recordID(member, id string, header types.Header) bool {
	last, exists := m.lastInclusions[[2]string{member, id}]
	m.lastInclusions[[2]string{member, id}] = header
	return exists && (header.Height-last.Height <= rules.MinIDRetentionBlocks || m.genesis.SlotEnd(header.Slot).Sub(m.genesis.SlotEnd(last.Slot)) <= rules.IDRetention)
}

func (m *model) applyTransfers(transaction *types.Transaction, header types.Header) []types.Outcome {
	before, outcomes := maps.Clone(m.balances), make([]types.Outcome, len(transaction.Transfers))
	for index, transfer := range transaction.Transfers {
		balance, hasFrom := m.balances[transfer.From]
		_, hasTo := m.balances[transfer.To]
		switch {
		case m.recordID(transaction.Member, transfer.ID, header):
			outcomes[index] = duplicate
		case !hasFrom || !hasTo:
			outcomes[index] = types.OutcomeUnknownAccount
		case balance < transfer.Amount:
			outcomes[index] = types.OutcomeInsufficientFunds
		default:
			m.moveAmount(transfer.From, transfer.To, transfer.Amount)
		}
	}
	if transaction.IsAtomic && slices.Max(outcomes) != settled {
		m.balances = before
		for index := range outcomes {
			if outcomes[index] == settled {
				outcomes[index] = types.OutcomeAtomicFailure
			}
		}
	}
	return outcomes
}

func (m *model) applyOperation(transaction *types.Transaction, header types.Header, actual types.Outcome) types.Outcome {
	operation := transaction.Operation
	switch {
	case m.recordID(transaction.Member, operation.ID, header):
		return duplicate
	case actual > duplicate:
		return actual
	}
	switch index, amount := operation.Node, operation.Amount; operation.Kind {
	case types.OperationRegisterValidator:
		index, m.bonded, m.owners = types.NodeID(len(m.bonded)), append(m.bonded, 0), append(m.owners, transaction.Member)
		fallthrough
	case types.OperationDeposit:
		m.moveAmount(types.Account{Member: transaction.Member, Number: operation.FromNumber}, types.NewDepositAccount(index), amount)
		m.bonded[index] += amount
	case types.OperationWithdraw:
		if amount == 0 {
			amount = m.bonded[index]
		}
		m.startUnbonding(header.Height, index, amount)
	case types.OperationOpenAccounts:
		for account, remaining := (types.Account{Member: transaction.Member}), operation.AccountCount; remaining > 0; account.Number++ {
			if _, exists := m.balances[account]; !exists {
				m.balances[account], remaining = 0, remaining-1
			}
		}
	}
	return settled
}
