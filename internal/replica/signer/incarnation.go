package signer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// MaxConfirmedEntries bounds Identity.ConfirmedEntries.
const MaxConfirmedEntries = 4

// Identity is what decides whether a process may approve (rules 11, 13 and 14).
type Identity struct {
	ID types.IncarnationID
	// IsMarkedStandby says that the process has seen its key's registered incarnation, and has not been registered since.
	IsMarkedStandby bool
	// ConfirmedEntries are the entries of the registry under which the incarnation counts as registered. They are immutable.
	ConfirmedEntries []types.IncarnationID
}

// Code defines the binary layout.
func (i *Identity) Code(c *codec.Coder) {
	i.ID.Code(c)
	c.Bool(&i.IsMarkedStandby)
	codec.Slice(c, &i.ConfirmedEntries, MaxConfirmedEntries)
}

// IsRegistered reports whether the process counts as registered while the registry has entry for its key.
func (i *Identity) IsRegistered(entry types.IncarnationID) bool {
	return !i.ID.IsZero() && (i.ID == entry || slices.Contains(i.ConfirmedEntries, entry))
}

// MayApprove applies rule 13 to an approval under fence.
func (i *Identity) MayApprove(fence *Fence) bool {
	isListed := fence.Terms.Kind != types.PermitOrdinary && !i.ID.IsZero() && fence.Listed == i.ID
	return i.IsRegistered(fence.Entry) || isListed
}

// Fence is the part of a Request under Rules.HasIncarnations.
type Fence struct {
	// Entry is the incarnation that the registry has for the key, in the era of the request.
	Entry types.IncarnationID
	// Terms are those of the approval. Listed is the own incarnation if their candidate list has it, and otherwise zero.
	Terms  types.PermitTerms
	Listed types.IncarnationID

	// MarksStandby sets Identity.IsMarkedStandby, and ConfirmedEntries, unless nil, replace those of the Identity.
	MarksStandby     bool
	ConfirmedEntries []types.IncarnationID
	// Confirmed, unless zero, is the only incarnation that ConfirmedEntries apply to.
	Confirmed types.IncarnationID
	// ErasedStores are the IDs of the stores that the operator, who has confirmed the incarnation, states to be erased.
	ErasedStores []string
	// SwapsDigest asks for a swap even if the watermarks are unchanged.
	SwapsDigest bool
	// EndsIncarnation asks for a new ID.
	EndsIncarnation bool
	// ReturnsToStore asks for an attempt to use the best configured store again.
	ReturnsToStore bool
	// StoreErr, unless nil, is a failure of PingStore. The signer leaves the store without a further call.
	StoreErr error
}

// State describes a signer after a request.
type State struct {
	Identity
	IsPersistent bool
	// StoreErr is the failure of the best configured store while the signer runs without it, and otherwise nil.
	StoreErr error
	// IsRolledBack says that the disk is known to have lost state, and that the process has not been registered since.
	IsRolledBack bool
}

// location says which store has an incarnation's digest. Higher values are preferred.
type location uint8

const (
	// locationMemory means that no later process can resume the incarnation.
	locationMemory location = iota
	locationVolatile
	locationPersistent
	// locationUnclaimed is that of a record from ProvisionIncarnation.
	locationUnclaimed
)

// incarnation is an Identity with the digests that show its watermarks to be the latest.
type incarnation struct {
	Identity
	location location
	// The store has digest, or previousDigest between the fsync of the record and the swap.
	digest, previousDigest types.Hash
}

func (i *incarnation) Code(c *codec.Coder) {
	i.Identity.Code(c)
	if c.Uint8((*uint8)(&i.location)); i.location > locationUnclaimed {
		c.Fail(fmt.Errorf("digest location %d is unknown", i.location))
	}
	i.digest.Code(c)
	i.previousDigest.Code(c)
}

// ProvisionIncarnation writes the watermarks of an unused home, whose first start adopts the incarnation of its genesis.
// Under rules without incarnations, id is zero, and that start has current state. Only one host of a key may get them.
func ProvisionIncarnation(fs vfs.FS, path string, id types.IncarnationID) error {
	if err := fs.MkdirAll(fs.PathDir(path), 0o700); err != nil {
		return err
	}
	file, saved, err := blockstore.OpenStateFile(fs, path)
	if err != nil {
		return err
	}
	if saved != nil {
		return errors.Join(fmt.Errorf("%s exists, expected an unused home", path), file.Close())
	}
	provisioned := record{incarnation: incarnation{Identity: Identity{ID: id}, location: locationUnclaimed}}
	provisioned.incarnation.digest = types.HashInDomain("watermarks", &id)
	return errors.Join(file.Save(codec.Encode(&provisioned)), file.Close())
}

// applyFence changes the incarnation as fence asks, before a request's watermarks are stored.
func (s *Signer) applyFence(fence *Fence) error {
	own := &s.record.incarnation
	if own.ID.IsZero() {
		if err := s.endVersion4Digest(); err != nil {
			return err
		}
		s.createIncarnation(locationPersistent)
	}
	if fence.EndsIncarnation {
		s.createIncarnation(own.location)
	}
	if fence.SwapsDigest {
		s.savedFenced = nil
	}
	if fence.StoreErr != nil && own.location == locationPersistent {
		s.abandonIncarnation(fence.StoreErr, locationVolatile)
	}
	if fence.ReturnsToStore {
		s.storeErr = s.returnToStore(fence.Entry)
	}
	if fence.ConfirmedEntries != nil {
		own.ConfirmedEntries = fence.ConfirmedEntries
	}
	// The entries are in the order of their blocks, and one that the registry has passed confirms nothing.
	if index := slices.Index(own.ConfirmedEntries, fence.Entry); index >= 0 && own.ID != fence.Entry {
		own.ConfirmedEntries = own.ConfirmedEntries[index:]
	} else {
		own.ConfirmedEntries = nil
	}
	own.IsMarkedStandby = (own.IsMarkedStandby || fence.MarksStandby) && !own.IsRegistered(fence.Entry)
	return nil
}

// GetState returns the signer's state after the last request.
func (s *Signer) GetState() State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.buildState()
}

func (s *Signer) buildState() State {
	own := &s.record.incarnation
	state := State{Identity: own.Identity, IsPersistent: own.location == locationPersistent, IsRolledBack: s.isRolledBack}
	if !own.ID.IsZero() && !s.usesBestStore() {
		if state.StoreErr = s.storeErr; state.StoreErr == nil {
			state.StoreErr = errors.New("the incarnation has not moved to the store yet")
		}
	}
	return state
}
