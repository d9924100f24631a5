package ledger_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

func TestBalanceProofGivesTheBalancesOfRecentBlocks(t *testing.T) {
	t.Parallel()
	const accountCount = 9000
	chain := testchain.New(testnet.New(testnet.Config{Stakes: []uint64{1, 1}, AccountsPerMember: accountCount}))
	selector := types.SelectMember(testnet.FormatMemberName(1))
	var amountsByHeight [][]uint64
	checkProof := func(proof *stateproof.BalanceProof) {
		proven := testnet.Must(proof.Verify(chain.Blocks[proof.Height-1].Block.Header.ParentStateRoot, selector))[0]
		assertEqual(t, "last height", proven.LastHeight, proof.Height-1)
		assertEqual(t, "first height", proven.FirstHeight, max(proven.LastHeight, 16)-16)
		for _, height := range []uint64{proven.FirstHeight, proven.LastHeight} {
			assertEqual(t, "equality of the balances", slices.Equal(proven.ComputeAmounts(height), amountsByHeight[height]), true)
		}
	}
	for height := range 40 {
		amounts, _, _ := chain.Ledger.BalanceRange(selector.Member, 0, accountCount)
		amountsByHeight = append(amountsByHeight, amounts)
		var reader sync.WaitGroup
		var concurrentProof *stateproof.BalanceProof
		reader.Go(func() { concurrentProof = chain.Ledger.GetBalanceProof(selector) })
		appendScatteredTransfers(chain, 1)
		if reader.Wait(); concurrentProof != nil {
			checkProof(concurrentProof)
		}
		checkProof(chain.Ledger.GetBalanceProof(selector))
		chain.Ledger.Snapshot() // This flushes the block to the pages.
		checkProof(chain.Ledger.GetBalanceProof(selector))
		if height == 20 {
			chain.Ledger = restoreCopy(t, chain.Network, chain.Ledger)
		}
	}
}

// assertProofMatchesEntries compares the proven balance and entry count of each account that has an entry with the blocks.
func assertProofMatchesEntries(t *testing.T, chain *testchain.Chain) {
	balances, entryCounts := listGenesisBalances(chain.Genesis), map[types.Account]uint64{}
	var selectors []types.AccountSelector
	for _, finalized := range chain.Blocks[:max(1, len(chain.Blocks))-1] {
		balances.replayEntries(t, finalized.Block)
		for entry := range finalized.Block.Entries() {
			for _, account := range []types.Account{entry.From, entry.To} {
				if _, isSelected := entryCounts[account]; !isSelected {
					selectors, entryCounts[account] = append(selectors, types.SelectAccount(account)), 0
				}
				if finalized.Block.Header.Rules().CountsEntries {
					entryCounts[account]++
				}
			}
		}
	}
	proof := chain.Ledger.GetBalanceProof(selectors...)
	// A test can commit to the ledger without the chain.
	if proof == nil || proof.Height != chain.Tip.Header.Height {
		return
	}
	for index, proven := range testnet.Must(proof.Verify(chain.Tip.Header.ParentStateRoot, selectors...)) {
		account := selectors[index].Account()
		entryCount, _ := proven.CountEntries(proven.LastHeight)
		assertEqual(t, "proven balance of "+account.String(), proven.ComputeAmounts(proven.LastHeight), []uint64{balances[account]})
		assertEqual(t, "proven entry count of "+account.String(), entryCount, entryCounts[account])
	}
}

// Every fixture makes the same check at its end, which covers deposits, penalties and atomic failures.
func TestBalanceProofVerifiesInEachVersion(t *testing.T) {
	for version := types.FirstProtocolVersion; version <= types.MaxProtocolVersion(); version++ {
		chain := testchain.New(testnet.New(testnet.Config{Stakes: []uint64{1, 1}, Edit: func(g *types.Genesis) { g.Version = uint32(version) }}))
		if version < types.MinLiveProtocolVersion {
			chain.Version = version
		}
		for range 3 {
			appendScatteredTransfers(chain, 1)
			assertEqual(t, "height of the proof", chain.Ledger.GetBalanceProof().Height, chain.Tip.Header.Height)
			assertProofMatchesEntries(t, chain)
		}
	}
}

// newVersionChain returns a chain of two members that stays in version.
func newVersionChain(version types.ProtocolVersion, accountsPerMember uint32) *testchain.Chain {
	return testchain.New(testnet.New(testnet.Config{
		Stakes: []uint64{1, 1}, AccountsPerMember: accountsPerMember, Edit: func(g *types.Genesis) { g.Version = uint32(version) },
	}))
}

// runWithEachLayout calls test for the last version without Rules.HasSectionParts, and for the current one.
func runWithEachLayout(t *testing.T, test func(*testing.T, types.ProtocolVersion)) {
	for _, version := range []types.ProtocolVersion{4, types.MaxProtocolVersion()} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { test(t, version) })
	}
}

func TestBalanceProofRefusesEveryChangedByte(t *testing.T) {
	t.Parallel()
	runWithEachLayout(t, changeEveryProofByte)
}

func changeEveryProofByte(t *testing.T, version types.ProtocolVersion) {
	chain := newVersionChain(version, 1)
	appendScatteredTransfers(chain, 20)
	selector, root := types.SelectAccount(testnet.NewAccount(1, 0)), chain.Tip.Header.ParentStateRoot
	encoded := codec.Encode(chain.Ledger.GetBalanceProof(selector))
	isAccepted := func() bool {
		var proof stateproof.BalanceProof
		err := codec.Decode(encoded, &proof)
		if err == nil {
			_, err = proof.Verify(root, selector)
		}
		return err == nil
	}
	assertEqual(t, "acceptance of the unchanged proof", isAccepted(), true)
	// The height only selects the root.
	const heightBytes = 8
	for offset := heightBytes; offset < len(encoded); offset++ {
		if encoded[offset] ^= 1; isAccepted() {
			t.Fatalf("Verify accepted a change at offset %d", offset)
		}
		encoded[offset] ^= 1
	}
}

func TestBalanceProofRefusesAnOmittedPage(t *testing.T) {
	runWithEachLayout(t, func(t *testing.T, version types.ProtocolVersion) {
		chain := newVersionChain(version, 4)
		chain.AppendBlock()
		selector := types.SelectAccount(testnet.NewAccount(1, 0))
		proof := chain.Ledger.GetBalanceProof(selector)
		// A stripe lists no page whose balances are all zero.
		clear(proof.Pages)
		if clear(proof.Stripes[:]); version.Rules().HasSectionParts {
			for stripe := range proof.Stripes {
				proof.Stripes[stripe] = stateproof.Directory(nil).BuildExcerpt(nil, nil)
			}
		}
		_, err := proof.Verify(chain.Tip.Header.ParentStateRoot, selector)
		assertEqual(t, "acceptance", err == nil, false)
	})
}

func TestBalanceProofOmitsTheDeltasOfOtherPages(t *testing.T) {
	t.Parallel()
	const accountsPerMember, blockCount, transfersPerBlock = 100_000, 17, 1000
	chain := newVersionChain(types.MaxProtocolVersion(), accountsPerMember)
	for range blockCount {
		appendScatteredBlock(chain, transfersPerBlock)
	}
	proof, deltaBytes := chain.Ledger.GetBalanceProof(types.SelectAccount(testnet.NewAccount(1, 7919))), 0
	for _, excerpt := range proof.Deltas {
		deltaBytes += len(excerpt)
	}
	// A transfer changes two balances and two entry counts.
	if allBytes := stateproof.StripeCount * transfersPerBlock * 4 * stateproof.DeltaBytes; deltaBytes > allBytes/5 {
		t.Fatalf("the proof has %d bytes of deltas, expected at most a fifth of %d", deltaBytes, allBytes)
	}
	assertProofMatchesEntries(t, chain)
}

// The 16 blocks after the upgrade have a state with sections from both versions.
func TestProofsAndSnapshotsSpanTheUpgradeToSectionParts(t *testing.T) {
	t.Parallel()
	chain := newVersionChain(4, 70_000)
	appendScatteredTransfers(chain, 20)
	restored := restoreCopy(t, chain.Network, chain.Ledger)
	signalVersion(t, chain, 5)
	for range stateproof.StripeCount + 1 {
		appendScatteredTransfers(chain, 1)
		assertEqual(t, "version", chain.Tip.Header.Rules().Version, 5)
		assertProofMatchesEntries(t, chain)
		restoreCopy(t, chain.Network, chain.Ledger)
	}
	for _, finalized := range chain.Blocks[restored.Registry().Height:] {
		execution, _, err := testchain.ExecuteBlock(restored, nil, finalized.Block.Header.Slot, finalized.Block, false)
		assertError(t, restored.Commit(testnet.Must(execution, err)), nil)
	}
	assertEqual(t, "state root of the restored ledger", restored.Snapshot().Root, chain.Ledger.Snapshot().Root)
}

// signalVersion makes the next block of a newVersionChain have version.
func signalVersion(t *testing.T, chain *testchain.Chain, version types.ProtocolVersion) {
	f := fixture{Chain: chain, t: t}
	for validator := range types.NodeID(2) {
		signal := types.NewVersionSignal(validator, version, chain.Tip.Header.Height)
		f.assertOutcomes(f.signAs(testnet.FormatMemberName(int(validator)), chain.TransportKeys[validator], signal), settled)
	}
}
