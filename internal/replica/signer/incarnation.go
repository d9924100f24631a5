package signer

import (
	"bytes"
	"encoding/binary"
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

// MayApprove applies rules 13 and 14 to an approval under fence.
func (i *Identity) MayApprove(fence *Fence) bool {
	isExcluded := i.IsMarkedStandby && fence.Terms.Kind == types.PermitMassRestart
	isListed := fence.Terms.Kind != types.PermitOrdinary && !i.ID.IsZero() && fence.Listed == i.ID
	return i.IsRegistered(fence.Entry) || (isListed && !isExcluded)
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
	// SwapsDigest asks for a swap even if the watermarks are unchanged.
	SwapsDigest bool
	// EndsIncarnation asks for a new ID.
	EndsIncarnation bool
	// ReturnsToStore asks for an attempt to use the best configured store again.
	ReturnsToStore bool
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

func (s *Signer) findStore(at location) DigestStore {
	switch at {
	case locationPersistent:
		return s.config.Stores.Persistent
	case locationVolatile:
		return s.config.Stores.Volatile
	default:
		return nil
	}
}

// findBestLocation returns the highest location up to limit that has a store.
func (s *Signer) findBestLocation(limit location) location {
	for limit > locationMemory && s.findStore(limit) == nil {
		limit--
	}
	return limit
}

// drawDigest returns a value that differs from that of every other record, even one with the same watermarks.
func (s *Signer) drawDigest() types.Hash {
	var nonce types.Hash
	for offset := 0; offset < len(nonce); offset += 8 {
		binary.BigEndian.PutUint64(nonce[offset:], s.random.Uint64())
	}
	return types.HashInDomain("watermarks", &nonce, (*fencedRecord)(&s.record))
}

// createIncarnation draws a new ID, in the best store up to limit that answers. It keeps the watermarks.
func (s *Signer) createIncarnation(limit location) {
	id, own := s.drawDigest(), &s.record.incarnation
	*own = incarnation{
		Identity: Identity{ID: types.IncarnationID(id[:]), IsMarkedStandby: own.IsMarkedStandby}, digest: s.drawDigest(),
	}
	s.claimEntry(limit)
}

// claimEntry creates the entry of the own ID in the best store up to limit that answers. It reports false if
// that has another digest. The entry precedes the record, so that no record resumes from an empty store.
func (s *Signer) claimEntry(limit location) bool {
	own := &s.record.incarnation
	for own.location = s.findBestLocation(limit); own.location > locationMemory; {
		err := s.findStore(own.location).SwapDigest(own.ID, types.Hash{}, own.digest)
		if errors.Is(err, ErrDigestMismatch) {
			_, err = s.matchEntry(own)
		}
		if err == nil || isEntryLost(err) {
			return err == nil
		}
		s.recordStoreFailure(err)
		own.location = s.findBestLocation(own.location - 1)
	}
	return true
}

func (s *Signer) recordStoreFailure(err error) {
	if s.storeErr == nil {
		s.storeErr = err
	}
}

// errNoEntry reports a store that lacks an incarnation, as a volatile one does after a reboot.
var errNoEntry = errors.New("the digest store has no entry for the incarnation")

// isEntryLost reports whether err is the answer of a store, and not its failure.
func isEntryLost(err error) bool {
	return errors.Is(err, errNoEntry) || errors.Is(err, ErrDigestMismatch)
}

// matchEntry returns the stored digest if it is that of from or of its predecessor. Several copies
// of from can match, but only the first of them can swap it, which precedes every signature.
func (s *Signer) matchEntry(from *incarnation) (types.Hash, error) {
	store := s.findStore(from.location)
	if store == nil {
		return types.Hash{}, errNoEntry
	}
	switch found, err := store.LoadDigest(from.ID); {
	case err != nil:
		return types.Hash{}, err
	case found == types.Hash{}:
		return types.Hash{}, errNoEntry
	case found != from.digest && found != from.previousDigest:
		return types.Hash{}, ErrDigestMismatch
	default:
		return found, nil
	}
}

// completeSwap succeeds once the store has the digest of from. If it has the predecessor's, the swap between them may
// still be on its way, and must not arrive after the record has dropped that digest. So it is repeated first.
func (s *Signer) completeSwap(from *incarnation) error {
	found, err := s.matchEntry(from)
	if err != nil || found == from.digest {
		return err
	}
	if err = s.findStore(from.location).SwapDigest(from.ID, found, from.digest); errors.Is(err, ErrDigestMismatch) {
		_, err = s.matchEntry(from)
	}
	return err
}

// resumeIncarnation runs at the start, and reports whether a store shows the record to be outdated.
func (s *Signer) resumeIncarnation() (isOutdated bool) {
	own := &s.record.incarnation
	if own.location == locationUnclaimed {
		if isOutdated = !s.claimEntry(locationPersistent); isOutdated {
			s.createIncarnation(locationPersistent)
		}
		return isOutdated
	}
	err := s.completeSwap(own)
	if err == nil {
		return false
	}
	if s.resumeSuspended() != nil {
		s.abandonIncarnation(err, locationPersistent)
	}
	return errors.Is(err, ErrDigestMismatch)
}

// abandonIncarnation replaces the incarnation after err of its store, with one up to limit. If the
// store has only failed to answer, it may still have the digest, and so the incarnation is suspended.
func (s *Signer) abandonIncarnation(err error, limit location) {
	own := s.record.incarnation
	if !isEntryLost(err) {
		s.recordStoreFailure(err)
		if limit = min(limit, own.location-1); own.location == locationPersistent || s.record.suspended == nil {
			s.record.suspended = &own
		}
	}
	s.createIncarnation(limit)
}

// resumeSuspended returns to the suspended incarnation, whose watermarks the record includes.
func (s *Signer) resumeSuspended() error {
	suspended := s.record.suspended
	if suspended == nil {
		return errNoEntry
	}
	err := s.completeSwap(suspended)
	if err == nil {
		suspended.IsMarkedStandby = s.record.incarnation.IsMarkedStandby
		s.record.incarnation = *suspended
	}
	if err == nil || isEntryLost(err) {
		s.record.suspended = nil
	}
	return err
}

// returnToStore resumes the suspended incarnation, or else moves the present one to the best store.
func (s *Signer) returnToStore(entry types.IncarnationID) error {
	own, best := &s.record.incarnation, s.findBestLocation(locationPersistent)
	if own.location == best {
		return nil
	}
	if ended := *own; !own.IsRegistered(entry) {
		err := s.resumeSuspended()
		if err == nil {
			s.deleteEntry(&ended)
		}
		if !isEntryLost(err) {
			return err
		}
	}
	// An earlier attempt may have left an entry. Replacing it with a digest that no record has is always safe.
	store, digest := s.findStore(best), s.drawDigest()
	found, err := store.LoadDigest(own.ID)
	if err == nil {
		err = store.SwapDigest(own.ID, found, digest)
	}
	if err != nil {
		return err
	}
	if suspended := s.record.suspended; suspended != nil {
		// A restored record could resume it while this incarnation is confirmed.
		if found, err = s.matchEntry(suspended); err == nil {
			err = s.findStore(suspended.location).SwapDigest(suspended.ID, found, types.Hash{})
		}
		if err != nil && !isEntryLost(err) {
			return err
		}
		s.record.suspended = nil
	}
	if s.deleteEntry(own) {
		own.location, own.digest = best, digest
	} else {
		s.createIncarnation(best)
	}
	return nil
}

// deleteEntry reports whether no copy of ended can resume.
func (s *Signer) deleteEntry(ended *incarnation) bool {
	store := s.findStore(ended.location)
	return store == nil || store.SwapDigest(ended.ID, ended.digest, types.Hash{}) == nil
}

// PingStore reports whether the best configured store answers. It can block, and does not delay signatures.
func (s *Signer) PingStore() error {
	_, err := s.findStore(s.findBestLocation(locationPersistent)).LoadDigest(types.IncarnationID{})
	return err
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
	if fence.ReturnsToStore {
		s.storeErr = s.returnToStore(fence.Entry)
	}
	if fence.ConfirmedEntries != nil && (fence.Confirmed.IsZero() || fence.Confirmed == own.ID) {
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

// saveFencedRecord stores the record, and then replaces its digest in the store (rule 11). If that
// fails, it stores the record again under a new incarnation.
func (s *Signer) saveFencedRecord() error {
	for own := &s.record.incarnation; ; {
		fenced := codec.Encode((*fencedRecord)(&s.record))
		store := s.findStore(own.location)
		needsSwap := store != nil && !bytes.Equal(fenced, s.savedFenced)
		if needsSwap {
			own.previousDigest, own.digest = own.digest, s.drawDigest()
		}
		if err := s.writeRecord(); err != nil || !needsSwap {
			return err
		}
		err := store.SwapDigest(own.ID, own.previousDigest, own.digest)
		if err == nil {
			s.savedFenced = fenced
			return nil
		}
		s.recordStoreFailure(err)
		s.abandonIncarnation(err, own.location-1)
	}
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
	if !own.ID.IsZero() && own.location < s.findBestLocation(locationPersistent) {
		if state.StoreErr = s.storeErr; state.StoreErr == nil {
			state.StoreErr = errors.New("the incarnation has not moved to the store yet")
		}
	}
	return state
}
