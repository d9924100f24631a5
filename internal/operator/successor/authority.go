package successor

import (
	"fmt"
	"maps"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// memberKey includes the member, because another branch can give the key to another one.
type memberKey struct {
	member string
	key    types.PublicKey
}

// keyGrant is a settled operation that gives authority to keys, or changes their limits.
type keyGrant struct {
	*types.Operation
	signer       memberKey
	height, slot uint64
	// content is the same for this operation on every branch.
	content [2]string
}

// keyHistory is what one branch has done to the members' keys after the fork point.
type keyHistory struct {
	// revocationSlots has the slot in which an owner or payment key was first revoked.
	revocationSlots map[memberKey]uint64
	// ownerKeys has each member's successive owner keys, from that of the fork point or of its admission.
	ownerKeys map[string][]types.PublicKey
	// enactedKeys are those of them that a proposal has installed.
	enactedKeys []memberKey
	grants      []keyGrant
	// unauthorizedSlots has the slot from which a key depends on a grant that another branch contradicts.
	unauthorizedSlots map[memberKey]uint64
	suspensions       suspensionSlots
}

func newKeyHistory() keyHistory {
	return keyHistory{revocationSlots: map[memberKey]uint64{}, ownerKeys: map[string][]types.PublicKey{}, suspensions: suspensionSlots{}}
}

func (h *keyHistory) addBlock(block *types.Block, before, after *ledger.Registry) {
	if len(h.ownerKeys) == 0 {
		h.appendOwnerKeys(before)
	}
	if before.Revision == after.Revision {
		return
	}
	h.appendOwnerKeys(after)
	for index := range before.Members {
		previous, next := &before.Members[index], &after.Members[index]
		h.suspensions.recordChange(previous, next, block.Header.Slot)
		revokedKeys := ledger.ListRevokedPaymentKeys(previous, next)
		if next.OwnerKey != previous.OwnerKey {
			revokedKeys = append(revokedKeys, previous.OwnerKey)
		}
		for _, key := range revokedKeys {
			recordFirstSlot(h.revocationSlots, memberKey{previous.Name, key}, block.Header.Slot)
		}
	}
	for index := range after.Proposals {
		proposal := &after.Proposals[index]
		if proposal.Kind == types.ProposalReplaceOwnerKey && proposal.Status == ledger.ProposalEnacted && proposal.EndHeight == after.Height {
			h.enactedKeys = append(h.enactedKeys, memberKey{proposal.Member, proposal.OwnerKey})
		}
	}
	for item := range block.Items() {
		if item.Kind == types.ItemOperation && item.Outcome == types.OutcomeSettled {
			member := string(item.Member)
			h.grants = append(h.grants, keyGrant{
				Operation: item.Operation(), signer: memberKey{member, *item.Key}, height: block.Header.Height, slot: block.Header.Slot,
				content: [2]string{member, string(item.Bytes)},
			})
		}
	}
}

func (h *keyHistory) appendOwnerKeys(registry *ledger.Registry) {
	for index := range registry.Members {
		member := &registry.Members[index]
		if keys := h.ownerKeys[member.Name]; len(keys) == 0 || keys[len(keys)-1] != member.OwnerKey {
			h.ownerKeys[member.Name] = append(keys, member.OwnerKey)
		}
	}
}

func recordFirstSlot(slots map[memberKey]uint64, key memberKey, slot uint64) {
	if _, exists := slots[key]; !exists {
		slots[key] = slot
	}
}

// listMemberKeys returns the owner and payment keys of the signer's member that the operation names.
func (g *keyGrant) listMemberKeys() (keys []types.PublicKey) {
	if g.Kind != types.OperationSetKeys && g.Kind != types.OperationChangeKeys {
		return nil
	}
	for _, limit := range g.KeyLimits {
		keys = append(keys, limit.Key)
	}
	return slices.Concat(keys, g.PaymentKeys, []types.PublicKey{g.OwnerKey})
}

// resolveAuthority selects the successor's owner keys, and revokes the keys that were granted without authority.
func (b *Branches) resolveAuthority(agreedKeys map[string]types.PublicKey) error {
	b.ownerKeys = map[string]types.PublicKey{}
	memberNames := slices.Collect(maps.Keys(agreedKeys))
	for _, branch := range b.branches {
		memberNames = slices.AppendSeq(memberNames, maps.Keys(branch.ownerKeys))
	}
	slices.Sort(memberNames)
	for _, name := range slices.Compact(memberNames) {
		if err := b.selectOwnerKey(name, agreedKeys[name]); err != nil {
			return err
		}
	}
	// A grant is authorized if one branch has it with authority, which can depend on another such grant.
	authorizedGrants := map[[2]string]bool{}
	for previousCount := -1; previousCount < len(authorizedGrants); {
		previousCount = len(authorizedGrants)
		for _, branch := range b.branches {
			b.checkGrants(branch, authorizedGrants)
		}
	}
	for _, branch := range b.branches {
		for _, grant := range branch.grants {
			if authorizedGrants[grant.content] {
				continue
			}
			b.revocations.AddTransportKey(grant.signer.member, grant.TransportKey)
			if grant.height <= branch.commonHeight {
				b.revocations.AddPaymentKeys(grant.signer.member, grant.listMemberKeys())
				b.revocations.AddDecryptionKey(grant.signer.member, grant.DecryptionKey)
			}
		}
	}
	return nil
}

// listOwnerKeyChains returns the successive owner keys of member on each branch that has the member.
func (b *Branches) listOwnerKeyChains(member string) (chains [][]types.PublicKey) {
	for _, branch := range b.branches {
		if chain := branch.ownerKeys[member]; chain != nil {
			chains = append(chains, chain)
		}
	}
	return chains
}

// hasDisputedEnactment reports whether a proposal has given member an owner key that another branch lacks.
// On that branch, the member can have objected, or never have seen the proposal.
func (b *Branches) hasDisputedEnactment(member string) bool {
	for _, branch := range b.branches {
		for _, enacted := range branch.enactedKeys {
			lacksKey := func(chain []types.PublicKey) bool { return !slices.Contains(chain, enacted.key) }
			if enacted.member == member && slices.ContainsFunc(b.listOwnerKeyChains(member), lacksKey) {
				return true
			}
		}
	}
	return false
}

// selectOwnerKey chooses the only last owner key of a branch that no other branch has replaced.
// agreedKey, unless zero, overrides that.
func (b *Branches) selectOwnerKey(member string, agreedKey types.PublicKey) error {
	chains, hasAgreedKey := b.listOwnerKeyChains(member), agreedKey != types.PublicKey{}
	if !slices.ContainsFunc(chains, func(chain []types.PublicKey) bool { return len(chain) > 1 || chain[0] != chains[0][0] }) {
		if hasAgreedKey {
			return fmt.Errorf("--owner-key names %s, whose owner key no branch has replaced", member)
		}
		return nil
	}
	var candidates []types.PublicKey
	for _, chain := range chains {
		key := chain[len(chain)-1]
		isReplaced := slices.ContainsFunc(chains, func(other []types.PublicKey) bool {
			return slices.Contains(other, key) && other[len(other)-1] != key
		})
		if !isReplaced && !slices.Contains(candidates, key) {
			candidates = append(candidates, key)
		}
	}
	switch {
	case hasAgreedKey:
		b.ownerKeys[member] = agreedKey
	case b.hasDisputedEnactment(member) && b.exported.FindMember(member) != nil:
		return fmt.Errorf("a proposal has replaced the owner key %v of %s on only some branches, whose last keys are %v: "+
			"pass the agreed key as --owner-key %s=KEY", chains[0][0], member, candidates, member)
	case len(candidates) == 1:
		b.ownerKeys[member] = candidates[0]
	case b.exported.FindMember(member) != nil:
		return fmt.Errorf("the branches have replaced the owner key of %s by %v: pass the agreed key as --owner-key %s=KEY",
			member, candidates, member)
	}
	return nil
}

// isAcceptedOwnerKey reports whether key is the successor's owner key of its member, or
// precedes that one on every branch that has it.
func (b *Branches) isAcceptedOwnerKey(key memberKey) bool {
	selectedKey := b.ownerKeys[key.member]
	isAccepted := key.key == selectedKey
	for _, chain := range b.listOwnerKeyChains(key.member) {
		if index := slices.Index(chain, selectedKey); index >= 0 {
			if isAccepted = slices.Contains(chain[:index+1], key.key); !isAccepted {
				break
			}
		}
	}
	return isAccepted
}

// checkGrants sets the unauthorizedSlots of branch, and adds its other grants to authorizedGrants.
func (b *Branches) checkGrants(branch *branch, authorizedGrants map[[2]string]bool) {
	branch.unauthorizedSlots = map[memberKey]uint64{}
	markUnauthorized := func(member string, keys []types.PublicKey, slot uint64) {
		for _, key := range keys {
			if !b.isAcceptedOwnerKey(memberKey{member, key}) {
				recordFirstSlot(branch.unauthorizedSlots, memberKey{member, key}, slot)
			}
		}
	}
	for member, chain := range branch.ownerKeys {
		markUnauthorized(member, chain[1:], 0)
	}
	for _, grant := range branch.grants {
		if authorizedGrants[grant.content] || b.hasAuthority(branch, grant.signer, grant.slot) {
			authorizedGrants[grant.content] = true
		} else {
			markUnauthorized(grant.signer.member, grant.listMemberKeys(), grant.slot)
		}
	}
}

// hasAuthority reports whether no other branch contradicts what key has signed in slot of own. A revocation on
// another branch contradicts everything, except what precedes it if own has revoked the key too.
func (b *Branches) hasAuthority(own *branch, key memberKey, slot uint64) bool {
	if firstSlot, isUnauthorized := own.unauthorizedSlots[key]; isUnauthorized && slot >= firstSlot {
		return false
	}
	_, hasOwnRevocation := own.revocationSlots[key]
	for _, other := range b.branches {
		revocationSlot, isRevoked := other.revocationSlots[key]
		switch {
		case other == own || !isRevoked:
		case !hasOwnRevocation || b.hasRefusedReplacement(own, key):
			return false
		case slot >= revocationSlot && !b.hasRefusedReplacement(other, key):
			return false
		}
	}
	return true
}

// hasRefusedReplacement reports whether branch has replaced the owner key by one that the successor does not accept.
func (b *Branches) hasRefusedReplacement(branch *branch, key memberKey) bool {
	chain := branch.ownerKeys[key.member]
	index := slices.Index(chain, key.key)
	return index >= 0 && index+1 < len(chain) && !b.isAcceptedOwnerKey(memberKey{key.member, chain[index+1]})
}

// isAmbiguousMember reports whether the branches have admitted member with different owner keys.
func (b *Branches) isAmbiguousMember(member []byte) bool {
	var firstKey *types.PublicKey
	for _, branch := range b.branches {
		if chain := branch.ownerKeys[string(member)]; chain != nil {
			if firstKey != nil && *firstKey != chain[0] {
				return true
			}
			firstKey = &chain[0]
		}
	}
	return false
}

// isAuthorized reports whether the key and the members of transaction are valid by the other branches too.
func (b *Branches) isAuthorized(transaction *laterTransaction) bool {
	// A suspension also stops a payment that is already open, so the slot of its settlement counts.
	isSuspendedIn := func(header *types.Header) bool {
		return !transaction.IsOperation && b.isSuspendedElsewhere(transaction.branch, string(transaction.Member), header.Slot)
	}
	if isSuspendedIn(transaction.header) {
		return false
	}
	if transaction.signedIn.Height <= b.baseHeight {
		// All branches have opened this payment.
		return true
	}
	for _, item := range transaction.Items() {
		if b.isAmbiguousMember(item.ToMember) {
			return false
		}
	}
	signer := memberKey{string(transaction.Member), *transaction.GetMemberKey()}
	if isSuspendedIn(transaction.signedIn) {
		return false
	}
	return !b.isAmbiguousMember(transaction.Member) && b.hasAuthority(transaction.branch, signer, transaction.signedIn.Slot)
}
