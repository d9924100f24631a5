package keeper

import (
	"errors"
	"math"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/relay"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

const (
	testHeight = 100
	// attestedHeight is that of a request for the block at testHeight.
	attestedHeight = 35
)

// fixedIDs has the same answer for each ID.
type fixedIDs struct {
	ledger.IDHistory
	usedHeight, coveredHeight uint64
	// member is the only one that is covered, unless it is "".
	member string
	err    error
}

func (x fixedIDs) FindKeptIDs(member string, ids []types.IDDigest) ([]uint64, uint64, error) {
	if x.member != "" && member != x.member {
		x.coveredHeight = 0
	}
	return slices.Repeat([]uint64{x.usedHeight}, len(ids)), x.coveredHeight, x.err
}

// newTestChain has the archive nodes 0 to 4, and validator 5.
func newTestChain(version uint32) *testchain.Chain {
	chain := testchain.New(testnet.New(testnet.Config{
		Stakes: []uint64{9, 9, 9, 9, 9, 8}, Edit: func(genesis *types.Genesis) { genesis.Version = version },
	}))
	for range testHeight {
		chain.AppendBlock()
	}
	return chain
}

func newTestKeeper(chain *testchain.Chain, self types.NodeID, ids fixedIDs) *Keeper {
	return startTestKeeper(chain, looptest.NewNetwork(1, chain.Genesis, chain.Scheme).AddNode(self), ids)
}

func startTestKeeper(chain *testchain.Chain, node *looptest.Node, ids fixedIDs) *Keeper {
	self := node.Peer.Node
	node.Context.IDs = ids
	table := peers.NewTable(node.Context, node.Peer.Instance)
	relay.AttachRouter(node.Context, table, relay.Keys{Own: chain.TransportKeys[self], FindPublicKey: chain.FindTransportKey})
	table.SetSelf(self)
	return New(node.Context, Dependencies{
		Chain: testchain.Tip{Chain: chain}, Peers: table, TransportKey: chain.TransportKeys[self],
		Resolver: resolver.New(node.Context, resolver.NewPeers(table), func() bool { return false }),
	})
}

// describeAnswer returns "signed", "used" or "refused".
func describeAnswer(k *Keeper, sent *request) string {
	attest := k.prepareAttestation(sent)
	if attest == nil {
		return "refused"
	}
	switch answer := attest(); {
	case answer == nil:
		return "refused"
	case ed25519.Verify(k.TransportKey.PublicKey(), sent.buildSignedMessage(k.ctx.GenesisHash), answer.signature):
		return "signed"
	case len(answer.usedIndexes) == len(sent.ids):
		return "used"
	}
	return "invalid"
}

func TestKeeperSignsOnlyWhatItsIndexShows(t *testing.T) {
	const own, all, unused = ledger.ScopeOwnMember, ledger.ScopeAllMembers, math.MaxUint64
	chain, ownMember := newTestChain(5), testnet.FormatMemberName(0)
	for name, test := range map[string]struct {
		self     types.NodeID
		scope    ledger.Scope
		ids      fixedIDs
		expected string
	}{
		"new ID":                       {0, all, fixedIDs{usedHeight: unused, coveredHeight: attestedHeight}, "signed"},
		"ID that execution remembers":  {0, all, fixedIDs{usedHeight: attestedHeight + 1, coveredHeight: testHeight}, "signed"},
		"ID that execution may forget": {0, all, fixedIDs{usedHeight: attestedHeight, coveredHeight: testHeight}, "used"},
		"ID of a predecessor":          {0, own, fixedIDs{usedHeight: 0, coveredHeight: testHeight}, "used"},
		"gap":                          {0, own, fixedIDs{usedHeight: unused, coveredHeight: attestedHeight - 1}, "refused"},
		"read error":                   {0, own, fixedIDs{usedHeight: unused, coveredHeight: testHeight, err: errors.New("EIO")}, "refused"},
		"own member's IDs":             {0, own, fixedIDs{usedHeight: unused, coveredHeight: testHeight, member: ownMember}, "signed"},
		"only the own member's IDs":    {0, all, fixedIDs{usedHeight: unused, coveredHeight: testHeight, member: ownMember}, "refused"},
		"ordinary node for its member": {5, own, fixedIDs{usedHeight: unused, coveredHeight: testHeight}, "signed"},
		"ordinary node for all":        {5, all, fixedIDs{usedHeight: unused, coveredHeight: testHeight}, "refused"},
		"unknown scope":                {0, all + 1, fixedIDs{usedHeight: unused, coveredHeight: testHeight}, "refused"},
	} {
		sent := &request{
			height:    testHeight,
			blockHash: chain.Tip.Header.Hash(),
			scope:     test.scope,
			ids:       []types.IDDigest{{1}, {2}},
		}
		if actual := describeAnswer(newTestKeeper(chain, test.self, test.ids), sent); actual != test.expected {
			t.Errorf("%s: the answer is %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestKeeperSignsOnlyForItsOwnRecentBlocks(t *testing.T) {
	chain, complete := newTestChain(5), fixedIDs{usedHeight: math.MaxUint64, coveredHeight: testHeight}
	getHash := func(height uint64) types.Hash { return chain.Blocks[height-1].Hash }
	for name, test := range map[string]struct {
		height   uint64
		hash     types.Hash
		expected string
	}{
		"parent":         {testHeight - 1, getHash(testHeight - 1), "signed"},
		"oldest block":   {testHeight - 64, getHash(testHeight - 64), "signed"},
		"expired block":  {testHeight - 65, getHash(testHeight - 65), "refused"},
		"another branch": {testHeight - 1, types.Hash{1}, "refused"},
		"future block":   {testHeight + 1, types.Hash{}, "refused"},
		// The keeper would search too little of history.
		"lower height": {testHeight - 60, getHash(testHeight), "refused"},
	} {
		sent := &request{height: test.height, blockHash: test.hash, ids: []types.IDDigest{{1}}}
		if actual := describeAnswer(newTestKeeper(chain, 0, complete), sent); actual != test.expected {
			t.Errorf("%s: the answer is %q, expected %q", name, actual, test.expected)
		}
	}
	old := newTestChain(4)
	sent := &request{height: testHeight, blockHash: old.Tip.Header.Hash(), ids: []types.IDDigest{{1}}}
	if actual := describeAnswer(newTestKeeper(old, 0, complete), sent); actual != "refused" {
		t.Errorf("the answer in version 4 is %q, expected a refusal", actual)
	}
}
