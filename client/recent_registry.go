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
	isRecent := false
	err := c.readRegistryProof(ctx, func(header *types.Header, proof *apitypes.RegistryProof) error {
		age, slot := time.Since(c.config.Genesis.SlotEnd(header.Slot)), c.config.Genesis.SlotDuration()
		if isRecent = !proof.IsOutdated && age >= -slot && age <= maxRegistryAgeSlots*slot; !isRecent {
			return nil
		}
		return markInvalid(verify(header.ParentStateRoot, proof.Manifest, proof.Registry))
	})
	if err != nil || isRecent {
		return err
	}
	return c.ReadRegistry(ctx, verify)
}
