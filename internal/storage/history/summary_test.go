package history

import (
	"encoding/binary"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// Archive nodes of commit 6412435f count the settled items, and a majority must give the same bytes.
func TestSummaryReplyCountsSettledItems(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	c.advanceTo(chainLength)
	differentCount := 0
	for _, finalized := range c.nodes[0].store.chain[:pruned] {
		block, settledItemCount := finalized.Block, 0
		for item := range block.Items() {
			if item.Outcome == types.OutcomeSettled {
				settledItemCount++
			}
		}
		reply := testnet.Must(c.nodes[0].AnswerQuery(encodeQuery(&heightQuery{querySummary, block.Header.Height})))
		const precedingCountBytes = 5 * 4
		if actual := int(binary.BigEndian.Uint32(reply[len(codec.Encode(&block.Header))+precedingCountBytes:])); actual != settledItemCount {
			t.Errorf("the reply for block %d has the count %d, expected %d", block.Header.Height, actual, settledItemCount)
		}
		if checkSummary(t, c.nodes[ordinaryIndex].Index, block); countTransferEntries(block) != settledItemCount {
			differentCount++
		}
	}
	if differentCount == 0 {
		t.Error("no block has other numbers of settled items and payments")
	}
}
