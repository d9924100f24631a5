package batchpool

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/types"
)

func TestBudgetFollowsTheLagAndTheRecentBlocks(t *testing.T) {
	const floorBytes = 100
	for name, test := range map[string]struct {
		blockBytes                    []int
		unorderedBytes, expectedBytes int
		lag                           peers.Lag
		hasSlack                      bool
	}{
		"idle":                   {blockBytes: []int{0}, expectedBytes: 300},
		"growing_with_a_backlog": {blockBytes: []int{100, 300, 900}, unorderedBytes: 900, expectedBytes: 2700},
		"one_small_block":        {blockBytes: []int{800, 800, 0}, expectedBytes: 2400},
		"budget_was_reached":     {blockBytes: []int{800, 800, 800}, unorderedBytes: 400, expectedBytes: 900},
		"reached_with_slack":     {blockBytes: []int{800, 800, 800}, unorderedBytes: 400, hasSlack: true, expectedBytes: 1200},
		"no_answers":             {blockBytes: []int{800, 800, 800}, lag: peers.LagUnknown, expectedBytes: 800},
		"after_an_outage":        {blockBytes: []int{800, 800, 800}, lag: peers.LagManyBlocks, expectedBytes: 900},
		"one_block_behind":       {blockBytes: []int{200, 800, 2400}, lag: peers.LagOneBlock, expectedBytes: 720},
		"several_blocks_behind":  {blockBytes: []int{800, 800, 800}, lag: peers.LagSeveralBlocks, expectedBytes: 500},
		"floor":                  {blockBytes: []int{100, 100, 100}, lag: peers.LagSeveralBlocks, expectedBytes: floorBytes},
	} {
		var h history
		for height, sizeBytes := range test.blockBytes {
			h.recordBlock(uint64(height), sizeBytes)
			h.recordBacklog(uint64(height), test.unorderedBytes, floorBytes)
		}
		if actual := h.computeBudgetBytes(uint64(len(test.blockBytes)-1), test.lag, test.hasSlack, floorBytes); actual != test.expectedBytes {
			t.Errorf("%s: the budget is %d bytes, expected %d", name, actual, test.expectedBytes)
		}
	}
}

func TestLargeBatchesDoNotTakeTheBudgetOfOtherSenders(t *testing.T) {
	const batchCount = 8
	p := newTestPool()
	flooder, other := p.ListDisseminatorsAt(0)[0], p.ListDisseminatorsAt(0)[1]
	for index := range byte(batchCount) {
		for sender, sizeBytes := range map[types.NodeID]int{flooder: types.MaxBatchBytes, other: types.MaxBatchBytes / 16} {
			batch := newTestBatch(sender)
			batch.Key[1], batch.Bytes = index, slices.Repeat([]byte{index}, sizeBytes)
			batch.MarkVerified()
			p.AdmitBatch(batch, false)
		}
	}
	ordered := p.OrderVerified(types.MaxBatchesPerBlock, func(*PooledBatch) bool { return true })
	if position := slices.IndexFunc(ordered, func(batch *PooledBatch) bool { return batch.Sender == flooder }); position != batchCount {
		t.Errorf("the first large batch is at position %d, expected %d", position, batchCount)
	}
	if budgetBytes := p.tuning.FloorBytesPerSlot; !p.FitsBudget(budgetBytes, budgetBytes, smallContentBytes) || p.FitsBudget(budgetBytes, budgetBytes, budgetBytes/2) {
		t.Error("a block at its budget must take a batch only from a sender below its share")
	}
}

func TestDisseminatorsLeaveLessThanABlockWaitingOnceTheBudgetIsReached(t *testing.T) {
	p := newTestPool()
	self, other, floorBytes := p.ListDisseminatorsAt(0)[0], p.ListDisseminatorsAt(0)[1], p.tuning.FloorBytesPerSlot
	p.unorderedBytes[other] = floorBytes / 4
	if windowBytes := p.GetWindowBytes(self); windowBytes != WindowBytes {
		t.Errorf("the window has %d bytes below the budget, expected %d", windowBytes, WindowBytes)
	}
	p.queue.finalizedBytes.Store(int64(floorBytes))
	if windowBytes := p.GetWindowBytes(self); windowBytes != floorBytes/2 {
		t.Errorf("the window has %d bytes at the budget, expected %d", windowBytes, floorBytes/2)
	}
	p.unorderedBytes[other] = floorBytes
	if windowBytes, expected := p.GetWindowBytes(self), floorBytes*3/4/schedule.MaxDisseminators; windowBytes != expected {
		t.Errorf("the window has %d bytes beside another sender's backlog, expected %d", windowBytes, expected)
	}
}

func TestBatchesThatArriveAfterTheSlotAreNoBacklog(t *testing.T) {
	for arrivalDelay, expected := range map[time.Duration]bool{-time.Millisecond: true, time.Millisecond: false} {
		p := newTestPool()
		batch := newTestBatch(p.ListDisseminatorsAt(0)[0])
		batch.Bytes = make([]byte, p.tuning.FloorBytesPerSlot/2)
		p.addBatch(batch).arrivedAt = p.ctx.Elapsed() + p.ctx.Genesis.SlotEnd(p.tip.Slot).Sub(p.ctx.Now()) + arrivalDelay
		p.history.recordBlock(0, p.tuning.FloorBytesPerSlot)
		if p.recordFinalizedBacklog(); p.IsAtBudget() != expected {
			t.Errorf("IsAtBudget is %t for a batch that arrives %v after the slot, expected %t", !expected, arrivalDelay, expected)
		}
	}
}
