package report

import (
	"path/filepath"
	"time"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/lab/record"
)

// Finality describes the slots that ended while the load lasted.
type Finality struct {
	SlotCount uint64 `json:"slot_count"`
	// MissedSlotCount slots have no finalized block.
	MissedSlotCount           uint64 `json:"missed_slot_count"`
	MaxConsecutiveMissedSlots uint64 `json:"max_consecutive_missed_slots"`
	PenaltyCount              int    `json:"penalty_count"`
}

// readFinality returns nil for a history without a closing state.
func readFinality(directory string, manifest *record.Manifest) (*Finality, error) {
	genesis, err := home.ReadGenesis(filepath.Join(directory, record.GenesisFile))
	if err != nil || manifest.Closing == nil {
		return nil, err
	}
	hasBlock := map[uint64]bool{}
	for block, err := range record.Blocks.Read(directory) {
		if err != nil {
			return nil, err
		}
		hasBlock[block.Header.Slot] = true
	}
	finality := &Finality{PenaltyCount: len(manifest.Closing.Penalties.Penalties) - len(manifest.Opening.Penalties.Penalties)}
	findSlot := func(instant record.Time) uint64 { return genesis.LastEndedSlot(time.UnixMicro(int64(instant))) }
	var consecutiveCount uint64
	for slot := findSlot(manifest.Start) + 1; slot <= findSlot(manifest.End); slot++ {
		finality.SlotCount++
		if hasBlock[slot] {
			consecutiveCount = 0
			continue
		}
		finality.MissedSlotCount++
		consecutiveCount++
		finality.MaxConsecutiveMissedSlots = max(finality.MaxConsecutiveMissedSlots, consecutiveCount)
	}
	return finality, nil
}
