package client

import (
	"context"
	"fmt"
	"net/http"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// ErrOtherNetwork reports a node whose genesis hash is not that of Config.Genesis or,
// without one, of the first node that answered. It wraps ErrInvalidResponse.
var ErrOtherNetwork = fmt.Errorf("%w: the node is on another network", ErrInvalidResponse)

// checkNetwork fails if the response to r is from a node of another network.
func (c *nodePool) checkNetwork(ctx context.Context, node *endpoint, r request, response *http.Response) error {
	if text := response.Header.Get(apitypes.GenesisHashHeader); text != "" {
		var hash types.Hash
		if err := hash.UnmarshalText([]byte(text)); err != nil {
			return markInvalid(fmt.Errorf("header %s: %w", apitypes.GenesisHashHeader, err))
		}
		return c.checkGenesisHash(hash)
	}
	// A node of an earlier release names its network only in its status.
	isLedgerAnswer := response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNotFound
	if !isLedgerAnswer || !r.isUnproven || node.isNetworkChecked.Load() {
		return nil
	}
	status, err := c.fetchStatus(ctx, node)
	if err == nil {
		err = c.checkGenesisHash(status.GenesisHash)
	}
	node.isNetworkChecked.Store(err == nil)
	return err
}

// checkGenesisHash makes the first hash the expected one, unless Config.Genesis has set that.
// A zero hash names no network: a proxy has answered with other JSON.
func (c *nodePool) checkGenesisHash(hash types.Hash) error {
	isMissing := hash == types.Hash{}
	if !isMissing && c.networkHash.Load() == nil {
		c.networkHash.CompareAndSwap(nil, &hash)
	}
	switch expected := c.networkHash.Load(); {
	case expected == nil || hash == *expected:
		return nil
	case isMissing:
		return markInvalid(fmt.Errorf("genesis_hash is missing, expected %v", *expected))
	default:
		return fmt.Errorf("%w: its genesis hash is %v, expected %v", ErrOtherNetwork, hash, *expected)
	}
}
