package ledger

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// spendingHours is the number of clock hours that 24 hours can overlap. Counting all
// of them keeps any 24 hours within the limit; a calendar day would allow twice that.
const spendingHours = 25

// spending is what a key with a daily limit has paid in recent hours of block time.
type spending struct {
	// lastHour counts hours since the Unix epoch. amounts[i] belongs to lastHour-i.
	lastHour uint64
	amounts  [spendingHours]uint64
}

// advanceTo returns s at hour. s may be nil.
func (s *spending) advanceTo(hour uint64) spending {
	advanced := spending{lastHour: hour}
	if s != nil {
		copy(advanced.amounts[min(hour-s.lastHour, spendingHours):], s.amounts[:])
	}
	return advanced
}

// subtractFrom returns what s leaves of limit.
func (s *spending) subtractFrom(limit uint64) uint64 {
	for _, amount := range &s.amounts {
		limit -= min(amount, limit)
	}
	return limit
}

func countHours(blockTime time.Time) uint64 {
	return uint64(blockTime.Unix()) / uint64(time.Hour/time.Second)
}

// ComputeDailyRemainder returns what is left of limit.MaxPerDay at blockTime, which
// must not precede the registry's block.
func (r *Registry) ComputeDailyRemainder(limit *types.KeyLimit, blockTime time.Time) uint64 {
	return new(r.spending.keys[limit.Key].advanceTo(countHours(blockTime))).subtractFrom(limit.MaxPerDay)
}

// spendingTable has the spending of each key that has paid under a daily limit.
type spendingTable struct {
	// The values of keys are immutable, so that registries can share them.
	keys map[types.PublicKey]*spending
	// height is that of the registry that may edit keys.
	height uint64
}

// editSpending unshares the table from the parent's, at most once per block.
func (r *Registry) editSpending() map[types.PublicKey]*spending {
	if r.spending.height != r.Height {
		keys := make(map[types.PublicKey]*spending, len(r.spending.keys))
		maps.Copy(keys, r.spending.keys)
		r.spending = spendingTable{keys: keys, height: r.Height}
	}
	return r.spending.keys
}

// listRemovedKeys divides the former payment keys of member, after a change to paymentKeys, into
// those whose spending still counts at blockTime, and those whose spending can be discarded.
func (r *Registry) listRemovedKeys(
	member *Member, paymentKeys []types.PublicKey, blockTime time.Time,
) (retained, discarded []types.PublicKey) {
	for _, key := range slices.Concat(member.removedKeys, member.PaymentKeys) {
		switch record := r.spending.keys[key]; {
		case record == nil || slices.Contains(paymentKeys, key):
		case r.Rules().MaxRemovedKeys > 0 && record.advanceTo(countHours(blockTime)).amounts != [spendingHours]uint64{}:
			retained = append(retained, key)
		default:
			discarded = append(discarded, key)
		}
	}
	return retained, discarded
}

// getMaxSpendingKeys bounds one member's present and removed payment keys together.
func getMaxSpendingKeys(rules *types.Rules) int { return rules.MaxRemovedKeys + types.MaxPaymentKeys }

func (t *spendingTable) code(c *codec.Coder, rules *types.Rules) {
	keys := slices.SortedFunc(maps.Keys(t.keys), func(left, right types.PublicKey) int { return bytes.Compare(left[:], right[:]) })
	if c.IsDecoding() {
		t.keys = map[types.PublicKey]*spending{}
	}
	codec.SliceFunc(c, &keys, types.MaxMembers*getMaxSpendingKeys(rules), func(key *types.PublicKey) {
		if c.Fixed(key[:]); c.IsDecoding() {
			t.keys[*key] = new(spending)
		}
		record := t.keys[*key]
		c.Uint64(&record.lastHour)
		for index := range record.amounts {
			c.Uint64(&record.amounts[index])
		}
	})
}

// allowance is what one key of a restricted member may still pay in a block.
type allowance struct {
	isSuspended bool
	limit       types.KeyLimit
	// spending is nil unless limit has a MaxPerDay. Then remaining is what is left of it.
	spending  *spending
	remaining uint64
}

// findAllowance returns nil if nothing restricts key. The result is valid until the next call.
func (e *Execution) findAllowance(member *Member, key *types.PublicKey) *allowance {
	limit, a := findKeyLimit(member.KeyLimits, key), &e.allowance
	if *a = (allowance{isSuspended: member.IsSuspended, remaining: math.MaxUint64}); a.isSuspended {
		return a
	}
	if limit == nil {
		return nil
	}
	if a.limit = *limit; limit.MaxPerDay != 0 {
		a.spending = e.editKeySpending(key)
		a.updateRemaining()
	}
	return a
}

// editKeySpending returns the block's own copy of the spending of key.
func (e *Execution) editKeySpending(key *types.PublicKey) *spending {
	keys := e.state.registry.editSpending()
	record := keys[*key]
	if record == nil || record == e.base.registry.spending.keys[*key] {
		record = new(record.advanceTo(countHours(e.blockTime)))
		keys[*key] = record
	}
	return record
}

// checkPayment reports whether a forbids the payment item. a may be nil.
func (a *allowance) checkPayment(item *preparedItem) (rejection types.Outcome, isRejected bool) {
	switch {
	case a == nil:
	case a.isSuspended:
		return types.OutcomeMemberSuspended, true
	case !a.limit.AllowsTransfer(item.fromNumber, item.amount) || item.amount > a.remaining:
		return types.OutcomeKeyLimitExceeded, true
	}
	return 0, false
}

// updateRemaining follows a change of the spending. a may be nil.
func (a *allowance) updateRemaining() {
	if a != nil && a.spending != nil {
		a.remaining = a.spending.subtractFrom(a.limit.MaxPerDay)
	}
}

func (e *Execution) executeRestrictedTransfer(item *preparedItem, a *allowance) types.Outcome {
	if rejection, isRejected := a.checkPayment(item); isRejected {
		return rejection
	}
	outcome := e.executeTransfer(item)
	if outcome == types.OutcomeSettled {
		a.addPayment(item.amount)
	}
	return outcome
}

// addPayment counts amount, or reverts that for a negated amount. a may be nil.
func (a *allowance) addPayment(amount uint64) {
	if a != nil && a.spending != nil {
		a.spending.amounts[0] += amount
		a.remaining -= amount
	}
}
