package ledger

import (
	"reflect"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// Revocations collects the authority that was taken away after a fork point, on any branch. Its
// zero value is empty. What it yields does not depend on the order of the branches.
type Revocations struct {
	keys map[memberKey]bool
	// tips are the registries after the last block of each branch.
	tips []*Registry
	// branchSuspensions are the members that a discarded block of the current branch has suspended.
	branchSuspensions []string
	// suspensions are those of them that are still suspended at the tip of that branch, for all branches.
	suspensions []string
}

// memberKey includes the member, because another branch can give the key to another one.
type memberKey struct {
	member string
	role   keyRole
	key    types.PublicKey
}

type keyRole uint8

const (
	paymentRole keyRole = iota
	transportRole
	decryptionRole
)

// AddBlock records the payment, decryption and transport keys that one block has revoked, and its suspensions. If the successor
// includes the block, its state has the payment keys and limits that resulted, and they remain.
func (r *Revocations) AddBlock(before, after *Registry, isExported bool) {
	if before.Revision == after.Revision {
		return
	}
	for index := range before.Members {
		if previous := &before.Members[index]; !isExported {
			r.AddPaymentKeys(previous.Name, ListRevokedPaymentKeys(previous, &after.Members[index]))
			if previous.DecryptionKey != after.Members[index].DecryptionKey {
				r.AddDecryptionKey(previous.Name, previous.DecryptionKey)
			}
			if !previous.IsSuspended && after.Members[index].IsSuspended {
				r.branchSuspensions = append(r.branchSuspensions, previous.Name)
			}
		}
	}
	for index := range before.Validators {
		// A new vote key always comes with a new transport key.
		previous, next := &before.Validators[index], &after.Validators[index]
		if next.TransportKey != previous.TransportKey || next.Status == StatusReplaced {
			r.AddTransportKey(previous.Member, previous.TransportKey)
		}
	}
}

// ListRevokedPaymentKeys returns the payment keys of previous that next lacks, or has with another limit.
func ListRevokedPaymentKeys(previous, next *Member) (keys []types.PublicKey) {
	for _, key := range previous.PaymentKeys {
		limit := findKeyLimit(next.KeyLimits, &key)
		hasNewLimit := limit != nil && !reflect.DeepEqual(limit, findKeyLimit(previous.KeyLimits, &key))
		if hasNewLimit || !slices.Contains(next.PaymentKeys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// AddPaymentKeys removes keys from the payment keys of member.
func (r *Revocations) AddPaymentKeys(member string, keys []types.PublicKey) {
	for _, key := range keys {
		r.addKey(memberKey{member, paymentRole, key})
	}
}

// AddTransportKey removes the node of member that has key, unless a branch has replaced key.
func (r *Revocations) AddTransportKey(member string, key types.PublicKey) {
	r.addKey(memberKey{member, transportRole, key})
}

// AddDecryptionKey removes key as the decryption key of member.
func (r *Revocations) AddDecryptionKey(member string, key types.PublicKey) {
	r.addKey(memberKey{member, decryptionRole, key})
}

// exportReaders adds to genesis the decryption key of member, unless that is revoked, and
// the holders of its exported owner key, if any branch has published them.
func (r *Revocations) exportReaders(genesis *types.Genesis, member *Member, exported *types.GenesisMember) {
	candidates := []*Member{member}
	for _, tip := range r.tips {
		candidates = append(candidates, tip.FindMember(member.Name))
	}
	for _, candidate := range candidates {
		if candidate != nil && candidate.OwnerKey == exported.OwnerKey {
			genesis.SetOwnerHolders(member.Name, candidate.OwnerHolders)
		}
	}
	signingKeys := slices.Concat(joinKeys(exported.OwnerKey, exported.PaymentKeys), genesis.OwnerHolders[member.Name])
	if !r.keys[memberKey{member.Name, decryptionRole, member.DecryptionKey}] && !types.SharesSecret(member.DecryptionKey, signingKeys) {
		genesis.SetDecryptionKey(member.Name, member.DecryptionKey)
	}
}

func (r *Revocations) addKey(key memberKey) {
	if r.keys == nil {
		r.keys = map[memberKey]bool{}
	}
	r.keys[key] = true
}

// AddTip records the registry after the last block of a branch. It must precede the AddBlock calls of the next branch.
func (r *Revocations) AddTip(tip *Registry) {
	for _, name := range r.branchSuspensions {
		if tip.FindMember(name).IsSuspended {
			r.suspensions = append(r.suspensions, name)
		}
	}
	r.tips, r.branchSuspensions = append(r.tips, tip), nil
}

// applyToMember removes the revoked keys of member, and keeps a suspension. ownerKey,
// unless zero, replaces the owner key.
func (r *Revocations) applyToMember(member *types.GenesisMember, ownerKey types.PublicKey) {
	member.IsSuspended = member.IsSuspended || slices.Contains(r.suspensions, member.Name)
	hasNewOwnerKey := ownerKey != types.PublicKey{} && ownerKey != member.OwnerKey
	if hasNewOwnerKey {
		member.OwnerKey = ownerKey
	}
	isRemoved := func(key types.PublicKey) bool {
		return r.keys[memberKey{member.Name, paymentRole, key}] || (hasNewOwnerKey && key == ownerKey)
	}
	member.PaymentKeys = slices.DeleteFunc(slices.Clone(member.PaymentKeys), isRemoved)
	member.KeyLimits = slices.DeleteFunc(slices.Clone(member.KeyLimits), func(limit types.KeyLimit) bool {
		return isRemoved(limit.Key)
	})
}

// findTipHolder returns the validator of tip that has the deposit which v holds in registry, or nil. The
// branch of tip may know only a key that v has replaced.
func findTipHolder(tip, registry *Registry, v *Validator) *Validator {
	for _, index := range slices.Backward(registry.FindMember(v.Member).validators) {
		if index > v.Index || registry.FindDepositHolder(index).Index != v.Index {
			continue
		}
		if tipIndex := slices.Index(tip.Keys, registry.Keys[index]); tipIndex >= 0 && tip.Validators[tipIndex].Member == v.Member {
			return tip.FindDepositHolder(types.NodeID(tipIndex))
		}
	}
	return nil
}

// FindLiableValidators returns the validators of registry whose deposits answer for voteKeys, which
// can include replacements that only a branch has registered.
func (r *Revocations) FindLiableValidators(registry *Registry, voteKeys map[bls.PublicKey]bool) (liable types.Bitmap) {
	for index := range registry.Validators {
		v := &registry.Validators[index]
		if !registry.HasDeposit(v.Index) {
			continue
		}
		if voteKeys[v.Key] {
			liable.Add(v.Index)
		}
		for _, tip := range r.tips {
			holder := findTipHolder(tip, registry, v)
			if holder != nil && slices.ContainsFunc(tip.FindMember(v.Member).validators, func(key types.NodeID) bool {
				return voteKeys[tip.Keys[key]] && !slices.Contains(registry.Keys, tip.Keys[key]) && tip.FindDepositHolder(key) == holder
			}) {
				liable.Add(v.Index)
			}
		}
	}
	return liable
}

// resolveValidator returns the validator whose keys v has on the successor, and whether a branch has
// slashed its deposit. It returns nil if v has left on a branch and is not in kept, or if the branches differ on its new keys.
func (r *Revocations) resolveValidator(registry *Registry, v *Validator, kept types.Bitmap) (keyHolder *Validator, isSlashed bool) {
	isRevoked := func(key types.PublicKey) bool { return r.keys[memberKey{v.Member, transportRole, key}] }
	isExcluded := false
	if !isRevoked(v.TransportKey) {
		keyHolder = v
	}
	for _, tip := range r.tips {
		switch holder := findTipHolder(tip, registry, v); {
		case holder == nil:
		case holder.Status == StatusSlashed, holder.Status != StatusActive && holder.Status != StatusPending && !kept.Has(v.Index):
			isExcluded, isSlashed = true, isSlashed || holder.Status == StatusSlashed
		case isRevoked(holder.TransportKey):
		case keyHolder == nil:
			keyHolder = holder
		case keyHolder.Key != holder.Key || keyHolder.TransportKey != holder.TransportKey:
			isExcluded = true
		case keyHolder != v && slices.Compare(holder.Addresses, keyHolder.Addresses) < 0:
			keyHolder = holder // The choice must not depend on the order of the tips.
		}
	}
	if isExcluded {
		return nil, isSlashed
	}
	return keyHolder, false
}

// isObserverRemoved reports whether a branch has removed observer, or its key is revoked.
func (r *Revocations) isObserverRemoved(observer Observer) bool {
	return r.keys[memberKey{observer.Member, transportRole, observer.TransportKey}] || slices.ContainsFunc(r.tips, func(tip *Registry) bool {
		return slices.ContainsFunc(tip.Observers, func(latest Observer) bool {
			return latest.IsRemoved && latest.Member == observer.Member && latest.TransportKey == observer.TransportKey
		})
	})
}
