package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// ReadRegistry calls verify with a state root that includes every block that was final at the call, by the local
// clock, and with a node's manifest and registry section for that root. If verify fails, it tries another node.
func (c *Client) ReadRegistry(ctx context.Context, verify func(root types.Hash, manifest, registry []byte) error) error {
	_, err := c.readRegistryAfter(ctx, time.Now(), verify)
	return err
}

// readRegistryAfter reads the registry at the block of waitForBlockTime for minTime, or a later one, and returns its time.
func (c *Client) readRegistryAfter(
	ctx context.Context, minTime time.Time, verify func(root types.Hash, manifest, registry []byte) error,
) (blockTime time.Time, err error) {
	if c.config.Genesis == nil {
		return blockTime, ErrNoGenesis
	}
	// A block is proposed when its slot ends. The parent of a later one thus includes all that are final now.
	if minTime, err = c.waitForBlockTime(ctx, minTime); err != nil {
		return blockTime, fmt.Errorf("the members' current keys need a block that is later than this machine's clock: %w", err)
	}
	var firstHeight uint64
	err = c.readRegistryProof(ctx, func(header *types.Header, proof *apitypes.RegistryProof) error {
		if blockTime = c.config.Genesis.SlotEnd(header.Slot); blockTime.Before(minTime) {
			return fmt.Errorf("the members' keys are proven for block %d, whose time is %v, expected at least %v",
				header.Height, blockTime, minTime.UTC())
		}
		// Waiting for only one block keeps a member that changes its key in each block from delaying others.
		if firstHeight = cmp.Or(firstHeight, header.Height); proof.IsOutdated && header.Height <= firstHeight {
			return fmt.Errorf("block %d has changed a key, which only the next block proves", header.Height)
		}
		return markInvalid(verify(header.ParentStateRoot, proof.Manifest, proof.Registry))
	})
	return blockTime, err
}

// ReadRegistryOfAnyAge is ReadRegistry for facts that never change, such as the content of a proposal.
// verify returns the problem not_ready if it needs a later block.
func (c *Client) ReadRegistryOfAnyAge(ctx context.Context, verify func(root types.Hash, manifest, registry []byte) error) error {
	return c.readRegistryProof(ctx, func(header *types.Header, proof *apitypes.RegistryProof) error {
		err := verify(header.ParentStateRoot, proof.Manifest, proof.Registry)
		if GetCode(err) == CodeNotReady {
			return err
		}
		return markInvalid(err)
	})
}

// readRegistryProof passes proofs, with their verified headers, to check until it accepts one.
func (c *Client) readRegistryProof(ctx context.Context, check func(*types.Header, *apitypes.RegistryProof) error) error {
	if c.config.Genesis == nil {
		return ErrNoGenesis
	}
	_, err := callChecked(ctx, c.nodePool, "/v1/registry", nil, func(current *attempt, proof *apitypes.RegistryProof) error {
		if _, err := c.verifyFinality(ctx, current, &proof.Finality); err != nil {
			return err
		}
		return check(proof.Finality.ProvenHeader(), proof)
	})
	return err
}
