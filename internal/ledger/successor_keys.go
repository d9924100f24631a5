package ledger

import (
	"fmt"
	"reflect"
	"slices"

	"marlowe.example/marrow/types"
)

// Revocations collects the authority that was taken away in the finalized blocks which a
// successor network discards, on any branch. Its zero value is empty. What it yields does
// not depend on the order of the branches.
type Revocations struct {
	keys map[memberKey]bool
	// tips are the registries after the last block of each branch.
	tips []*Registry
}

// memberKey includes the member, because another branch can give the key to another one.
type memberKey struct {
	member string
	role   keyRole
	key    types.PublicKey
}

type keyRole uint8

const (
	ownerRole keyRole = iota
	paymentRole
	transportRole
)

// AddBlock records the keys that one block has revoked. A changed limit revokes its payment key.
func (r *Revocations) AddBlock(before, after *Registry) {
	if before.Revision == after.Revision {
		return
	}
	if r.keys == nil {
		r.keys = map[memberKey]bool{}
	}
	for index := range before.Members {
		previous, next := &before.Members[index], &after.Members[index]
		if next.OwnerKey != previous.OwnerKey {
			r.keys[memberKey{previous.Name, ownerRole, previous.OwnerKey}] = true
		}
		for _, key := range previous.PaymentKeys {
			limit := findKeyLimit(next.KeyLimits, &key)
			hasNewLimit := limit != nil && !reflect.DeepEqual(limit, findKeyLimit(previous.KeyLimits, &key))
			if hasNewLimit || !slices.Contains(next.PaymentKeys, key) {
				r.keys[memberKey{previous.Name, paymentRole, key}] = true
			}
		}
	}
	for index := range before.Validators {
		// A new vote key always comes with a new transport key.
		previous, next := &before.Validators[index], &after.Validators[index]
		if next.TransportKey != previous.TransportKey || next.Status == StatusReplaced {
			r.keys[memberKey{previous.Member, transportRole, previous.TransportKey}] = true
		}
	}
}

// HasKey reports whether a block has revoked key as an owner or payment key of member.
func (r *Revocations) HasKey(member string, key types.PublicKey) bool {
	return r.keys[memberKey{member, ownerRole, key}] || r.keys[memberKey{member, paymentRole, key}]
}

// AddTip records the registry after the last block of a branch.
func (r *Revocations) AddTip(tip *Registry) { r.tips = append(r.tips, tip) }

// applyToMember removes the revoked keys of member, and keeps a suspension. agreedOwnerKey,
// unless zero, replaces a revoked owner key.
func (r *Revocations) applyToMember(member *types.GenesisMember, agreedOwnerKey types.PublicKey) error {
	var newOwnerKeys []types.PublicKey
	for _, tip := range r.tips {
		if latest := tip.FindMember(member.Name); latest != nil {
			member.IsSuspended = member.IsSuspended || latest.IsSuspended
			if key := latest.OwnerKey; !r.keys[memberKey{member.Name, ownerRole, key}] && !slices.Contains(newOwnerKeys, key) {
				newOwnerKeys = append(newOwnerKeys, key)
			}
		}
	}
	isRevoked := r.keys[memberKey{member.Name, ownerRole, member.OwnerKey}]
	switch hasAgreedKey := agreedOwnerKey != (types.PublicKey{}); {
	case isRevoked && hasAgreedKey:
		member.OwnerKey = agreedOwnerKey
	case isRevoked && len(newOwnerKeys) == 1:
		member.OwnerKey = newOwnerKeys[0]
	case isRevoked:
		return fmt.Errorf("the branches have replaced the owner key of %s by %v: pass the agreed key as --owner-key %s=KEY",
			member.Name, newOwnerKeys, member.Name)
	case hasAgreedKey:
		return fmt.Errorf("--owner-key names %s, whose owner key no branch has replaced", member.Name)
	}
	isRemoved := func(key types.PublicKey) bool {
		return r.keys[memberKey{member.Name, paymentRole, key}] || (isRevoked && key == member.OwnerKey)
	}
	member.PaymentKeys = slices.DeleteFunc(slices.Clone(member.PaymentKeys), isRemoved)
	member.KeyLimits = slices.DeleteFunc(slices.Clone(member.KeyLimits), func(limit types.KeyLimit) bool {
		return isRemoved(limit.Key)
	})
	return nil
}

// resolveValidator returns the validator whose keys v has on the successor, and whether a branch has
// slashed its deposit. It returns nil if v has left on a branch, or if the branches differ on its new keys.
func (r *Revocations) resolveValidator(v *Validator) (keyHolder *Validator, isSlashed bool) {
	isRevoked := func(key types.PublicKey) bool { return r.keys[memberKey{v.Member, transportRole, key}] }
	isExcluded := false
	if !isRevoked(v.TransportKey) {
		keyHolder = v
	}
	for _, tip := range r.tips {
		index := slices.Index(tip.Keys, v.Key)
		if index < 0 || tip.Validators[index].Member != v.Member {
			continue
		}
		switch holder := tip.FindDepositHolder(types.NodeID(index)); {
		case holder.Status != StatusActive && holder.Status != StatusPending:
			isExcluded, isSlashed = true, isSlashed || holder.Status == StatusSlashed
		case keyHolder == v || isRevoked(holder.TransportKey):
		case keyHolder == nil:
			keyHolder = holder
		case keyHolder.Key != holder.Key || keyHolder.TransportKey != holder.TransportKey:
			isExcluded = true
		case slices.Compare(holder.Addresses, keyHolder.Addresses) < 0:
			keyHolder = holder // The choice must not depend on the order of the tips.
		}
	}
	if isExcluded {
		return nil, isSlashed
	}
	return keyHolder, false
}

// isObserverRemoved reports whether a branch has removed observer.
func (r *Revocations) isObserverRemoved(observer Observer) bool {
	return slices.ContainsFunc(r.tips, func(tip *Registry) bool {
		return slices.ContainsFunc(tip.Observers, func(latest Observer) bool {
			return latest.IsRemoved && latest.Member == observer.Member && latest.TransportKey == observer.TransportKey
		})
	})
}
