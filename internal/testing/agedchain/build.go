// Package agedchain builds a devnet that has a long history, without consensus, and
// measures what that history costs.
package agedchain

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/internal/devnet"
	"marlowe.example/marrow/internal/history"
	"marlowe.example/marrow/internal/home"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/store"
	"marlowe.example/marrow/internal/testnet"
	"marlowe.example/marrow/internal/testnet/testchain"
	"marlowe.example/marrow/types"
)

const pollInterval = 10 * time.Millisecond

// Spec describes a chain.
type Spec struct {
	Network devnet.Spec
	// The transfers have the IDs that FormatID returns, and amounts of one minor unit.
	TransferCount, TransfersPerBlock, TransfersPerTransaction int
}

func (s *Spec) countBlocks() int {
	return (s.TransferCount + s.TransfersPerBlock - 1) / s.TransfersPerBlock
}

// Build creates a devnet in directory whose last block has the present time. Node 0 gets
// all blocks and their index. The others get the last snapshot, and backfill when they run.
func Build(ctx context.Context, directory string, spec Spec) (_ *devnet.Network, err error) {
	if min(spec.TransferCount, spec.TransfersPerBlock, spec.TransfersPerTransaction) < 1 || spec.TransfersPerBlock > maxTransfersPerBlock || spec.TransfersPerTransaction > transfersPerBatch {
		return nil, fmt.Errorf("expected at least 1 transfer, 1 to %d per block and 1 to %d per transaction", maxTransfersPerBlock, transfersPerBatch)
	}
	if spec.Network, err = spec.Network.Complete(); err != nil {
		return nil, err
	}
	// One more block finalizes the snapshot's root.
	spec.Network.GenesisAge = time.Duration(spec.countBlocks()+1) * spec.Network.Slot
	network, err := devnet.Create(directory, spec.Network)
	if err != nil {
		return nil, err
	}
	b := builder{spec: spec}
	if err := b.loadKeys(network); err != nil {
		return nil, err
	}
	if b.blocks, err = openStore(b.homes[0]); err != nil {
		return nil, err
	}
	return network, errors.Join(b.buildChain(ctx), b.blocks.Close())
}

type builder struct {
	spec   Spec
	homes  []*home.Home
	chain  *testchain.Chain
	blocks *store.Store
	index  *history.Index
}

func (b *builder) loadKeys(network *devnet.Network) (err error) {
	keys := &testnet.Network{Genesis: network.Genesis, GenesisHash: network.Genesis.Hash(), Scheme: bls.NewScheme()}
	if keys.MemberKeys, err = network.ReadMemberKeys(); err != nil {
		return err
	}
	for _, listed := range network.Nodes {
		h, err := home.Load(network.ResolvePath(listed.Home))
		if err != nil {
			return err
		}
		b.homes, keys.Signers = append(b.homes, h), append(keys.Signers, h.ValidatorKey)
		keys.TransportKeys = append(keys.TransportKeys, h.TransportKey)
	}
	b.chain = testchain.New(keys)
	return nil
}

func openStore(h *home.Home) (*store.Store, error) {
	return store.Open(vfs.Default, filepath.Join(h.DataDirectory(), replica.BlocksDirectory), h.Genesis)
}

func openIndex(fs vfs.FS, h *home.Home, blocks *store.Store, state history.Ledger) (*history.Index, error) {
	return history.Open(fs, filepath.Join(h.DataDirectory(), node.HistoryDirectory), h.Genesis, blocks, state, history.Options{})
}

func (b *builder) buildChain(ctx context.Context) (err error) {
	if b.index, err = openIndex(vfs.Default, b.homes[0], b.blocks, b.chain.Ledger); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.index.Close()) }()
	for batches := range generateBlocks(b.chain.Network, &b.spec) {
		if err := errors.Join(b.appendBlock(batches), waitUntil(ctx, b.index.IsComplete)); err != nil {
			return err
		}
	}
	if err := errors.Join(b.writeSnapshots(), b.appendBlock(nil)); err != nil {
		return err
	}
	return waitUntil(ctx, b.index.IsIdle)
}

func (b *builder) appendBlock(batches [][]byte) error {
	set := b.chain.Ledger.Registry().Set
	finalized := b.chain.AppendBlock(batches...)
	b.chain.Blocks = nil
	err := errors.Join(b.blocks.AppendBlock(finalized.Block, nil), b.blocks.Finalize(&b.chain.Tip, set.ListChanges(finalized.Result.Registry.Set)))
	if err == nil && b.blocks.IsCheckpointDue() {
		err = b.blocks.WriteCheckpoint()
	}
	b.index.Publish(finalized)
	return err
}

func (b *builder) writeSnapshots() error {
	snapshot := b.chain.Ledger.Snapshot()
	for _, h := range b.homes[1:] {
		blocks, err := openStore(h)
		if err != nil {
			return err
		}
		if err := errors.Join(installSnapshot(blocks, &b.chain.Tip, snapshot), blocks.Close()); err != nil {
			return err
		}
	}
	return b.blocks.WriteSnapshot(b.chain.Tip.Header.Height, snapshot.Root, snapshot)
}

func installSnapshot(blocks *store.Store, finality *types.Justification, snapshot *ledger.Snapshot) error {
	writer, err := blocks.CreateSnapshot(finality, snapshot.Root)
	if err != nil {
		return err
	}
	if _, err := snapshot.WriteTo(writer); err != nil {
		return errors.Join(err, writer.Abort())
	}
	return writer.Install()
}

func waitUntil(ctx context.Context, condition func() bool) error {
	for ctx.Err() == nil && !condition() {
		time.Sleep(pollInterval)
	}
	return ctx.Err()
}
