package agedchain

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/storage/history"
)

// generateIDs gives node 0 the synthetic IDs of all members, and an average member's share as those of its own.
func (b *devnetBuilder) generateIDs() error {
	if b.spec.SyntheticIDCount == 0 {
		return nil
	}
	return errors.Join(
		history.SyntheticIDs{Index: b.index}.Generate(b.spec.SyntheticIDCount),
		history.SyntheticIDs{Index: b.index, IsOwnMember: true}.Generate(b.spec.SyntheticIDCount/uint64(len(b.Genesis.Members))),
	)
}

// linkIDs gives h those of node 0's synthetic IDs that its role keeps. The files are shared until merges replace them.
func (b *devnetBuilder) linkIDs(h *home.Home) (err error) {
	if b.spec.SyntheticIDCount == 0 {
		return nil
	}
	blocks, err := openStore(h)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, blocks.Close()) }()
	index, err := openIndex(vfs.Default, h, blocks, b.Ledger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, index.Close()) }()
	registry := b.Ledger.Registry()
	self, _ := registry.FindNodeByKey(h.TransportKey.PublicKey())
	if registry.MustKeepHistory(self.ID) || registry.Rules().ChecksForgottenIDs {
		err = history.SyntheticIDs{Index: index}.Link(b.index)
	}
	return errors.Join(err, history.SyntheticIDs{Index: index, IsOwnMember: true}.Link(b.index))
}
