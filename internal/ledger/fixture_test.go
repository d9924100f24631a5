package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

const (
	settled   = types.OutcomeSettled
	duplicate = types.OutcomeDuplicate
	// defaultStake is each validator's deposit in the zero testnet.Config.
	defaultStake = 1000_00
)

var (
	treasury = types.Account{Member: types.TreasuryMember}
	rules    = types.MaxProtocolVersion().Rules()
)

// failureReporter is a *testing.T or a *rapid.T.
type failureReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func assertEqual[T any](t failureReporter, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func assertError(t failureReporter, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

// fixture is a chain with 5 unbonding blocks and, unless configured, no rewards.
type fixture struct {
	*testchain.Chain
	t             *testing.T
	idCount       int
	proposalCount uint64
}

func newFixture(t *testing.T, config testnet.Config) *fixture {
	edit := config.Edit
	config.Edit = func(genesis *types.Genesis) {
		genesis.UnbondingBlocks, genesis.BlockReward = 5, 0
		if edit != nil {
			edit(genesis)
		}
	}
	f := &fixture{Chain: testchain.New(testnet.New(config)), t: t}
	t.Cleanup(func() {
		balances := listGenesisBalances(f.Genesis)
		for _, finalized := range f.Blocks {
			balances.replayEntries(t, finalized.Block)
		}
		balances.assertMatches(t, f.Ledger)
		assertProofMatchesEntries(t, f.Chain)
		restoreCopy(t, f.Network, f.Ledger)
	})
	return f
}

// assertOutcomes finalizes a block with one batch.
func (f *fixture) assertOutcomes(batch []byte, expected ...types.Outcome) *ledger.Result {
	f.t.Helper()
	result := f.AppendBlock(batch).Result
	assertEqual(f.t, "outcomes", result.Results.Outcomes, expected)
	return result
}

// addProposalContent completes an operation that has only the number of a proposal.
func (f *fixture) addProposalContent(operation *types.Operation) {
	if !operation.Kind.NamesProposal() || operation.Proposal.Kind != "" || f.Version == 2 {
		return
	}
	operation.Proposal = newValidatorRemoval(0)
	if record := f.Ledger.Registry().FindProposal(operation.ProposalNumber); record != nil {
		operation.Proposal = record.Proposal
	}
}

// newVersion2Fixture returns a chain that adds blocks of version 2 until its Version is cleared.
func newVersion2Fixture(t *testing.T, stakes ...uint64) *fixture {
	f := newFixture(t, testnet.Config{Stakes: stakes, Edit: func(g *types.Genesis) { g.Version = 2 }})
	f.Version = 2
	return f
}

// upgradeVersion adds the first block of the current version. A node that has
// restored a snapshot of the previous version must reach the same state.
func (f *fixture) upgradeVersion() {
	f.t.Helper()
	restored := restoreCopy(f.t, f.Network, f.Ledger)
	f.Version = 0
	block := f.AppendBlock().Block
	execution, _, err := testchain.ExecuteBlock(restored, nil, block.Header.Slot, block, false)
	assertError(f.t, restored.Commit(testnet.Must(execution, err)), nil)
	assertEqual(f.t, "state root of the restored ledger", restored.Snapshot().Root, f.Ledger.Snapshot().Root)
}

// signOperation gives operation a new ID unless it has one.
func (f *fixture) signOperation(memberIndex int, operation types.Operation) []byte {
	if f.idCount++; operation.ID == "" {
		operation.ID = fmt.Sprintf("operation-%d", f.idCount)
	}
	f.addProposalContent(&operation)
	return f.SignOperation(memberIndex, f.NextSlot(), &operation)
}

func (f *fixture) assertOperation(memberIndex int, operation types.Operation, expected types.Outcome) *ledger.Result {
	f.t.Helper()
	return f.assertOutcomes(f.signOperation(memberIndex, operation), expected)
}

// assertInvalid checks that a validator refuses a block with these transactions,
// and that a leader omits the last one.
func (f *fixture) assertInvalid(expected error, transactions ...[]byte) {
	f.t.Helper()
	_, _, err := testchain.ExecuteBlock(f.Ledger, nil, f.NextSlot(), &types.Block{Batches: transactions}, true)
	assertError(f.t, err, expected)
	batches, isFull := f.buildBatches(f.beginBlock(), f.Tip.Header.Height, transactions...)
	assertEqual(f.t, "leader's transactions", bytes.Join(batches, nil), bytes.Join(transactions[:len(transactions)-1], nil))
	assertEqual(f.t, "isFull", isFull, errors.Is(expected, ledger.ErrBlockFull))
}

func (f *fixture) beginBlock() *ledger.Execution {
	execution := testnet.Must(f.Ledger.Begin(nil, f.NextSlot(), nil, true))
	return testnet.Must(execution, execution.AppendParent(f.Tip.Header.Hash()))
}

func (f *fixture) advanceTo(height uint64) {
	for f.Tip.Header.Height < height {
		f.AppendBlock()
	}
}

func (f *fixture) slashValidators(offenders ...types.NodeID) *ledger.Result {
	return f.AppendBlockAt(f.NextSlot(), []types.Evidence{f.SignDoubleVote(2, offenders...)}).Result
}

func (f *fixture) getValidator(index types.NodeID) *ledger.Validator {
	return f.Ledger.Registry().FindValidator(index)
}

func (f *fixture) assertBalance(account types.Account, expected uint64) {
	f.t.Helper()
	assertEqual(f.t, "balance of "+account.String(), testnet.Must(f.Ledger.Balance(account)).Amount, expected)
}

// buildBatches does what a leader does with a batch of each transaction.
func (f *fixture) buildBatches(execution *ledger.Execution, checkedHeight uint64, transactions ...[]byte) (batches [][]byte, isFull bool) {
	verifier := ledger.NewBatchVerifier(f.GenesisHash)
	var offered []*ledger.Batch
	for index, transaction := range transactions {
		offered = append(offered, f.NewAttestedBatch(transaction))
		offered[index].CheckedHeight, offered[index].Sender = checkedHeight, types.NodeID(index)
	}
	verifier.Add(offered...)
	verifier.Conclude()
	for _, batch := range offered {
		if !batch.IsVerified() {
			continue
		}
		included, hasRemainder, err := execution.FilterBatch(batch)
		if isFull = testnet.Must(hasRemainder, err); len(included) > 0 {
			batches = append(batches, included)
		}
	}
	return batches, isFull
}

// newTransfer returns a transfer from member 0 to member 1.
func newTransfer(id string, amount uint64) types.Transfer {
	return types.Transfer{ID: id, From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: amount}
}

func newDeposit(validator types.NodeID, amount uint64) types.Operation {
	return types.Operation{Kind: types.OperationDeposit, Node: validator, Amount: amount}
}

func newWithdrawal(validator types.NodeID, amount uint64) types.Operation {
	return types.Operation{Kind: types.OperationWithdraw, Node: validator, Amount: amount}
}

// restoreCopy returns a new ledger restored from a snapshot of source.
func restoreCopy(t failureReporter, network *testnet.Network, source *ledger.Ledger) *ledger.Ledger {
	t.Helper()
	snapshot, restored := source.Snapshot(), testnet.Must(ledger.New(network.Genesis, network.Scheme))
	encoded := encodeSnapshot(snapshot)
	assertError(t, restored.Restore(bytes.NewReader(encoded), snapshot.Root), nil)
	assertEqual(t, "snapshot of the restored ledger", encodeSnapshot(restored.Snapshot()), encoded)
	assertEqual(t, "restored nodes", restored.Registry().Nodes(), source.Registry().Nodes())
	assertEqual(t, "restored members", restored.Registry().Members, source.Registry().Members)
	return restored
}

// balanceMap holds the balances that genesis and the entries alone determine.
type balanceMap map[types.Account]uint64

func listGenesisBalances(genesis *types.Genesis) balanceMap {
	balances := balanceMap{treasury: genesis.TreasuryBalance}
	for _, member := range genesis.Members {
		for number := range member.AccountCount {
			balances[types.Account{Member: member.Name, Number: number}] = member.OtherBalance
		}
		balances[types.Account{Member: member.Name}] = member.Balance
	}
	for index, validator := range genesis.Validators {
		balances[types.NewDepositAccount(types.NodeID(index))] = validator.Deposit
	}
	return balances
}

func (m balanceMap) replayEntries(t failureReporter, block *types.Block) {
	t.Helper()
	minIndex := uint32(0)
	// A group applies at once, so its credits come first.
	isGroupCredited := false
	for entry := range block.Entries() {
		if entry.IsGrouped && !isGroupCredited {
			for _, later := range block.Results.Later {
				if isGroupCredited = true; later.IsGrouped {
					m[later.To] += later.Amount
				}
			}
		}
		if entry.Amount == 0 || entry.Amount > m[entry.From] || entry.Index < minIndex || entry.Height != block.Header.Height {
			t.Fatalf("entry %+v is empty, out of order or exceeds the balance %d", entry, m[entry.From])
		}
		if m[entry.From] -= entry.Amount; !entry.IsGrouped {
			m[entry.To] += entry.Amount
		}
		minIndex = entry.Index + 1
	}
}

// assertMatches also covers the accounts that m lacks, because the supplies are equal.
func (m balanceMap) assertMatches(t failureReporter, l *ledger.Ledger) {
	t.Helper()
	for account, expected := range m {
		if balance, err := l.Balance(account); err != nil || balance.Amount != expected {
			t.Fatalf("balance of %v is %d with error %v, but the entries give %d", account, balance.Amount, err, expected)
		}
	}
	_, err := l.SumSupply()
	assertError(t, err, nil)
}
