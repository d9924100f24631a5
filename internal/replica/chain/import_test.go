package chain_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/sim"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// A rebase drops all held blocks, and with them the permits and certificates that
// recovery queries rely on. That is safe only if the snapshot is beyond them.
func TestRebaseRefusesASnapshotOfAHeldBlock(t *testing.T) {
	s := sim.NewScript(t, sim.Config{})
	s.DropFinalizingVotes()
	finality := s.WaitForProof(s.Hosts[0].View(), sim.StepCertificateF)
	blocks := s.Hosts[0].Replica().Chain
	var rebaseErr error
	blocks.Rebase(func() error {
		t.Error("Rebase called restore")
		return errors.ErrUnsupported
	}, &finality.Justification, func(err error) { rebaseErr = err })
	s.WaitWithin(sim.ReactionTime, "error from Rebase", func() bool { return rebaseErr != nil })
}

// A quorum's certificates do not replace validation: each edited block is signed again.
func TestImportRefusesInvalidBlocks(t *testing.T) {
	for expected, edit := range map[string]func(*sim.Script, *types.Block){
		"":                     func(*sim.Script, *types.Block) {},
		"not after the parent": func(_ *sim.Script, block *types.Block) { block.Header.Slot = 1 },
		"parent block is not":  func(_ *sim.Script, block *types.Block) { block.Header.ParentHash[0]++ },
		"header 3: EndsEra is true, but execution gives false": func(_ *sim.Script, block *types.Block) { block.Header.EndsEra = true },
		"has 0 certificates":   func(_ *sim.Script, block *types.Block) { block.Votes.Certificates = nil },
		"signature is invalid": func(_ *sim.Script, block *types.Block) { block.Votes.Certificates[0].Signature[0]++ },
		"less than two thirds": func(s *sim.Script, block *types.Block) {
			block.Votes.Certificates[0] = s.SignVotes(block.Votes.Certificates[0].Link, 0, 1)
		},
		"match no certificate": func(s *sim.Script, block *types.Block) {
			block.Votes.LateVotes = []types.Aggregate{s.SignDoubleVote(3, 0).First}
		},
		"do not conflict": func(_ *sim.Script, block *types.Block) {
			block.Votes.Evidence = []types.Evidence{{First: block.Votes.Certificates[0], Second: block.Votes.Certificates[1]}}
		},
	} {
		t.Run(expected, func(t *testing.T) {
			s := sim.NewScript(t, sim.Config{})
			importer, source := s.Hosts[0], s.Hosts[1]
			s.Isolate(importer)
			s.WaitForBlocks(1, source)
			block := testnet.Must(source.Replica().Store.ReadBlock(source.Height()))
			edit(s, block)
			block.Header.VotesHash = block.Votes.Hash()
			importErr := errors.New("no result")
			importer.Replica().Chain.Import([]*types.Block{block}, s.SignFinality(&block.Header, s.Registry().Set).Certificates, func(err error) { importErr = err })
			s.RunFor(sim.ReactionTime)
			isValid := expected == ""
			if (importErr == nil) != isValid || (importer.Height() == source.Height()) != isValid || !strings.Contains(fmt.Sprint(importErr), expected) {
				t.Errorf("Import returned %v and reached height %d of %d, expected error %q", importErr, importer.Height(), source.Height(), expected)
			}
		})
	}
}
