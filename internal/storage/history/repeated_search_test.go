package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/types"
)

func (n *keeperNode) searchIDs(member string, ids []types.IDDigest) {
	n.t.Helper()
	_, _, err := n.FindMemberOutcomes(n.t.Context(), member, ids)
	requireNoError(n.t, err)
}

func TestEarlierSearchesHideNoUseFromAKeeper(t *testing.T) {
	t.Parallel()
	n := newKeeperNode(t, vfs.NewMem(), 100)
	for _, height := range []uint64{50, 100} {
		n.advanceTo(height)
		n.checkKeptIDs("")
		// These include later blocks' IDs, and other members' under the name of the node's own.
		for _, member := range []string{"", n.member} {
			for _, finalized := range n.store.chain {
				for item := range finalized.Block.Items() {
					n.searchIDs(member, []types.IDDigest{item.Digest()})
				}
			}
		}
		n.checkKeptIDs("")
		n.checkKeptIDs(n.member)
	}
}
