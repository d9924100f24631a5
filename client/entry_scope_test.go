package client

import "testing"

// A statement's running balance refuses these copies too, on another goroutine, so only this test isolates the check of the order.
func TestPositionOrderRefusesARepeatOfADeferredDebit(t *testing.T) {
	type step struct {
		index                 uint32
		isGrouped, isDeferred bool
	}
	credit, debit := step{index: 3, isGrouped: true}, step{index: 2, isGrouped: true, isDeferred: true}
	for name, accepted := range map[string][]step{
		"after itself":            {credit, debit},
		"after an ungrouped copy": {{index: debit.index}, credit},
	} {
		var order positionOrder
		advance := func(s step) bool {
			return order.advance(itemPosition{height: 1, index: s.index}, s.isGrouped, s.isDeferred)
		}
		for _, s := range accepted {
			if !advance(s) {
				t.Fatalf("%s: step %+v was refused", name, s)
			}
		}
		if advance(debit) {
			t.Errorf("%s: the debit was accepted again", name)
		}
	}
}
