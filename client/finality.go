package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"marlowe.example/marrow/types"
)

const maxCachedFinalityProofs = 128

// cachedFinality lets the requests that one block answers share one verification.
type cachedFinality struct {
	decode func() (*types.FinalityProof, error)

	verification sync.Once
	verdict      error
}

// eraCache holds the verified proofs from era 0 on, for self-contained receipts.
type eraCache struct {
	mutex  sync.Mutex
	proofs []types.EraProof
}

// extend appends what is new in proofs, which start at firstEra, and returns all cached proofs.
func (e *eraCache) extend(firstEra int, proofs []types.EraProof) []types.EraProof {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.proofs = append(e.proofs, proofs[min(len(e.proofs)-firstEra, len(proofs)):]...)
	return e.proofs
}

// verifyEncodedFinality decodes and verifies a finality proof, once per distinct encoding.
func (c *Client) verifyEncodedFinality(ctx context.Context, current *attempt, encoded []byte) (*types.FinalityProof, error) {
	key := string(encoded)
	cached, isCached := c.finalityProofs.Peek(key)
	if !isCached {
		cached = &cachedFinality{decode: sync.OnceValues(func() (*types.FinalityProof, error) {
			proof := new(types.FinalityProof)
			return proof, markInvalid(json.Unmarshal([]byte(key), proof))
		})}
		if previous, exists, _ := c.finalityProofs.PeekOrAdd(key, cached); exists {
			cached = previous
		}
	}
	proof, err := cached.decode()
	if err != nil {
		return nil, err
	}
	verifier := c.config.Verifier
	for era := verifier.LatestEra(); era < proof.Header.Era(); era = verifier.LatestEra() {
		if _, err := c.fetchEras(ctx, current, era); err != nil {
			return nil, err
		}
	}
	cached.verification.Do(func() {
		if cached.verdict = markInvalid(verifier.VerifyFinality(proof)); cached.verdict == nil {
			c.raiseVerifiedHeight(proof.ProvenHeader().Height)
		}
	})
	return proof, cached.verdict
}

func (c *Client) raiseVerifiedHeight(height uint64) {
	for {
		if known := c.verifiedHeight.Load(); known >= height || c.verifiedHeight.CompareAndSwap(known, height) {
			return
		}
	}
}

// fetchEras returns at least one verified era proof, starting at firstEra.
func (c *Client) fetchEras(ctx context.Context, current *attempt, firstEra uint64) ([]types.EraProof, error) {
	page, err := fetchJSON[EraList](ctx, c, current, request{path: formatErasPath(firstEra)})
	if err != nil {
		return nil, err
	}
	if len(page.Eras) == 0 || page.Eras[0].Finality.Header.Era() != firstEra {
		return nil, fmt.Errorf("%w: the proof of era %d is missing", ErrInvalidResponse, firstEra)
	}
	return page.Eras, markInvalid(c.config.Verifier.AddEras(page.Eras))
}

func formatErasPath(firstEra uint64) string { return fmt.Sprintf("/v1/eras?from=%d", firstEra) }

// AttachEras sets receipt.Eras, so that the receipt verifies with only the
// genesis file. It makes a request only for eras that are not cached.
func (c *Client) AttachEras(ctx context.Context, receipt *types.Receipt) error {
	if c.config.Genesis == nil {
		return ErrNoGenesis
	}
	if receipt == nil || receipt.Finality == nil {
		return errors.New("receipt has no finality proof")
	}
	era, eras := receipt.Finality.Header.Era(), c.eras.extend(0, nil)
	for uint64(len(eras)) < era {
		err := c.retry(ctx, func(current *attempt) error {
			page, err := c.fetchEras(ctx, current, uint64(len(eras)))
			if err == nil {
				eras = c.eras.extend(len(eras), page)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	receipt.Eras = slices.Clip(eras[:era])
	return nil
}
