package voteindex

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

const (
	// certifiedOwner owns the sequence of certified links. It is no validator's index.
	certifiedOwner types.NodeID = types.MaxValidators
	locationBytes               = 16
)

// ownerOnly stands for the owner in a validator's own sequence, in one byte.
var ownerOnly = types.NewBitmap(0)

func acceptAnySigners(types.Bitmap) bool { return true }

// voteIndex finds the logged votes that conflict with a new one (rule 16). It
// is derived from the vote log.
type voteIndex struct {
	votes     *Log
	pages     *pageFile
	certified *sequence
	// byValidator holds all other votes, and its keys are validatorsWithVotes.
	byValidator         map[types.NodeID]*sequence
	validatorsWithVotes types.Bitmap
}

func (x *voteIndex) ensureSequence(owner types.NodeID) *sequence {
	if owner == certifiedOwner {
		return x.certified
	}
	if x.byValidator[owner] == nil {
		x.byValidator[owner] = &sequence{file: x.pages, owner: owner}
		x.validatorsWithVotes.Add(owner)
	}
	return x.byValidator[owner]
}

// finding is what the index knows about one aggregate.
type finding struct {
	votes *types.Aggregate
	// newSigners have no indexed vote for the link.
	newSigners types.Bitmap
	// offenders are the new signers that evidence convicts.
	offenders types.Bitmap
	evidence  []types.Evidence

	isRoundCertified, isLinkCertified bool
}

// inspectVotes checks votes against all indexed votes, and changes nothing.
func (x *voteIndex) inspectVotes(votes *types.Aggregate) (*finding, error) {
	found := &finding{votes: votes, newSigners: votes.Signers}
	sameRound, err := x.certified.findTarget(getRounds(&votes.Link))
	if err != nil {
		return nil, err
	}
	found.isRoundCertified = sameRound != nil
	if found.isRoundCertified && sameRound.link == votes.Link {
		found.isLinkCertified, found.newSigners = true, removeSigners(votes.Signers, sameRound.signers)
	}
	if HasOverlap(found.newSigners, x.validatorsWithVotes) {
		for validator := range found.newSigners.All() {
			if err := x.inspectValidator(validator, found); err != nil {
				return nil, err
			}
		}
	}
	if found.isLinkCertified || IsSubset(found.newSigners, found.offenders) {
		return found, nil
	}
	return found, x.inspectCertified(found)
}

func (x *voteIndex) inspectValidator(validator types.NodeID, found *finding) error {
	links := x.byValidator[validator]
	if links == nil || found.offenders.Has(validator) {
		return nil
	}
	sameRound, err := links.findTarget(getRounds(&found.votes.Link))
	if err != nil {
		return err
	}
	if sameRound != nil && sameRound.link == found.votes.Link {
		found.newSigners = found.newSigners.Subtract(types.NewBitmap(validator))
		return nil
	}
	var readErr error
	err = links.visitConflicts(&found.votes.Link, acceptAnySigners, func(conflicting *entry) bool {
		readErr = x.collectEvidence(conflicting, types.NewBitmap(validator), found)
		return false
	})
	return errors.Join(err, readErr)
}

func (x *voteIndex) inspectCertified(found *finding) error {
	suspects := found.newSigners
	if len(found.offenders) > 0 {
		suspects = suspects.Subtract(found.offenders)
	}
	var readErr error
	hasSuspect := func(signers types.Bitmap) bool { return HasOverlap(signers, suspects) }
	err := x.certified.visitConflicts(&found.votes.Link, hasSuspect, func(conflicting *entry) bool {
		readErr = x.collectEvidence(conflicting, suspects.Intersect(conflicting.signers), found)
		suspects = suspects.Subtract(conflicting.signers)
		return readErr == nil && len(suspects) > 0
	})
	return errors.Join(err, readErr)
}

func (x *voteIndex) readVoteRecord(encodedLocation []byte) (record voteRecord, err error) {
	var location recordlog.Location
	if err = decodeStored(encodedLocation, &location); err == nil {
		err = readValue(x.votes.file, location, &record)
	}
	return record, err
}

// readPermittedSigners returns the signers of the aggregates for a certified link that were logged as Permitted.
func (x *voteIndex) readPermittedSigners(link *types.Link) (signers types.Bitmap, _ error) {
	certified, err := x.certified.findTarget(getRounds(link))
	if err != nil || certified == nil || certified.link != *link {
		return nil, err
	}
	for encoded := range slices.Chunk(certified.locations, locationBytes) {
		record, err := x.readVoteRecord(encoded)
		if err != nil {
			return nil, err
		}
		if record.hasPermit {
			signers = addSigners(signers, record.votes.Signers)
		}
	}
	return signers, nil
}

// collectEvidence reads the aggregates of conflicting that convict offenders.
func (x *voteIndex) collectEvidence(conflicting *entry, offenders types.Bitmap, found *finding) error {
	for encoded := range slices.Chunk(conflicting.locations, locationBytes) {
		record, err := x.readVoteRecord(encoded)
		if err != nil {
			return err
		}
		if !HasOverlap(record.votes.Signers, offenders) {
			continue
		}
		found.evidence = append(found.evidence, types.Evidence{First: record.votes, Second: *found.votes})
		found.offenders = addSigners(found.offenders, record.votes.Signers.Intersect(found.newSigners))
		if offenders = offenders.Subtract(record.votes.Signers); len(offenders) == 0 {
			return nil
		}
	}
	return fmt.Errorf("%w: no logged aggregate for link %v has an indexed signer", recordlog.ErrDamaged, conflicting.link)
}

// insertVotes indexes the inspected aggregate, which is logged at location. With sharesEntry, all its signers
// get one entry among the certified links, unless it conflicts with one of those.
func (x *voteIndex) insertVotes(found *finding, sharesEntry bool, location recordlog.Location) error {
	link, keepsOrder := &found.votes.Link, sharesEntry
	if sharesEntry && !found.isLinkCertified {
		err := x.certified.visitConflicts(link, acceptAnySigners, func(*entry) bool {
			keepsOrder = false
			return false
		})
		if err != nil {
			return err
		}
	}
	if found.isLinkCertified || keepsOrder {
		return x.certified.insertVotes(link, found.votes.Signers, location)
	}
	for validator := range found.newSigners.All() {
		// An offender's vote would break the order, and one conviction is enough.
		if found.offenders.Has(validator) {
			continue
		}
		if err := x.ensureSequence(validator).insertVotes(link, ownerOnly, location); err != nil {
			return err
		}
	}
	return nil
}
