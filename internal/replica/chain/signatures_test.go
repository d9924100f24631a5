package chain_test

import (
	"errors"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/sim"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// streamBlock passes the parts of block, a child of the tip, to a builder of h.
func streamBlock(s *sim.Script, h *sim.Host, block *types.Block) (derived *types.Header) {
	blocks := h.Replica().Chain
	prologue := &chain.Prologue{
		View: block.Header.View, Slot: block.Header.Slot, Evidence: block.Votes.Evidence, StrayVotes: block.Votes.StrayVotes,
		Parent: types.Justification{Header: blocks.Finality().Header, Certificates: block.Votes.Certificates},
	}
	builder := testnet.Must(blocks.Begin(prologue, func(header *types.Header, _ error) { derived = header }))
	builder.AddLateVotes(block.Votes.LateVotes)
	bundles := testchain.AttestByArchiveNodes(s.Network, blocks.Registry(), blocks.Finality().Header.Hash(), block.Batches[0])
	builder.AddBatches([]*ledger.Batch{{Bytes: block.Batches[0], Bundles: bundles}}, func(bool) {})
	builder.Finish()
	s.RunFor(sim.ReactionTime)
	return derived
}

// buildValidBlock returns a child of the tip that has every kind of signature.
func buildValidBlock(s *sim.Script) *types.Block {
	h := s.Hosts[1]
	finality := h.Replica().Chain.Finality()
	header := streamBlock(s, h, &types.Block{
		Header: types.Header{View: h.View() + 1, Slot: finality.Header.Slot + 1},
		Votes: types.Votes{
			Certificates: finality.Certificates,
			Evidence:     []types.Evidence{s.SignDoubleVote(1000, 3)},
			StrayVotes:   []types.Aggregate{s.SignDoubleVote(2000, 2).First},
			LateVotes:    []types.Aggregate{s.SignVotes(finality.Certificates[0].Link, 2)},
		},
		Batches: [][]byte{s.SignTransfer(0, 1, "payment", 1, finality.Header.Slot+1)},
	})
	held, _ := h.Replica().Chain.FindUnfinalized(header.Hash())
	block := new(types.Block)
	return testnet.Must(block, codec.Decode(codec.Encode(held), block))
}

// blockPaths are the ways in which a block without a finality proof is validated. Each
// reports whether the block was accepted.
var blockPaths = map[string]func(*sim.Script, *types.Block) bool{
	"streamed": func(s *sim.Script, block *types.Block) bool {
		derived := streamBlock(s, s.Hosts[0], block)
		return derived != nil && *derived == block.Header
	},
	"fetched": func(s *sim.Script, block *types.Block) bool {
		loop.Serve(s.Hosts[1].Replica().Context, wire.KindCandidateRequest, func(_ wire.Peer, _ *types.Hash, respond func(codec.Value)) {
			respond(&resolver.Envelope{Body: codec.Encode(&blockbody.Outline{Block: block})})
		})
		blocks := s.Hosts[0].Replica().Chain
		s.Hosts[0].Replica().Fetcher.Fetch(block.Header.Hash(), func() []wire.Peer { return []wire.Peer{s.Hosts[1].Peer()} })
		s.RunFor(sim.ReactionTime)
		held, _ := blocks.FindUnfinalized(block.Header.Hash())
		return held != nil
	},
	"audited": func(s *sim.Script, block *types.Block) bool {
		state := testnet.Must(ledger.New(s.Genesis, s.Scheme))
		replayer := chain.NewReplayer(s.Genesis, s.Scheme, state, new(s.Genesis.Header()), s.Genesis.ValidatorSet())
		for height := uint64(1); height < block.Header.Height; height++ {
			testnet.Must(0, replayer.ApplyBlock(testnet.Must(s.Hosts[0].Replica().Store.ReadBlock(height))))
		}
		return replayer.ApplyBlock(block) == nil
	},
}

var blockForgeries = map[string]func(*sim.Script, *types.Block){
	"nothing":                 func(*sim.Script, *types.Block) {},
	"certificate":             func(_ *sim.Script, b *types.Block) { b.Votes.Certificates[0].Signature[0]++ },
	"first half of evidence":  func(_ *sim.Script, b *types.Block) { b.Votes.Evidence[0].First.Signature[0]++ },
	"second half of evidence": func(_ *sim.Script, b *types.Block) { b.Votes.Evidence[0].Second.Signature[0]++ },
	"stray vote":              func(_ *sim.Script, b *types.Block) { b.Votes.StrayVotes[0].Signature[0]++ },
	"late vote":               func(_ *sim.Script, b *types.Block) { b.Votes.LateVotes[0].Signature[0]++ },
	"transaction signature":   func(_ *sim.Script, b *types.Block) { b.Batches[0][len(b.Batches[0])-8]++ },
	"transaction key": func(s *sim.Script, b *types.Block) {
		transfer := types.Transfer{ID: "payment", From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: 1}
		b.Batches[0] = s.SignTransaction(s.MemberKeys[1], types.Transaction{
			Member: transfer.From.Member, Expiry: s.ComputeExpiry(b.Header.Slot), Transfers: []types.Transfer{transfer},
		})
	},
}

func TestBlockWithOneForgedPartIsRefusedOnEveryPath(t *testing.T) {
	for part, forge := range blockForgeries {
		for path, isAccepted := range blockPaths {
			t.Run(part+", "+path, func(t *testing.T) {
				s := sim.NewScript(t, sim.Config{})
				block := buildValidBlock(s)
				forge(s, block)
				block.Header.OutcomeRoot = types.BuildOutcomeTree(block).Root()
				block.Header.VotesHash = block.Votes.Hash()
				block.Header.TransactionsHash = types.ExtendTransactionsHash(types.Hash{}, block.Batches[0])
				if actual, expected := isAccepted(s, block), part == "nothing"; actual != expected {
					t.Errorf("block is accepted: %t, expected %t", actual, expected)
				}
			})
		}
	}
}

func TestImportRefusesAValidBlockWithAForgedFinalityProof(t *testing.T) {
	s := sim.NewScript(t, sim.Config{})
	block := buildValidBlock(s)
	certificates := slices.Clone(s.SignFinality(&block.Header, s.Registry().Set).Certificates)
	certificates[1].Signature[0]++
	var importErr error
	s.Hosts[0].Replica().Chain.Import([]*types.Block{block}, certificates, func(err error) { importErr = err })
	if s.RunFor(sim.ReactionTime); !errors.Is(importErr, types.ErrInvalidSignature) {
		t.Errorf("Import returned %v, expected %v", importErr, types.ErrInvalidSignature)
	}
}

// A fetched block has no attestations, so its IDs may be old ones.
func TestOnlyAStreamedBlockPassesTheIDCheck(t *testing.T) {
	for path, expected := range map[string]bool{"streamed": true, "fetched": false} {
		s := sim.NewScript(t, sim.Config{})
		block := buildValidBlock(s)
		if !blockPaths[path](s, block) {
			t.Fatalf("the %s block is not held", path)
		}
		if isRepeated, isKnown := s.Hosts[0].Replica().Chain.CheckIDs(block.Header.Hash()); isRepeated || isKnown != expected {
			t.Errorf("CheckIDs of the %s block returned %t and %t, expected false and %t", path, isRepeated, isKnown, expected)
		}
	}
}
