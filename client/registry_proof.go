package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// maxRegistryAge bounds for how long a node can present a replaced key as the current one.
const maxRegistryAge = types.MaxTransactionLifetime

// ReadRegistry calls verify with the state root of a recent final block, and with a node's
// manifest and registry section for that root. If verify fails, it tries another node.
func (c *Client) ReadRegistry(ctx context.Context, verify func(root types.Hash, manifest, registry []byte) error) error {
	if c.config.Genesis == nil {
		return ErrNoGenesis
	}
	var firstHeight uint64
	_, err := callChecked(ctx, c, "/v1/registry", nil, func(current *attempt, proof *apitypes.RegistryProof) error {
		if _, err := c.verifyFinality(ctx, current, &proof.Finality); err != nil {
			return err
		}
		header := proof.Finality.ProvenHeader()
		if age := time.Since(c.config.Genesis.SlotEnd(header.Slot)); age > maxRegistryAge {
			return fmt.Errorf("the members' keys are proven for block %d, which is %v old, expected at most %v",
				header.Height, age.Round(time.Second), maxRegistryAge)
		}
		// Waiting for only one block keeps a member that changes its key in each block from delaying others.
		if firstHeight = cmp.Or(firstHeight, header.Height); proof.IsOutdated && header.Height <= firstHeight {
			return fmt.Errorf("block %d has changed a key, which only the next block proves", header.Height)
		}
		return markInvalid(verify(header.ParentStateRoot, proof.Manifest, proof.Registry))
	})
	return err
}
