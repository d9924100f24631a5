package ledger

import (
	"maps"
	"slices"

	"marlowe.example/marrow/types"
)

func newRegistry() *Registry {
	return &Registry{memberIndexes: newHashTable(0), keyOwners: map[types.PublicKey]keyOwner{}}
}

// beginEdit unshares the registry from its parent's, at most once per block.
// Pointers to members and validators from before the call are not editable.
// Slices inside elements stay shared, so edits replace them.
func (r *Registry) beginEdit() {
	if r.Revision == r.Height {
		return
	}
	r.Revision = r.Height
	r.Members, r.Validators, r.Observers = slices.Clone(r.Members), slices.Clone(r.Validators), slices.Clone(r.Observers)
	r.Keys, r.Participation, r.Proposals = slices.Clip(r.Keys), slices.Clip(r.Participation), slices.Clone(r.Proposals)
	r.memberIndexes.slots, r.keyOwners = slices.Clone(r.memberIndexes.slots), maps.Clone(r.keyOwners)
}

func (r *Registry) editMember(name string) *Member {
	r.beginEdit()
	return r.FindMember(name)
}

func (r *Registry) editValidator(index types.NodeID, edit func(*Validator)) {
	r.beginEdit()
	validator := &r.Validators[index]
	r.activeStake -= validator.getStake()
	edit(validator)
	r.activeStake += validator.getStake()
}

func (r *Registry) editObserver(id types.NodeID) *Observer {
	r.beginEdit()
	return &r.Observers[id-types.FirstObserverID]
}

func (r *Registry) addMember(member Member) {
	r.beginEdit()
	member.updateIsRestricted()
	member.packedName.set([]byte(member.Name))
	key := hashMemberName([]byte(member.Name))
	r.memberIndexes.reserveSlot()
	r.memberIndexes.setSlot(r.memberIndexes.findSlot(key, matchNothing), key, uint32(len(r.Members)))
	r.Members = append(r.Members, member)
	r.setMemberKeys(member.Name, member.OwnerKey, member.PaymentKeys)
}

func (r *Registry) setMemberKeys(name string, ownerKey types.PublicKey, paymentKeys []types.PublicKey) {
	member := r.editMember(name)
	for _, key := range joinKeys(member.OwnerKey, member.PaymentKeys) {
		delete(r.keyOwners, key)
	}
	if ownerKey != member.OwnerKey {
		member.OwnerHolders = nil
	}
	member.OwnerKey, member.PaymentKeys = ownerKey, paymentKeys
	if member.firstPaymentKey = ownerKey; len(paymentKeys) > 0 {
		member.firstPaymentKey = paymentKeys[0]
	}
	index, _ := r.findMemberIndex([]byte(name), hashMemberName([]byte(name)))
	for _, key := range joinKeys(ownerKey, paymentKeys) {
		r.keyOwners[key] = keyOwner{index: index}
	}
}

func joinKeys(ownerKey types.PublicKey, paymentKeys []types.PublicKey) []types.PublicKey {
	return append([]types.PublicKey{ownerKey}, paymentKeys...)
}

// addValidator assigns the next index to validator.
func (r *Registry) addValidator(validator Validator) types.NodeID {
	member := r.editMember(validator.Member)
	validator.Index = types.NodeID(len(r.Validators))
	member.validators = append(slices.Clip(member.validators), validator.Index)
	r.keyOwners[validator.TransportKey] = keyOwner{isNode: true, index: uint32(validator.Index)}
	r.Validators = append(r.Validators, validator)
	r.Keys = append(r.Keys, validator.Key)
	r.Participation = append(r.Participation, Participation{})
	r.activeStake += validator.getStake()
	return validator.Index
}

// addObserver assigns the next ID to observer.
func (r *Registry) addObserver(observer Observer) {
	member := r.editMember(observer.Member)
	observer.ID = types.FirstObserverID + types.NodeID(len(r.Observers))
	member.observers = append(slices.Clip(member.observers), observer.ID)
	r.keyOwners[observer.TransportKey] = keyOwner{isNode: true, index: uint32(observer.ID)}
	r.Observers = append(r.Observers, observer)
}

// finishEdit recomputes KeysHash and the node list.
func (r *Registry) finishEdit() {
	r.KeysHash = r.Keys.Hash()
	r.nodes = make([]Node, 0, len(r.Validators))
	for index := range r.Validators {
		validator := &r.Validators[index]
		if validator.ExitHeight == 0 || r.Height < validator.getDisconnectHeight(r.Rules()) || r.Set.Find(validator.Index) != nil {
			r.nodes = append(r.nodes, Node{ID: validator.Index, TransportKey: validator.TransportKey, Addresses: validator.Addresses})
		}
	}
	for _, observer := range r.Observers {
		if !observer.IsRemoved {
			r.nodes = append(r.nodes, observer.Node)
		}
	}
}

// updateSet starts a new era if endsEra or the active validators differ from Set. If
// none is active, Set stays: a change may not empty it (rule 10).
func (r *Registry) updateSet(endsEra bool) (err error) {
	var active []types.Validator
	for index := range r.Validators {
		if validator := &r.Validators[index]; validator.Status == StatusActive {
			active = append(active, types.Validator{Index: validator.Index, Key: validator.Key, Stake: validator.Bonded})
		}
	}
	if len(active) > 0 && (endsEra || !slices.Equal(active, r.Set.Validators())) {
		r.Set, err = types.NewValidatorSet(r.Set.Era()+1, active)
	}
	return err
}
