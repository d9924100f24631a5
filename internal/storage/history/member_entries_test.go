package history

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/archivenet"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// unreachableNetwork has archive nodes that have attested every block, and answer no query.
type unreachableNetwork struct{}

var errUnreachable = errors.New("no archive node answers")

func (unreachableNetwork) GetRole() archivenet.Role {
	return archivenet.Role{HasArchiveNodes: true, Archived: interval.New(1, math.MaxUint32)}
}
func (unreachableNetwork) GetPrunableHeight(uint64) uint64          { return math.MaxUint32 }
func (unreachableNetwork) ListAttestations() []ledger.ArchiveRecord { return nil }
func (unreachableNetwork) FetchAgreed(context.Context, []byte) ([]byte, error) {
	return nil, errUnreachable
}
func (unreachableNetwork) FetchFrom(context.Context, types.NodeID, []byte, func([]byte) error) error {
	return errUnreachable
}
func (unreachableNetwork) FetchVerified(context.Context, []byte, func([]byte) error) error {
	return errUnreachable
}

func newOrdinaryNode(t *testing.T) *prunedNode {
	n := newPrunedNode(t, nil)
	n.editOptions = func(options *Options) { options.Network = unreachableNetwork{} }
	n.reopenIndex()
	n.advanceTo(chainLength)
	n.requirePrunedHeight(expectedPrunedHeight)
	return n
}

func TestOrdinaryNodeKeepsOnlyItsMembersPrunedHistory(t *testing.T) {
	t.Parallel()
	n := newOrdinaryNode(t)
	n.reopenIndex()
	n.runUntilIdle()
	n.checkKeptIDs("acme")
	for _, r := range slices.Concat(n.manifest.runs[familySegments], n.manifest.runs[familyIDs]) {
		if r.heights.Last <= expectedPrunedHeight {
			t.Errorf("the disk keeps a run of the pruned heights %v", r.heights)
		}
	}
	_, err := collectEntries(n.ScanSelected(types.SelectMember("bolt"), Position{}, chainLength))
	requireError(t, err, ErrUnavailable)

	history := buildModel(n.store.chain)
	selectors := []types.AccountSelector{types.SelectMember("acme"), types.SelectAccount(types.Account{Member: "acme", Number: 7})}
	for _, account := range testAccounts[:3] {
		selectors = append(selectors, types.SelectAccount(account))
	}
	bounds := []Position{{}, {Height: 8}, {Height: 15, Index: math.MaxInt32}, {Height: expectedPrunedHeight + 1}}
	for index := 0; index < len(history.entries); index += 97 {
		bounds = append(bounds, getEntryPosition(&history.entries[index]))
	}
	for _, selector := range selectors {
		entries := history.filterEntries(func(entry types.Entry) bool { return selector.Matches(entry.From) || selector.Matches(entry.To) })
		for _, bound := range bounds {
			count := len(slices.DeleteFunc(slices.Clone(entries), func(entry types.Entry) bool { return getEntryPosition(&entry).Compare(bound) >= 0 }))
			earlier, later := slices.Clone(entries[:count]), entries[count:]
			slices.Reverse(earlier)
			requireEntries(t, n.ScanSelected(selector, bound, chainLength), later)
			requireEntries(t, n.ScanBackward(Selection{Accounts: selector}, bound, 1), earlier)
			n.checkBalance(selector.Account(), bound, later)
		}
	}
}

// checkBalance takes all entries of account from the position at on.
func (n *prunedNode) checkBalance(account types.Account, at Position, later []types.Entry) {
	n.t.Helper()
	for _, anchor := range []Balance{{Height: chainLength}, {Height: max(at.Height, 20)}} {
		for index := 0; index < len(later) && later[index].Height <= anchor.Height; index++ {
			anchor.Amount = ApplyEntry(anchor.Amount, account, &later[index])
		}
		if balance := testnet.Must(n.ComputeBalance(account, at, anchor)); balance != 0 {
			n.t.Fatalf("balance of %v at %v from %+v is %d, expected 0", account, at, anchor, balance)
		}
	}
}

func TestLostEntriesOfTheOwnMemberAreNeverOmitted(t *testing.T) {
	t.Parallel()
	n := newOrdinaryNode(t)
	runs := n.manifest.runs[familyMemberEntries]
	rewriteFile(t, n.disk, n.joinPath(formatTableName(runs[len(runs)/2].fileID)), func(data []byte) []byte { return data[:600] })
	n.reopenIndex()
	for range 2 {
		_, err := collectEntries(n.ScanSelected(types.SelectMember("acme"), Position{}, chainLength))
		requireError(t, err, ErrUnavailable)
		_, err = n.ComputeBalance(testAccounts[0], Position{}, Balance{Height: chainLength})
		requireError(t, err, ErrUnavailable)
	}
}

func (unreachableNetwork) AssessWithdrawal(interval.Range) (bool, uint64) { return true, 0 }
