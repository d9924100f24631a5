package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testbundle"
	"marlowe.example/marrow/types"
)

const modelMembers = 4

// replicaPair builds blocks on a leader that commits each at once, and applies them
// on a validator that commits late and also executes losing siblings.
type replicaPair struct {
	*testnet.Network
	t                 *rapid.T
	leader, validator *ledger.Ledger
	// parent is the validator's last execution, and uncommitted ends with it if it is not empty.
	parent                *ledger.Execution
	uncommitted, siblings []*ledger.Execution
	signed                [][]byte
	model                 *model
	replayed              balanceMap
}

func TestLedgerMatchesModel(t *testing.T) {
	t.Parallel()
	testnet.SeedPropertyTests()
	rapid.Check(t, func(t *rapid.T) {
		network := testnet.New(testnet.Config{Stakes: []uint64{100, 200, 300}, MemberCount: modelMembers, AccountsPerMember: 2, Balance: 200, Edit: func(g *types.Genesis) {
			g.UnbondingBlocks, g.BlockReward, g.RewardIntervalBlocks, g.TreasuryBalance, g.MaxOpenedAccounts, g.MaxBlockTransfers = 1, 7, 3, 100, 600, 16
		}})
		p := &replicaPair{Network: network, t: t, model: newModel(network.Genesis), replayed: listGenesisBalances(network.Genesis)}
		p.leader, p.validator = testnet.Must(ledger.New(p.Genesis, p.Scheme)), testnet.Must(ledger.New(p.Genesis, p.Scheme))
		for range 12 {
			switch p.drawBelow(8) {
			case 7:
				// The blocks end near both retention limits.
				for range rules.MinIDRetentionBlocks - 3 {
					p.appendBlock(1, nil, nil)
				}
				p.appendBlock(uint64(30+p.drawBelow(15)), nil, nil)
			case 6:
				p.leader = restoreCopy(t, network, p.leader)
			case 5:
				p.executeSibling(p.drawEvidence(), p.drawCandidates())
			}
			p.appendBlock(uint64(1+p.drawBelow(2)), p.drawEvidence(), p.drawCandidates())
			p.model.balances.assertMatches(t, p.leader)
			p.replayed.assertMatches(t, p.leader)
		}
		p.assertReplicasAgree()
	})
}

func (p *replicaPair) assertReplicasAgree() {
	p.commitOldest(len(p.uncommitted))
	assertEqual(p.t, "validator's snapshot", encodeSnapshot(p.validator.Snapshot()), encodeSnapshot(p.leader.Snapshot()))
	for _, sibling := range p.siblings {
		assertError(p.t, p.validator.Commit(sibling), ledger.ErrStale)
	}
}

func (p *replicaPair) drawBelow(limit int) int {
	return rapid.IntRange(0, limit-1).Draw(p.t, "integer")
}

func (p *replicaPair) drawID() string { return fmt.Sprint(p.drawBelow(200)) }

func (p *replicaPair) drawEvidence() []types.Evidence {
	// Signers also has keys that were never registered, but Begin reads only the bitmaps.
	if offender := types.NodeID(p.drawBelow(5)); p.drawBelow(6) == 4 && p.leader.Registry().HasDeposit(offender) {
		return []types.Evidence{p.SignDoubleVote(2, offender)}
	}
	return nil
}

func (p *replicaPair) drawCandidates() [][]byte {
	var transactions [][]byte
	for range 1 + p.drawBelow(6) {
		if len(p.signed) > 0 && p.drawBelow(5) == 4 {
			transactions = append(transactions, p.signed[p.drawBelow(len(p.signed))])
		} else {
			transactions = append(transactions, p.drawTransaction())
		}
	}
	p.signed = append(p.signed, transactions...)
	return transactions
}

func (p *replicaPair) filterTransactions(execution *ledger.Execution, transactions [][]byte) []byte {
	batch := &ledger.Batch{Bytes: slices.Concat(transactions...)}
	batch.Bundles = []ledger.Bundle{testbundle.Sign(p.GenesisHash, p.GenesisHash, batch.Bytes, ledger.ScopeAllMembers, p.TransportKeys[:3]...)}
	included, _, err := execution.FilterBatch(batch)
	return testnet.Must(included, err)
}

// beginBlock gives every block the same hash.
func (p *replicaPair) beginBlock(state *ledger.Ledger, parent *ledger.Execution, slot uint64, evidence []types.Evidence) *ledger.Execution {
	execution := testnet.Must(state.Begin(parent, slot, evidence, false))
	return testnet.Must(execution, execution.AppendParent(p.GenesisHash))
}

func (p *replicaPair) drawTransaction() []byte {
	registry, member := p.leader.Registry(), p.drawBelow(modelMembers)
	node := types.NodeID(len(registry.Validators) - 1 - p.drawBelow(len(registry.Validators)))
	owner := slices.IndexFunc(p.Genesis.Members, func(m types.GenesisMember) bool { return m.Name == registry.Validators[node].Member })
	switch amount := uint64(p.drawBelow(150)); p.drawBelow(12) {
	case 2:
		return p.SignOperation(member, registry.Slot, p.NewRegistration(p.drawID(), 1+amount))
	case 3:
		return p.SignOperation(owner, registry.Slot, &types.Operation{ID: p.drawID(), Kind: types.OperationWithdraw, Node: node, Amount: amount})
	case 4:
		return p.SignOperation(owner, registry.Slot, &types.Operation{ID: p.drawID(), Kind: types.OperationDeposit, Node: node, FromNumber: 1, Amount: 1 + amount})
	case 5:
		return p.SignOperation(member, registry.Slot, &types.Operation{ID: p.drawID(), Kind: types.OperationOpenAccounts, AccountCount: 1})
	case 6:
		keyIndex := slices.IndexFunc(p.TransportKeys, func(key *types.PrivateKey) bool { return key.PublicKey() == registry.Validators[node].TransportKey })
		return p.SignTransaction(p.TransportKeys[keyIndex], types.Transaction{
			Member: registry.Validators[node].Member, Expiry: p.ComputeExpiry(registry.Slot), Operation: types.NewActivation(node, amount),
		})
	}
	transaction := types.Transaction{Member: testnet.FormatMemberName(member), Expiry: p.ComputeExpiry(registry.Slot), IsAtomic: p.drawBelow(3) == 2}
	for range 1 + p.drawBelow(5) {
		transaction.Transfers = append(transaction.Transfers, types.Transfer{
			ID: p.drawID(), From: testnet.NewAccount(member, uint32(p.drawBelow(3))),
			To: testnet.NewAccount(p.drawBelow(modelMembers), uint32(p.drawBelow(3))), Amount: uint64(1 + 10*p.drawBelow(25)),
		})
	}
	return p.SignTransaction(p.MemberKeys[member], transaction)
}

func (p *replicaPair) executeSibling(evidence []types.Evidence, candidates [][]byte) {
	sibling := p.beginBlock(p.validator, p.parent, p.leader.Registry().Slot+1, evidence)
	p.filterTransactions(sibling, candidates)
	testnet.Must(sibling.Finish(&types.Votes{Evidence: evidence}))
	p.siblings = append(p.siblings, sibling, testnet.Must(p.validator.Begin(sibling, 1<<40, nil, false)))
}

func (p *replicaPair) appendBlock(slotGap uint64, evidence []types.Evidence, candidates [][]byte) *types.Block {
	block := &types.Block{Votes: types.Votes{Evidence: evidence, Certificates: make([]types.Aggregate, 1)}}
	block.Votes.Certificates[0].Signers = types.NewBitmap(0, 2, 3, 100)
	execution := p.beginBlock(p.leader, nil, p.leader.Registry().Slot+slotGap, evidence)
	for chunk := range slices.Chunk(candidates, 4) {
		if batch := p.filterTransactions(execution, chunk); len(batch) > 0 {
			block.Batches = append(block.Batches, batch)
		}
	}
	result := testnet.Must(execution.Finish(&block.Votes))
	assertError(p.t, p.leader.Commit(execution), nil)
	result.FillHeader(&block.Header)
	block.Results = result.Results
	if p.model != nil {
		assertEqual(p.t, "outcomes", block.Results.Outcomes, p.model.applyBlock(block))
		p.model.applyForcedWithdrawals(p.t, result.Registry)
	}
	assertStakeInvariant(p.t, result.Registry)
	assertEqual(p.t, "outcome root", result.Outcomes.Root(), types.BuildOutcomeTree(block).Root())
	p.replayed.replayEntries(p.t, block)
	p.validateBlock(block)
	return block
}

func (p *replicaPair) validateBlock(block *types.Block) {
	execution := p.beginBlock(p.validator, p.parent, block.Header.Slot, block.Votes.Evidence)
	for _, batch := range block.Batches {
		assertError(p.t, execution.ApplyBatch(batch), nil)
		p.commitOldest(p.drawBelow(len(p.uncommitted) + 1))
	}
	var header types.Header
	testnet.Must(execution.Finish(&block.Votes)).FillHeader(&header)
	if header != block.Header {
		p.t.Fatalf("validator's header is %+v, expected %+v", header, block.Header)
	}
	p.parent, p.uncommitted = execution, append(p.uncommitted, execution)
}

func (p *replicaPair) commitOldest(count int) {
	for _, execution := range p.uncommitted[:count] {
		assertError(p.t, p.validator.Commit(execution), nil)
	}
	p.uncommitted = p.uncommitted[count:]
}
