package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const (
	maxCachedFinalityProofs = 128
	maxCachedHeaders        = 1024
	maxCachedChainProofs    = 32
	maxConcurrentProofs     = 8
)

// sharedResult lets concurrent calls share one computation, which is repeated only
// after an error.
type sharedResult[T any] struct {
	semaphore chan struct{}
	value     atomic.Pointer[T]
}

// computeShared returns the value of key in cache, and calls compute if it has none.
func computeShared[K comparable, T any](ctx context.Context, cache *lru.Cache[K, *sharedResult[T]], key K, compute func() (*T, error)) (*T, error) {
	shared, isCached := cache.Peek(key)
	if !isCached {
		shared = &sharedResult[T]{semaphore: make(chan struct{}, 1)}
		if previous, exists, _ := cache.PeekOrAdd(key, shared); exists {
			shared = previous
		}
	}
	if value := shared.value.Load(); value != nil {
		return value, nil
	}
	err := runExclusively(ctx, shared.semaphore, func() error {
		if shared.value.Load() != nil {
			return nil
		}
		value, err := compute()
		if err == nil {
			shared.value.Store(value)
		}
		return err
	})
	return shared.value.Load(), err
}

func runExclusively(ctx context.Context, semaphore chan struct{}, run func() error) error {
	select {
	case semaphore <- struct{}{}:
		defer func() { <-semaphore }()
		return run()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// verifyEncodedFinality decodes and verifies a finality proof, once per distinct encoding.
func (c *finalityVerifier) verifyEncodedFinality(ctx context.Context, current *attempt, encoded []byte) (*types.FinalityProof, error) {
	return computeShared(ctx, c.finalityProofs, string(encoded), func() (*types.FinalityProof, error) {
		proof := new(types.FinalityProof)
		if err := verify.DecodeStrict(encoded, proof); err != nil {
			return nil, markInvalid(err)
		}
		return c.verifyFinality(ctx, current, proof)
	})
}

// verifyFinalityList is verifyEncodedFinality for the proofCount proofs of one response. Each block of an earlier
// era needs a request, so they run concurrently, and the call's next attempt repeats none that has succeeded.
func (c *finalityVerifier) verifyFinalityList(ctx context.Context, current *attempt, proofCount int, getEncoded func(index int) []byte) (proofs []*types.FinalityProof, err error) {
	proofs = make([]*types.FinalityProof, proofCount)
	if proofCount == 1 {
		proofs[0], err = c.verifyEncodedFinality(ctx, current, getEncoded(0))
		return proofs, err
	}
	// A failure lets the started requests finish, so that each attempt makes progress.
	var group errgroup.Group
	var hasFailed atomic.Bool
	group.SetLimit(maxConcurrentProofs)
	for index := 0; index < proofCount && !hasFailed.Load(); index++ {
		if proofs[index] = current.verifiedProofs[string(getEncoded(index))]; proofs[index] != nil {
			continue
		}
		group.Go(func() (err error) {
			// Each response writes to its attempt.
			if proofs[index], err = c.verifyEncodedFinality(ctx, new(*current), getEncoded(index)); err != nil {
				hasFailed.Store(true)
			}
			return err
		})
	}
	if err = group.Wait(); err == nil {
		return proofs, nil
	}
	if current.verifiedProofs == nil {
		current.verifiedProofs = map[string]*types.FinalityProof{}
	}
	for index, proof := range proofs {
		// Each node can have its own encoding. The limit bounds a node that varies it.
		if proof != nil && len(current.verifiedProofs) < proofCount*len(c.endpoints) {
			current.verifiedProofs[string(getEncoded(index))] = proof
		}
	}
	return nil, err
}

// verifyFinality returns what it has verified of proof. It trusts only the newest
// validator set, because the keys of an earlier one may have been withdrawn.
func (c *finalityVerifier) verifyFinality(ctx context.Context, current *attempt, proof *types.FinalityProof) (*types.FinalityProof, error) {
	verifier := c.config.Verifier
	if proof.Header.Era() > verifier.LatestEra() {
		current.requireHeight(proof.Header.Height)
		if err := c.followSets(ctx, current); err != nil {
			return nil, err
		}
	}
	if era := verifier.LatestEra(); era != proof.Header.Era() || len(proof.Certificates) == 0 {
		chainProof, err := c.fetchChainProof(ctx, current, verifier, era, proof.ProvenHeader())
		if header := proof.ProvenHeader(); GetCode(err) == CodeHistoryIncomplete {
			// A chain that has halted under protocol version 1 never gets a history root.
			if descendant := c.findVersion1Descendant(era, header); descendant != nil {
				chainProof = &ChainProof{Finality: types.FinalityProof{Justification: types.Justification{Header: *header}}}
				err = c.verifyAncestor(ctx, current, descendant, header)
			}
		}
		if err != nil {
			return nil, err
		}
		proof = &chainProof.Finality
	} else if err := verifier.VerifyFinality(proof); err != nil {
		return nil, markInvalid(err)
	}
	c.raiseVerifiedHeight(proof.ProvenHeader().Height)
	return proof, nil
}

// VerifyFinality checks that proof.ProvenHeader() is final. It makes requests unless
// the block is in the era of the client's checkpoint.
func (c *Client) VerifyFinality(ctx context.Context, proof *types.FinalityProof) error {
	if c.config.Genesis == nil {
		return ErrNoGenesis
	}
	return c.retry(ctx, func(current *attempt) error {
		_, err := c.verifyFinality(ctx, current, proof)
		return err
	})
}

func (c *finalityVerifier) raiseVerifiedHeight(height uint64) {
	for {
		if known := c.verifiedHeight.Load(); known >= height || c.verifiedHeight.CompareAndSwap(known, height) {
			return
		}
	}
}

// fetchProof is fetchJSON for a proof. Its memory is proportional to the response.
func fetchProof[T any](ctx context.Context, c *nodePool, current *attempt, pathFormat string, arguments ...any) (*T, error) {
	data, err := c.fetchBytes(ctx, current, request{path: fmt.Sprintf(pathFormat, arguments...)})
	if err != nil {
		return nil, err
	}
	proof := new(T)
	return proof, markInvalid(verify.DecodeStrict(data, proof))
}

// fetchChainProof returns a proof of header that verifier has accepted from fromEra.
func (c *finalityVerifier) fetchChainProof(ctx context.Context, current *attempt, verifier *verify.Verifier, fromEra uint64, header *types.Header) (*ChainProof, error) {
	current.requireHeight(header.Height)
	proof, err := fetchProof[ChainProof](ctx, c.nodePool, current, "/v1/blocks/%d/proof?from_era=%d", header.Height, fromEra)
	if GetCode(err) == CodeNotFound || (err == nil && *proof.Finality.ProvenHeader() != *header) {
		return nil, fmt.Errorf("%w: block %v is not the node's block %d", ErrInvalidResponse, header.Hash(), header.Height)
	} else if err != nil {
		return nil, err
	}
	return proof, markInvalid(verifier.VerifyBlock(fromEra, &proof.Finality, proof.Steps))
}

// fetchSetProof returns a proof from the steps to the current set, which a node has
// before it has backfilled the block. It returns nil unless verifier accepts it.
func (c *finalityVerifier) fetchSetProof(ctx context.Context, current *attempt, verifier *verify.Verifier, finality *types.FinalityProof) *ChainProof {
	page, err := fetchProof[StepList](ctx, c.nodePool, current, stepsPathFormat, verifier.RootEra())
	if err != nil || verifier.VerifyBlock(0, finality, page.Steps) != nil {
		return nil
	}
	return &ChainProof{Finality: *finality, Steps: page.Steps}
}

// chainProofKey includes the newest era, because a later checkpoint needs a later proof.
type chainProofKey struct {
	blockHash          types.Hash
	fromEra, latestEra uint64
}

// AttachEras sets receipt.Finality and receipt.Steps, which are then shared and
// read-only. The receipt verifies with only the genesis file, and from every
// checkpoint that exists now. It makes one request per block.
func (c *Client) AttachEras(ctx context.Context, receipt *types.Receipt) error {
	if c.config.Genesis == nil {
		return ErrNoGenesis
	}
	return c.AttachSteps(ctx, receipt, c.getGenesisVerifier())
}

// AttachSteps is AttachEras for a recipient that has the root of trust of verifier,
// or a later checkpoint. The size of the receipt depends only on the eras since then.
func (c *Client) AttachSteps(ctx context.Context, receipt *types.Receipt, verifier *verify.Verifier) error {
	if c.config.Genesis == nil {
		return ErrNoGenesis
	}
	if receipt == nil || receipt.Finality == nil {
		return errors.New("receipt has no finality proof")
	}
	header := receipt.Finality.ProvenHeader()
	key := chainProofKey{blockHash: header.Hash(), fromEra: verifier.RootEra(), latestEra: c.config.Verifier.LatestEra()}
	proof, err := computeShared(ctx, c.chainProofs, key, func() (proof *ChainProof, err error) {
		err = c.retry(ctx, func(current *attempt) (err error) {
			proof, err = c.fetchChainProof(ctx, current, verifier, key.fromEra, header)
			if GetCode(err) == CodeHistoryIncomplete {
				if proof = c.fetchSetProof(ctx, current, verifier, receipt.Finality); proof != nil {
					return nil
				}
			}
			return err
		})
		return proof, err
	})
	if err == nil {
		receipt.Finality, receipt.Eras, receipt.Steps = &proof.Finality, nil, proof.Steps
	}
	return err
}
