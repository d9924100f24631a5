package ledger

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// formerOwnerKeys ends the types.Approvals of a member's replaced owner keys. Approvals do not
// say when they were signed, so only their deadlines tell them from those after a key's return.
type formerOwnerKeys struct {
	// keys ascend by deadline.
	keys []formerOwnerKey
	// droppedDeadlineMilliseconds is that of the last key beyond Rules.MaxFormerOwnerKeys. It applies to every key.
	// Only hundreds of proposals for one member in a week can set it.
	droppedDeadlineMilliseconds uint64
}

type formerOwnerKey struct {
	key types.PublicKey
	// deadlineMilliseconds bounds the deadline of all approvals that were usable when key was replaced.
	deadlineMilliseconds uint64
}

func codeFormerOwnerKeys(c *codec.Coder, members []Member, rules *types.Rules) {
	for index := range members {
		f := &members[index].formerOwnerKeys
		codec.SliceFunc(c, &f.keys, rules.MaxFormerOwnerKeys, func(former *formerOwnerKey) {
			c.Fixed(former.key[:])
			c.Uint64(&former.deadlineMilliseconds)
		})
		if len(f.keys) > 0 {
			c.Uint64(&f.droppedDeadlineMilliseconds)
		}
	}
}

// getMaxEndedDeadline returns the last deadline of approvals that a replacement of key has ended.
func (f *formerOwnerKeys) getMaxEndedDeadline(key types.PublicKey) time.Time {
	deadline := f.droppedDeadlineMilliseconds
	for _, former := range f.keys {
		if former.key == key {
			deadline = former.deadlineMilliseconds
		}
	}
	return time.UnixMilli(int64(deadline)).UTC()
}

// wasReplaced reports whether approvals of key from before its replacement can be unexpired at blockTime.
func (f *formerOwnerKeys) wasReplaced(key types.PublicKey, blockTime time.Time) bool {
	return slices.ContainsFunc(f.keys, func(former formerOwnerKey) bool { return former.key == key && !former.isExpired(blockTime) })
}

func (k *formerOwnerKey) isExpired(blockTime time.Time) bool {
	return int64(k.deadlineMilliseconds) < blockTime.UnixMilli()
}

// canChangeOwnerKey applies Rules.OwnerKeyChangeBurst and Rules.OwnerKeyChangeInterval to member.
func (e *Execution) canChangeOwnerKey(member *Member) bool {
	keys, burst := member.formerOwnerKeys.keys, e.rules.OwnerKeyChangeBurst
	if burst == 0 || len(keys) < burst || keys[len(keys)-burst].isExpired(e.blockTime) {
		return true
	}
	lastDeadline := time.UnixMilli(int64(keys[len(keys)-1].deadlineMilliseconds))
	return e.getMaxApprovalDeadline().Sub(lastDeadline) >= e.rules.OwnerKeyChangeInterval
}

// endApprovals records that the block replaces the owner key of member, which must be editable.
func (e *Execution) endApprovals(member *Member) {
	if e.rules.MaxFormerOwnerKeys == 0 {
		return
	}
	f := &member.formerOwnerKeys
	f.keys = slices.DeleteFunc(slices.Clone(f.keys), func(former formerOwnerKey) bool {
		return former.key == member.OwnerKey || former.isExpired(e.blockTime)
	})
	if len(f.keys) == e.rules.MaxFormerOwnerKeys {
		f.keys, f.droppedDeadlineMilliseconds = f.keys[1:], f.keys[0].deadlineMilliseconds
	}
	f.keys = append(f.keys, formerOwnerKey{member.OwnerKey, uint64(e.getMaxApprovalDeadline().UnixMilli())})
}
