package audit

import (
	"context"
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// replay is the state of one CheckDirectory.
type replay struct {
	history   *blockstore.View
	readBlock func(height uint64) (*types.Block, error)
	verifier  *verify.Verifier
	replayer  *chain.Replayer
	// balances are derived from entries alone.
	balances balanceTable
	summary  Summary
}

// replayHistory checks all blocks, and executes those above the height of state.
func (a *Auditor) replayHistory(ctx context.Context, history *blockstore.View, state *ledger.Ledger) (*Summary, error) {
	r, err := a.newReplay(history, state)
	if err != nil {
		return nil, err
	}
	r.readBlock = func(height uint64) (*types.Block, error) { return a.ReadBlock(ctx, history, height) }
	firstHeight := uint64(1)
	if r.summary.BaseHeight > 0 {
		if firstHeight, err = r.skipPrunedHeaders(); err != nil {
			return nil, err
		}
	}
	for height, tipHeight := firstHeight, history.Tip().Header.Height; height <= tipHeight; height++ {
		if err := errors.Join(ctx.Err(), r.checkBlock(height)); err != nil {
			return nil, fmt.Errorf("block %d: %w", height, err)
		}
		if a.OnProgress != nil {
			a.OnProgress(height, tipHeight)
		}
	}
	supply, err := state.SumSupply()
	if err = errors.Join(err, r.balances.compareWithLedger(state)); err != nil {
		return nil, err
	}
	r.summary.Supply = types.FormatAmount(supply.Amount, a.Genesis.Decimals)
	r.summary.TotalStake = types.FormatAmount(state.Registry().Set.TotalStake(), a.Genesis.Decimals)
	return &r.summary, nil
}

// skipPrunedHeaders verifies the era proofs up to the first retained header, and returns its height.
func (r *replay) skipPrunedHeaders() (uint64, error) {
	height := r.history.FirstHeaderHeight()
	if height == 1 {
		return height, nil
	}
	first, err := r.history.ReadHeader(height)
	if err != nil {
		return 0, fmt.Errorf("block %d is damaged or not yet backfilled: %w", height, err)
	}
	for era := range first.Era() {
		ending, err := r.history.ReadEraProof(era)
		if err == nil {
			err = r.verifier.AddEras([]types.EraProof{*ending})
		}
		if err != nil {
			return 0, err
		}
	}
	r.summary.Hash = first.ParentHash
	return height, nil
}

// restoreSnapshot checks the snapshot against the next finalized header, and not
// against the root in its own file.
func restoreSnapshot(history *blockstore.View, state *ledger.Ledger, height uint64) error {
	child, err := history.ReadHeader(height + 1)
	if err != nil {
		return fmt.Errorf("read the state root of snapshot %d: %w", height, err)
	}
	snapshot, err := history.OpenSnapshot(height)
	if err != nil {
		return err
	}
	return errors.Join(state.Restore(snapshot, child.ParentStateRoot), snapshot.Close())
}

// StartReplay returns the ledger of the snapshot at height, or of genesis for 0, and a
// replayer for the blocks after it.
func (a *Auditor) StartReplay(history *blockstore.View, height uint64) (*ledger.Ledger, *chain.Replayer, error) {
	state, err := a.openLedger(history)
	if err == nil && height > 0 {
		err = restoreSnapshot(history, state, height)
	}
	if err != nil {
		return nil, nil, err
	}
	replayer, err := a.newReplayer(history, state)
	return state, replayer, err
}

func (a *Auditor) newReplayer(history *blockstore.View, state *ledger.Ledger) (*chain.Replayer, error) {
	base, err := history.ReadHeader(state.Registry().Height)
	if err != nil {
		return nil, err
	}
	proofs := prover.New(prover.Config{Genesis: a.Genesis, Scheme: a.Scheme, Blocks: history})
	set, err := proofs.ReadSet(base.Era())
	if err != nil {
		return nil, err
	}
	return chain.NewReplayer(a.Genesis, a.Scheme, state, base, set), nil
}

func (a *Auditor) newReplay(history *blockstore.View, state *ledger.Ledger) (*replay, error) {
	replayer, err := a.newReplayer(history, state)
	if err != nil {
		return nil, err
	}
	balances, err := readBalances(state)
	genesisHeader := a.Genesis.Header()
	return &replay{
		history: history, verifier: verify.NewWithScheme(a.Genesis, a.Scheme), balances: balances,
		replayer: replayer,
		summary:  Summary{Hash: genesisHeader.Hash(), BaseHeight: state.Registry().Height, EntryCounts: map[types.EntryKind]uint64{}},
	}, err
}

func (r *replay) checkBlock(height uint64) error {
	readBlock, isReplayed := r.history.ReadBlockWithoutBody, height > r.summary.BaseHeight
	hasBody := isReplayed || height > r.history.PrunedHeight()
	if hasBody {
		readBlock = r.readBlock
	}
	block, err := readBlock(height)
	if err != nil {
		return fmt.Errorf("it is damaged or not yet backfilled: %w", err)
	}
	if block.Header.ParentHash != r.summary.Hash {
		return fmt.Errorf("header %d has parent_hash %v, but the previous block has the hash %v", height, block.Header.ParentHash, r.summary.Hash)
	}
	if votesHash := block.Votes.Hash(); block.Header.VotesHash != votesHash {
		return fmt.Errorf("header %d has votes_hash %v, but the stored votes have the hash %v", height, block.Header.VotesHash, votesHash)
	}
	r.summary.Height, r.summary.Hash = height, block.Header.Hash()
	if err := r.checkProofs(&block.Header); err != nil || !hasBody {
		return err
	}
	if err := block.CheckBody(); err != nil || !isReplayed {
		return err
	}
	if err := r.replayer.ApplyBlock(block); err != nil {
		return err
	}
	return r.balances.applyEntries(block.Entries(), func(entry *types.Entry) { r.summary.EntryCounts[entry.Kind]++ })
}

// checkProofs verifies the proofs that the node would serve for header.
func (r *replay) checkProofs(header *types.Header) error {
	proof, err := r.history.ReadFinalityProof(header.Height)
	if err != nil {
		return err
	}
	if *proof.ProvenHeader() != *header {
		return errors.New("stored finality proof is for another block")
	}
	if err := r.verifier.VerifyFinality(proof); err != nil || !header.EndsEra {
		return err
	}
	ending, err := r.history.ReadEraProof(header.Era())
	if err != nil {
		return err
	}
	if ending.Finality.Header != *header {
		return errors.New("stored era proof is for another block")
	}
	return r.verifier.AddEras([]types.EraProof{*ending})
}
