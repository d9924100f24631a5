// Package audit checks the block stores of stopped nodes. It never writes to them.
package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/storage/prunedheaders"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// Auditor audits the stores of one network.
type Auditor struct {
	FS      vfs.FS
	Genesis *types.Genesis
	Scheme  bls.Scheme
	// GenesisFiles is the directory of the genesis file. Only a successor network needs it.
	GenesisFiles fs.FS
	// FetchBlock, unless nil, supplies pruned blocks. CheckDirectory then replays from genesis.
	FetchBlock BlockFetcher
	// FetchHeader, unless nil, supplies pruned headers. It is required with FetchBlock.
	FetchHeader HeaderFetcher
	// OnProgress, unless nil, is called after each block of CheckDirectory.
	OnProgress func(height, tipHeight uint64)
}

// BlockFetcher returns the block of header, whose body it has checked.
type BlockFetcher func(ctx context.Context, header *types.Header) (*types.Block, error)

// HeaderFetcher returns the unverified header at height, with its path to the block at historyHeight.
type HeaderFetcher func(height, historyHeight uint64) (*blockstore.ProvenHeader, error)

var errNoHeaderFetcher = errors.New("pass --node with the URL of any running node")

// OpenHistory opens the store in directory. Its pruned headers come from FetchHeader, and are verified.
func (a *Auditor) OpenHistory(directory string) (*blockstore.View, error) {
	store, err := blockstore.OpenReadOnly(a.FS, directory, a.Genesis)
	if err != nil {
		return nil, err
	}
	proofs := prover.New(prover.Config{Genesis: a.Genesis, Scheme: a.Scheme, Blocks: store})
	fetcher := prunedheaders.NewFetcher(store, proofs, nil)
	fetcher.Connect(prunedheaders.Transport{Fetch: func(height, historyHeight uint64, verify func([]byte) error) error {
		if a.FetchHeader == nil {
			return errNoHeaderFetcher
		}
		proven, err := a.FetchHeader(height, historyHeight)
		if err != nil {
			return err
		}
		return verify(codec.Encode(proven))
	}})
	return fetcher.GetBlockingView(), nil
}

// ReadBlock returns the block at height from store, or from FetchBlock if it is pruned.
func (a *Auditor) ReadBlock(ctx context.Context, store *blockstore.View, height uint64) (*types.Block, error) {
	block, err := store.ReadBlock(height)
	if !errors.Is(err, blockstore.ErrPruned) || a.FetchBlock == nil {
		return block, err
	}
	header, err := store.ReadHeader(height)
	if err != nil {
		return nil, err
	}
	return a.FetchBlock(ctx, header)
}

// Summary describes a history that passed every check.
type Summary struct {
	Height uint64     `json:"height"`
	Hash   types.Hash `json:"hash"`
	// BaseHeight is 0, or for a pruned store the height of the snapshot that the
	// replay started from. Up to it, the retained blocks and proofs were checked, but not executed.
	BaseHeight uint64 `json:"base_height"`
	// EntryCounts counts the replayed entries by kind.
	EntryCounts map[types.EntryKind]uint64 `json:"entry_counts"`
	// Supply is the decimal sum of all balances and deposits.
	Supply string `json:"supply"`
	// TotalStake is the decimal stake of the validator set after the last block.
	TotalStake string `json:"total_stake"`
}

// CheckDirectory replays the store in directory. It checks certificates,
// signatures, results, state roots, the supply, and entries against balances.
// If data is unreadable, its error names all of it.
func (a *Auditor) CheckDirectory(ctx context.Context, directory string) (*Summary, error) {
	summary, err := a.replayDirectory(ctx, directory)
	return summary, a.explainFailure(ctx, directory, err)
}

func (a *Auditor) replayDirectory(ctx context.Context, directory string) (*Summary, error) {
	if err := a.Genesis.VerifyPossession(a.Scheme); err != nil {
		return nil, err
	}
	history, err := a.OpenHistory(directory)
	if err != nil {
		return nil, err
	}
	defer history.Close()
	if err := history.CheckTip(); err != nil {
		return nil, err
	}
	if len(listSnapshotDamage(history.Store)) > 0 {
		return nil, fmt.Errorf("a snapshot: %w", blockstore.ErrNotFound)
	}
	state, err := a.openLedger(history)
	if err == nil && history.PrunedHeight() > 0 && a.FetchBlock == nil {
		err = restoreSnapshot(history, state, history.ListSnapshots()[0])
	}
	if err != nil {
		return nil, err
	}
	return a.replayHistory(ctx, history, state)
}

// CompareDirectories returns the fork report for the stores in two directories,
// or nil if one history is a prefix of the other.
func (a *Auditor) CompareDirectories(firstDirectory, secondDirectory string) (*types.ForkReport, error) {
	var histories []*blockstore.View
	for _, directory := range []string{firstDirectory, secondDirectory} {
		history, err := a.OpenHistory(directory)
		if err != nil {
			return nil, err
		}
		defer history.Close()
		histories = append(histories, history)
	}
	height, err := FindForkHeight(histories[0], histories[1])
	if height == 0 {
		return nil, err
	}
	other, err := voteindex.ReadBranch(histories[1], height)
	if err != nil {
		return nil, err
	}
	proofs, err := a.openProver(histories[0])
	if err != nil {
		return nil, err
	}
	report, err := voteindex.BuildForkReport(a.Genesis, a.Scheme, proofs, other)
	if err != nil {
		return nil, fmt.Errorf("histories differ at height %d, but yield no fork report: %w", height, err)
	}
	return report, nil
}

func (a *Auditor) openLedger(history *blockstore.View) (*ledger.Ledger, error) {
	proofs := prover.New(prover.Config{Genesis: a.Genesis, Scheme: a.Scheme, Blocks: history})
	return ledger.Open(a.Genesis, a.Scheme, a.GenesisFiles, proofs.ReadHistory)
}

// openProver replays history from its newest snapshot if validators have joined,
// because only the registry has their proofs of possession.
func (a *Auditor) openProver(history *blockstore.View) (*prover.Prover, error) {
	state, err := a.openLedger(history)
	if err != nil {
		return nil, err
	}
	proofs := prover.New(prover.Config{Genesis: a.Genesis, Scheme: a.Scheme, Blocks: history, GetRegistry: state.Registry})
	if history.Tip().Header.KeysHash != state.Registry().KeysHash {
		ctx := &loop.Context{Genesis: a.Genesis, GenesisHash: a.Genesis.Hash(), Scheme: a.Scheme, Logger: slog.New(slog.DiscardHandler)}
		_, err = chain.Open(ctx, history.Store, state, func() {})
	}
	return proofs, err
}

// FindForkHeight returns the first height at which the histories differ, or 0.
func FindForkHeight(first, second *blockstore.View) (uint64, error) {
	search := voteindex.ForkSearch{High: min(first.Tip().Header.Height, second.Tip().Header.Height)}
	firstHeader, firstErr := first.ReadHeader(search.High)
	secondHeader, secondErr := second.ReadHeader(search.High)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return 0, fmt.Errorf("cannot compare the histories at height %d: %w", search.High, err)
	}
	if *firstHeader == *secondHeader {
		return 0, nil
	}
	for !search.IsDone() {
		if heights := search.ListHeights(); !search.NarrowRange(voteindex.ReadHashes(first, heights), voteindex.ReadHashes(second, heights)) {
			return 0, fmt.Errorf("header %d is no longer readable", search.High)
		}
	}
	return search.High, nil
}
