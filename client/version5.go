package client

import (
	"context"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// Version5Activation tells whether a network has protocol version 5, and since when.
type Version5Activation struct {
	// IsActive means that the network accepts secondary IDs, and no longer the legacy transaction formats.
	IsActive bool
	// Time is that of the first block of version 5, on this network or a predecessor. Every transfer in a legacy
	// format is in an earlier block. It is zero unless IsActive, and for a network that began in version 5.
	Time time.Time
}

// GetVersion5Activation returns the activation, which it verifies. It makes no request once the result is active.
// An inactive result can be outdated, and the network then refuses a legacy format with CodeWrongFormat.
func (c *Client) GetVersion5Activation(ctx context.Context) (activation Version5Activation, _ error) {
	if known := c.version5Activation.Load(); known != nil {
		return *known, nil
	}
	err := c.readRegistryProof(ctx, func(header *types.Header, proof *apitypes.RegistryProof) error {
		activationTime, isRecorded, err := stateproof.VerifyVersion5Time(
			header.ParentStateRoot,
			proof.Manifest,
			proof.Registry,
		)
		activation = Version5Activation{IsActive: header.Rules().HasItemKinds, Time: activationTime}
		if activation.IsActive && !isRecorded {
			// The state is that of the parent, so header is the first of version 5.
			activation.Time = c.config.Genesis.SlotEnd(header.Slot)
		}
		return markInvalid(err)
	})
	if err != nil {
		return Version5Activation{}, err
	}
	if activation.IsActive {
		c.recordVersion5Activation(activation)
	}
	return activation, nil
}

func (c *Client) recordVersion5Activation(activation Version5Activation) {
	c.version5Activation.Store(&activation)
	c.hasItemKinds.Store(true)
}
