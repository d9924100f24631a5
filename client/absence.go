package client

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// expiryGroup holds IDs that a node reports as expired, with similar expiries.
type expiryGroup struct {
	minExpiry, maxExpiry time.Time
	idsByFingerprint     map[uint64]string
}

// expiryGroups is keyed by intervals of MaxTransactionLifetime, which bounds each scan.
type expiryGroups map[int64]*expiryGroup

func (g expiryGroups) addID(member, id string, expiry time.Time) {
	key := expiry.Truncate(types.MaxTransactionLifetime).Unix()
	group := g[key]
	switch {
	case group == nil:
		group = &expiryGroup{minExpiry: expiry, maxExpiry: expiry, idsByFingerprint: map[uint64]string{}}
		g[key] = group
	case expiry.Before(group.minExpiry):
		group.minExpiry = expiry
	case expiry.After(group.maxExpiry):
		group.maxExpiry = expiry
	}
	group.idsByFingerprint[computeFingerprint(member, id)] = id
}

// computeFingerprint shortens an ID's digest. A collision can only withhold the status expired.
func computeFingerprint(member, id string) uint64 {
	return binary.BigEndian.Uint64(new(types.NewIDDigest(member, id))[:])
}

// scannedBlock is what proofs of absence keep of a verified block.
type scannedBlock struct {
	header types.Header
	// fingerprints are sorted.
	fingerprints []uint64
}

// verifyExpiries proves that no block has or can have the IDs' transactions: the block
// at height is final and later than their expiries, and their validity windows lack them.
func (c *finalityVerifier) verifyExpiries(ctx context.Context, current *attempt, height uint64, groups expiryGroups) error {
	for _, group := range groups {
		header, err := c.fetchSharedHeader(ctx, current, height)
		if err != nil {
			return err
		}
		if blockTime, expiry := c.config.Genesis.SlotEnd(header.Slot), group.maxExpiry; !blockTime.After(expiry) {
			return fmt.Errorf("%w: status is expired, but block %d has time %v and the expiry is %v", ErrInvalidResponse, header.Height, blockTime, expiry)
		}
		if header, err = c.findFirstHeaderAfter(ctx, current, header, group.maxExpiry); err != nil {
			return err
		}
		if err := c.verifyAbsence(ctx, current, header, group); err != nil {
			return err
		}
	}
	return nil
}

// fetchSharedHeader makes one request per height, because after a halt all waiting calls expire together.
func (c *finalityVerifier) fetchSharedHeader(ctx context.Context, current *attempt, height uint64) (*types.Header, error) {
	current.requireHeight(height)
	return computeShared(ctx, c.finalHeaders, height, func() (*types.Header, error) { return c.fetchFinalHeader(ctx, current, height) })
}

// findFirstHeaderAfter bisects the blocks up to later, whose time is after expiry.
func (c *finalityVerifier) findFirstHeaderAfter(ctx context.Context, current *attempt, later *types.Header, expiry time.Time) (*types.Header, error) {
	genesis := c.config.Genesis
	if genesis.Time.After(expiry) {
		return new(genesis.Header()), nil
	}
	// A slot has at most one block.
	maxDistance := uint64(genesis.SlotEnd(later.Slot).Sub(expiry) / genesis.SlotDuration())
	for low, high := later.Height-min(maxDistance, later.Height), later.Height; low < high; {
		middle := low + (high-low)/2
		header, err := c.fetchSharedHeader(ctx, current, middle)
		if err != nil {
			return nil, err
		}
		if genesis.SlotEnd(header.Slot).After(expiry) {
			later, high = header, middle
		} else {
			low = middle + 1
		}
	}
	return later, nil
}

// verifyAbsence follows the hash chain from child back through the group's validity windows.
func (c *finalityVerifier) verifyAbsence(ctx context.Context, current *attempt, child *types.Header, group *expiryGroup) error {
	windowStart := group.minExpiry.Add(-types.MaxTransactionLifetime)
	for child.Height > 1 && c.config.Genesis.SlotEnd(child.Slot).After(windowStart) {
		block, err := computeShared(ctx, c.scannedBlocks, child.ParentHash, func() (*scannedBlock, error) { return c.scanParent(ctx, current, child) })
		if err != nil {
			return err
		}
		for fingerprint, id := range group.idsByFingerprint {
			if _, isIncluded := slices.BinarySearch(block.fingerprints, fingerprint); isIncluded {
				return fmt.Errorf("%w: status of ID %q is expired, but block %d has it", ErrInvalidResponse, id, block.header.Height)
			}
		}
		child = &block.header
	}
	return nil
}

func (c *finalityVerifier) scanParent(ctx context.Context, current *attempt, child *types.Header) (*scannedBlock, error) {
	block, err := c.fetchRawBlock(ctx, current, child.Height-1)
	if GetCode(err) == CodeNotFound || (err == nil && (block.Header.Hash() != child.ParentHash || block.CheckBody() != nil)) {
		return nil, fmt.Errorf("%w: the parent of block %d is missing or does not match its hash", ErrInvalidResponse, child.Height)
	} else if err != nil {
		return nil, err
	}
	scanned := &scannedBlock{header: block.Header, fingerprints: make([]uint64, 0, len(block.Results.Outcomes))}
	for item := range block.Items() {
		if item.Outcome != types.OutcomeSecondaryIDUnused {
			scanned.fingerprints = append(scanned.fingerprints, computeFingerprint(string(item.Member), string(item.ID)))
		}
	}
	slices.Sort(scanned.fingerprints)
	return scanned, nil
}
