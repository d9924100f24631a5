package signer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// This file keeps an incarnation's digest in a store, and decides whether a start resumes it (rule 11).

func (s *Signer) findStore(at location) DigestStore {
	switch at {
	case locationPersistent:
		return s.config.Stores.Persistent
	case locationVolatile:
		if isMissing := s.config.Stores.IsVolatileMissing; isMissing != nil && isMissing() {
			return nil
		}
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

// usesBestStore is false also while the signer has not dealt with a suspended incarnation.
func (s *Signer) usesBestStore() bool {
	best := s.findBestLocation(locationPersistent)
	return s.record.incarnation.location >= best && (s.record.suspended == nil || best == locationMemory)
}

// drawDigest returns a value that differs from that of every other record, even one with the same watermarks.
func (s *Signer) drawDigest() types.Hash {
	var nonce types.Hash
	for offset := 0; offset < len(nonce); offset += 8 {
		binary.BigEndian.PutUint64(nonce[offset:], s.random.Uint64())
	}
	digest := types.HashInDomain("watermarks", &nonce, (*fencedRecord)(&s.record))
	copy(digest[len(digest)-len(storeListTag):], storeListTag)
	return digest
}

// createIncarnation draws a new ID, in the best store up to limit that answers. It keeps the watermarks.
func (s *Signer) createIncarnation(limit location) {
	if s.record.suspended != nil {
		limit = min(limit, locationVolatile) // A signer in its best store would never return to the suspended incarnation.
	}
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
		err := s.listStore(own.location, s.stores.recordCreation)
		if err == nil {
			err = s.findStore(own.location).SwapDigest(own.ID, types.Hash{}, own.digest)
		}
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

// listStore passes the name of the store at a location to a method of storeList.
func (s *Signer) listStore(at location, record func(location, StoreName)) error {
	name, err := s.findStore(at).Identify()
	if err == nil {
		record(at, name)
	}
	return err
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

// resumeEntry succeeds if the signer may continue from. Every mismatch is a rollback, however late the store shows it.
func (s *Signer) resumeEntry(from *incarnation) error {
	err := s.completeSwap(from)
	if err == nil {
		return s.listStore(from.location, s.stores.recordResumption)
	}
	if errors.Is(err, ErrDigestMismatch) {
		return cmp.Or(s.recordOutdatedDigest(from.digest), err)
	}
	return err
}

// resumeRecord runs at the start. Its result is Stored.IsCurrent.
func (s *Signer) resumeRecord(isDamaged bool) (isCurrent bool, err error) {
	if err := s.loadStoreList(); err != nil {
		return false, err
	}
	own, isRestored := &s.record.incarnation, IsRestored(s.config.FS, s.config.Path)
	if own.ID.IsZero() {
		isCurrent, err = s.checkVersion4Digest(isDamaged)
	} else if err = s.loadRollback(s.isKnownToBeOutdated(own.digest)); err == nil {
		if isRestored {
			own.location, s.record.suspended = locationMemory, nil
		}
		if err = s.resumeIncarnation(); err == nil {
			err = s.saveRecord()
		}
	}
	if err == nil && hasMarker(s.config.FS, s.config.Path+restoreMarkerSuffix) {
		err = s.removeMarker(restoreMarkerSuffix)
	}
	return isCurrent, err
}

// resumeIncarnation continues the own incarnation or the suspended one, or else creates one.
func (s *Signer) resumeIncarnation() error {
	own := &s.record.incarnation
	if own.location == locationUnclaimed {
		if s.claimEntry(locationPersistent) {
			return nil
		}
		err := s.loadRollback(true)
		s.createIncarnation(locationPersistent)
		return err
	}
	if err := s.resumeEntry(own); err != nil {
		if suspendedErr := s.resumeSuspended(); suspendedErr != nil {
			if !isEntryLost(suspendedErr) {
				s.recordStoreFailure(suspendedErr)
			}
			s.abandonIncarnation(err, locationPersistent)
		}
	}
	return nil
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
	err := s.resumeEntry(suspended)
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
	if s.usesBestStore() {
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
	if s.record.suspended = nil; own.location == best {
		return nil
	}
	if err := s.listStore(best, s.stores.recordCreation); err != nil {
		return err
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
	if s.deleteEntry(own) {
		own.location, own.digest = best, digest
	} else {
		s.createIncarnation(best)
	}
	return nil
}

// recordRegistration follows each request in which the registry has the own ID. No block can register an earlier one.
func (s *Signer) recordRegistration() error {
	if s.record.suspended != nil {
		s.record.suspended = nil
		if err := s.writeRecord(); err != nil {
			return err
		}
	}
	s.stores.dropEarlierStores(s.record.incarnation.location)
	return s.saveStoreList()
}

// deleteEntry reports whether no copy of ended can resume.
func (s *Signer) deleteEntry(ended *incarnation) bool {
	store := s.findStore(ended.location)
	return store == nil || store.SwapDigest(ended.ID, ended.digest, types.Hash{}) == nil
}

// PingStore reports whether the best configured store completes a write. It can block, and does not delay signatures.
func (s *Signer) PingStore() error {
	return s.findStore(s.findBestLocation(locationPersistent)).CheckWrite()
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
		if err := s.saveStoreList(); err != nil {
			return err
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
