package client

import (
	"context"
	"fmt"

	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const stepsPathFormat = "/v1/steps?from_era=%d"

// followSets advances the client's own verifier.
func (c *finalityVerifier) followSets(ctx context.Context, current *attempt) error {
	return runExclusively(ctx, c.checkpointSemaphore, func() error {
		return c.advanceVerifier(ctx, current, c.config.Verifier, func(checkpoint *verify.Checkpoint) {
			c.raiseVerifiedHeight(checkpoint.Header.Height)
			if c.config.OnCheckpoint != nil && current.disputedHeight == 0 {
				c.config.OnCheckpoint(checkpoint)
			}
		})
	})
}

// advanceVerifier adds the steps to the node's current validator set.
func (c *finalityVerifier) advanceVerifier(ctx context.Context, current *attempt, verifier *verify.Verifier, onAdvance func(*verify.Checkpoint)) error {
	for {
		era := verifier.LatestEra()
		page, err := fetchProof[StepList](ctx, c.nodePool, current, stepsPathFormat, era)
		if err != nil || page.CurrentEra <= era {
			return err
		}
		if err := verifier.AddSteps(era, page.Steps); err != nil {
			return markInvalid(err)
		}
		checkpoint, err := verifier.ExportCheckpoint(verifier.LatestEra())
		if err != nil || checkpoint.Era == era {
			return fmt.Errorf("%w: the step from era %d is missing", ErrInvalidResponse, era)
		}
		if onAdvance(checkpoint); checkpoint.Era >= page.CurrentEra {
			return nil
		}
	}
}

// PrefetchSteps does ahead of time the work that the next outcome needs, and with a
// verifier that is not nil that of AttachSteps. Call it while a submission waits. It
// makes one attempt and reports no error, because those calls repeat what is missing.
func (c *Client) PrefetchSteps(ctx context.Context, verifier *verify.Verifier) {
	current := &attempt{endpoint: c.endpoints[c.preferredIndex.Load()]}
	if c.config.Genesis != nil && c.followSets(ctx, current) == nil && verifier != nil && verifier != c.config.Verifier && verifier.RootEra() == 0 {
		// The copy shares only the cache of signature checks, so false steps cannot bind verifier.
		_ = c.advanceVerifier(ctx, current, verifier.NewGenesisVerifier(), func(*verify.Checkpoint) {})
	}
}

// fetchFinalHeader returns the header that the node proves for height.
func (c *finalityVerifier) fetchFinalHeader(ctx context.Context, current *attempt, height uint64) (*types.Header, error) {
	if height == 0 {
		return new(c.config.Genesis.Header()), nil
	}
	current.requireHeight(height)
	encoded, err := c.fetchBytes(ctx, current, request{path: formatFinalityPath(height)})
	if GetCode(err) == CodeNotFound {
		return nil, fmt.Errorf("%w: the node has no finality proof of block %d", ErrInvalidResponse, height)
	} else if err != nil {
		return nil, err
	}
	proof, err := c.verifyEncodedFinality(ctx, current, encoded)
	if err != nil {
		return nil, err
	}
	header := *proof.ProvenHeader()
	if header.Height != height {
		return nil, fmt.Errorf("%w: finality proof is for block %d, expected %d", ErrInvalidResponse, header.Height, height)
	}
	return &header, nil
}

// GetCheckpoint returns the verified current validator set, with the latest header
// and the validators' addresses. Only the addresses and transport keys are unverified.
func (c *Client) GetCheckpoint(ctx context.Context) (checkpoint *verify.Checkpoint, err error) {
	if c.config.Genesis == nil {
		return nil, ErrNoGenesis
	}
	_, err = callChecked(ctx, c.nodePool, "/v1/validators", nil, func(current *attempt, list *ValidatorList) (err error) {
		if checkpoint, err = c.fetchCheckpoint(ctx, current, list.Height); err != nil {
			return err
		}
		set, err := checkpoint.BuildSet(c.config.Genesis)
		for _, validator := range list.Validators {
			if err == nil && set.Find(validator.Index) != nil {
				checkpoint.Peers = append(checkpoint.Peers, verify.Peer{ID: validator.Index, TransportKey: validator.TransportKey, Addresses: validator.Addresses})
			}
		}
		return err
	})
	return checkpoint, err
}

// fetchCheckpoint has the header at height, unless a later era has started.
func (c *finalityVerifier) fetchCheckpoint(ctx context.Context, current *attempt, height uint64) (*verify.Checkpoint, error) {
	if err := c.followSets(ctx, current); err != nil {
		return nil, err
	}
	header, err := c.fetchFinalHeader(ctx, current, height)
	if err != nil {
		return nil, err
	}
	checkpoint, err := c.config.Verifier.ExportCheckpoint(c.config.Verifier.LatestEra())
	if err == nil && header.NextEra() == checkpoint.Era {
		checkpoint.Header = new(*header)
	}
	return checkpoint, err
}
