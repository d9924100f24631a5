package signer

import (
	"bytes"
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
