package check

import (
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// secondaryUse says what became of one transfer with a secondary ID. The load gives no transfer such an ID as its own.
type secondaryUse struct {
	memberID
	// isDuplicate is set if a receipt or a node has called the transfer a duplicate payment.
	isPaid, isDuplicate bool
}

func (u *secondaryUse) Code(c *codec.Coder) {
	record.CodeText(c, &u.member)
	record.CodeText(c, &u.id)
	c.Bool(&u.isPaid)
	c.Bool(&u.isDuplicate)
}

// addSecondaryUses requires that all versions of an ID have the same secondary IDs.
func (k *idChecker) addSecondaryUses() {
	for _, state := range k.orderedIDs {
		use := secondaryUse{
			isPaid:      state.isApplied(),
			isDuplicate: state.proven != nil && state.code == codeDuplicatePayment,
		}
		for _, version := range state.versions {
			for _, answer := range version.answers {
				use.isDuplicate = use.isDuplicate || answer.outcome.Refusal == client.CodeDuplicatePayment
			}
		}
		for _, id := range state.versions[0].secondaryIDs {
			use.memberID = memberID{state.versions[0].From.Member, id}
			k.secondaryUses.addValue(k.findIDPartition(use.memberID), &use)
		}
	}
}

// checkSecondaryUses takes all uses of the secondary IDs of one partition. The load gives a duplicate only one.
func (k *shardChecker) checkSecondaryUses(_ uint64, uses []*secondaryUse) {
	isPaid := map[memberID]bool{}
	for _, use := range uses {
		if use.isPaid && (isPaid[use.memberID] || use.isDuplicate) {
			k.exactlyOnce.addViolation(
				"double payment: a duplicate with secondary ID %q of %s moved money",
				use.id,
				use.member,
			)
		}
		isPaid[use.memberID] = isPaid[use.memberID] || use.isPaid
	}
	for _, use := range uses {
		if !use.isDuplicate {
			continue
		}
		if k.exactlyOnce.addCount("duplicate_payment_count", 1); !isPaid[use.memberID] {
			k.exactlyOnce.addViolation(
				"secondary ID %q of %s made a transfer a duplicate, but moved no money",
				use.id,
				use.member,
			)
		}
	}
}

// hashSecondaryLeaf returns the leaf of a secondary ID of t, whose own outcome is transferCode.
func hashSecondaryLeaf(id string, t *record.Transfer, key types.PublicKey, transferCode byte) types.Hash {
	const itemType, codeUnused, codeUsed, codeOfReserved, codeOfQueued = 0x84, 24, 25, 39, 40
	code := byte(codeUnused)
	switch transferCode {
	case codeSettled:
		code = codeUsed
	case codeReserved:
		code = codeOfReserved
	case codeQueued:
		code = codeOfQueued
	}
	leaf := layout{itemType, code}.addBytes(key[:]...).addText8(t.From.Member).addText8(id).addTransfer(t)
	if t.Kind != 0 {
		leaf = leaf.addBytes(byte(t.Kind)).addTerms(t)
	}
	return leaf.computeHash()
}
