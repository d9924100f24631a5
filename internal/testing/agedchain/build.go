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

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const pollInterval = 10 * time.Millisecond

// Spec describes a chain.
type Spec struct {
	Network devnet.Spec
	// The transfers have the IDs that FormatID returns, and amounts from 1 to MaxAmount minor units, or of 1.
	TransferCount, TransfersPerBlock, TransfersPerTransaction int
	MaxAmount                                                 uint64
	// SyntheticIDCount further IDs are in no block. The nodes that keep all IDs get them, and every node gets an
	// average member's share as its own member's. They take 11 bytes each, which the homes share as hard links.
	SyntheticIDCount uint64
	// EraCount stake changes follow the transfers, each in a block of its own.
	EraCount int
	// ReplacesValidators spends two eras per validator on replacing it by a new member's.
	ReplacesValidators bool
	// Participation is that of Builder.
	Participation float64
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
	if spec.ReplacesValidators {
		spec.Network.MemberCount = max(spec.Network.MemberCount, 2*spec.Network.ValidatorCount)
	}
	if spec.Network, err = spec.Network.Complete(); err != nil {
		return nil, err
	}
	if err := spec.validateEras(); err != nil {
		return nil, err
	}
	// One more block finalizes the snapshot's root.
	spec.Network.GenesisAge = time.Duration(spec.countBlocks()+spec.EraCount+min(spec.EraCount, 1)+1) * spec.Network.Slot
	network, err := devnet.Create(directory, spec.Network)
	if err != nil {
		return nil, err
	}
	b := devnetBuilder{spec: spec, network: network}
	keys, err := b.loadKeys()
	if err != nil {
		return nil, err
	}
	blocks, err := openStore(b.homes[0])
	if err != nil {
		return nil, err
	}
	b.Builder = NewBuilder(keys, blocks)
	b.Participation = spec.Participation
	return network, errors.Join(b.buildChain(ctx), b.Store.Close())
}

type devnetBuilder struct {
	*Builder
	spec    Spec
	homes   []*home.Home
	network *devnet.Network
	index   *history.Index
}

func (b *devnetBuilder) loadKeys() (keys *testnet.Network, err error) {
	keys = &testnet.Network{Genesis: b.network.Genesis, Scheme: bls.NewScheme()}
	if keys.MemberKeys, err = b.network.ReadMemberKeys(); err != nil {
		return nil, err
	}
	for _, listed := range b.network.Nodes {
		h := &home.Home{Directory: b.network.ResolvePath(listed.Home), Genesis: keys.Genesis}
		if err := h.LoadConfigAndKeys(); err != nil {
			return nil, err
		}
		b.homes, keys.Signers = append(b.homes, h), append(keys.Signers, h.ValidatorKey)
		keys.TransportKeys = append(keys.TransportKeys, h.TransportKey)
	}
	if b.spec.ReplacesValidators {
		err = replaceFounders(b.network, keys)
	}
	keys.GenesisHash = keys.Genesis.Hash()
	return keys, err
}

func openStore(h *home.Home) (*blockstore.Store, error) { return openStoreOn(vfs.Default, h) }

func openStoreOn(fs vfs.FS, h *home.Home) (*blockstore.Store, error) {
	return blockstore.Open(fs, filepath.Join(h.DataDirectory(), replica.BlocksDirectory), h.Genesis)
}

func openIndex(fs vfs.FS, h *home.Home, blocks *blockstore.Store, state history.Ledger) (*history.Index, error) {
	options := history.Options{GetMember: func() string { return findMember(h, state.Registry()) }}
	return history.Open(fs, filepath.Join(h.DataDirectory(), home.HistoryDirectory), h.Genesis, blocks, state, options)
}

// findMember returns the member that has registered h, or "".
func findMember(h *home.Home, registry *ledger.Registry) string {
	if self, isListed := registry.FindNodeByKey(h.TransportKey.PublicKey()); isListed {
		return registry.FindNodeMember(self.ID)
	}
	return ""
}

func (b *devnetBuilder) buildChain(ctx context.Context) (err error) {
	if b.index, err = openIndex(vfs.Default, b.homes[0], b.Store, b.Ledger); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.index.Close()) }()
	if err := b.generateIDs(); err != nil {
		return err
	}
	b.OnStored = b.index.Publish
	for batches := range generateBlocks(b.Network, &b.spec) {
		b.StoreBlock(batches...)
		if err := errors.Join(b.Err, waitUntil(ctx, b.index.IsComplete)); err != nil {
			return err
		}
	}
	if err := b.appendEras(ctx); err != nil {
		return err
	}
	if err := b.writeSnapshots(); err != nil {
		return err
	}
	b.StoreBlock()
	if err := errors.Join(b.Err, writeCheckpoints(b.network, b.ExportCheckpoint())); err != nil {
		return err
	}
	err = waitUntil(ctx, b.index.IsIdle)
	for index := 1; index < len(b.homes) && err == nil; index++ {
		err = b.linkIDs(b.homes[index])
	}
	return err
}

func (b *devnetBuilder) writeSnapshots() error {
	snapshot := b.Ledger.Snapshot()
	for _, h := range b.homes[1:] {
		blocks, err := openStore(h)
		if err != nil {
			return err
		}
		if err := errors.Join(installSnapshot(blocks, &b.Tip, snapshot), blocks.Close()); err != nil {
			return err
		}
	}
	return b.Store.WriteSnapshot(b.Tip.Header.Height, snapshot.Root, snapshot)
}

func installSnapshot(blocks *blockstore.Store, finality *types.Justification, snapshot *ledger.Snapshot) error {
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
