package client

import (
	"context"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// maxRegistryAgeSlots bounds the age of a block that ReadRecentRegistry accepts. The latest final block is up to
// one slot old, plus the time of its finalization.
const maxRegistryAgeSlots = 2

// ReadRecentRegistry is ReadRegistry without the wait for a new block, if the node's latest block is at most two
// slots old by the local clock, and has changed no key. A dishonest node can thus hide a change for three slots.
func (c *Client) ReadRecentRegistry(
	ctx context.Context, verify func(root types.Hash, manifest, registry []byte) error,
) error {
	if blockTime, err := c.readRegistryIfRecent(ctx, verify); err != nil || !blockTime.IsZero() {
		return err
	}
	return c.ReadRegistry(ctx, verify)
}

// ReadDatedRegistry is ReadRecentRegistry for a caller that judges the age itself, and so it does not wait for a local clock that is ahead.
// It returns the verified time of the proof's block. The registry includes every block that was final at that time.
func (c *Client) ReadDatedRegistry(
	ctx context.Context, verify func(root types.Hash, manifest, registry []byte) error,
) (blockTime time.Time, err error) {
	if blockTime, err = c.readRegistryIfRecent(ctx, verify); err != nil || !blockTime.IsZero() {
		return blockTime, err
	}
	return c.readRegistryAfter(ctx, time.Time{}, verify)
}

// readRegistryIfRecent returns the zero time, and does not call verify, unless the node's proof is recent.
func (c *Client) readRegistryIfRecent(
	ctx context.Context, verify func(root types.Hash, manifest, registry []byte) error,
) (blockTime time.Time, err error) {
	err = c.readRegistryProof(ctx, func(header *types.Header, proof *apitypes.RegistryProof) error {
		blockTime = c.config.Genesis.SlotEnd(header.Slot)
		if age, slot := time.Since(blockTime), c.config.Genesis.SlotDuration(); proof.IsOutdated || age < -slot || age > maxRegistryAgeSlots*slot {
			blockTime = time.Time{}
			return nil
		}
		return markInvalid(verify(header.ParentStateRoot, proof.Manifest, proof.Registry))
	})
	return blockTime, err
}
