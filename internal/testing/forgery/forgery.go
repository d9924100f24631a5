// Package forgery makes a faulty leader propose a block that debits a member which
// has not authorized it. The simulator and the lab use it.
package forgery

import (
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/blockstream/pipeline"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/testing/testnet/testbundle"
	"marlowe.example/marrow/types"
)

// Leader is the faulty leader of Turn. Its messages go to Env.
type Leader struct {
	Env          loop.Env
	Replica      *replica.Replica
	TransportKey *types.PrivateKey
	Turn         schedule.Turn
}

// StreamBlock sends the segments of the block with header, and returns its signed
// proposal, which has not been sent. Only a leader that is a disseminator can send batches.
func (l Leader) StreamBlock(header *types.Header, prologue *chain.Prologue, batches ...[]byte) *protocol.Proposal {
	// A separate context keeps the broadcaster from replacing the replica's handlers.
	original := l.Replica.Context
	ctx := &loop.Context{Env: l.Env, Genesis: original.Genesis, GenesisHash: original.GenesisHash, Slot: original.Slot, Logger: original.Logger}
	stream := broadcast.New(ctx, l.Replica.Peers, l.TransportKey)
	stream.HandleTurn(l.Turn)
	stream.PublishSegment(codec.Encode(prologue), broadcast.ShapeDirect)
	for _, batch := range batches {
		content := &ledger.Batch{Bytes: batch, CheckedHeight: header.Height - 1}
		if l.Turn.GetNextRules().HasKeepers {
			bundle := testbundle.Sign(ctx.GenesisHash, header.ParentHash, batch, ledger.ScopeOwnMember, l.TransportKey)
			content.Bundles = []ledger.Bundle{bundle}
		}
		published := stream.PublishBatch(header.Height-1, []*ledger.Batch{content}, broadcast.ShapeDirect)
		stream.PublishSegment(codec.Encode(&pipeline.Part{Batches: []broadcast.Key{published.Key}}), broadcast.ShapeDirect)
	}
	proposal := &protocol.Proposal{View: l.Turn.View, Leader: l.Turn.Leader, Justification: types.Justification{Header: *header}, Seal: stream.BuildSeal()}
	proposal.Signature = l.TransportKey.SignMessage(proposal.BuildSignedMessage(ctx.GenesisHash))
	return proposal
}

// BuildForgedBlock builds a child of the tip whose only defect is one transfer. In an
// even view its signature is invalid, and in an odd view its key is not the member's.
func (l Leader) BuildForgedBlock(done func(header *types.Header, prologue *chain.Prologue, batch []byte)) {
	ctx, parent := l.Replica.Context, *l.Replica.Chain.Finality()
	prologue := &chain.Prologue{View: l.Turn.View, Slot: max(parent.Header.Slot+1, ctx.Genesis.LastEndedSlot(ctx.Now())), Parent: parent}
	builder, err := l.Replica.Chain.Begin(prologue, func(emptyHeader *types.Header, err error) {
		if err != nil {
			return
		}
		header := *emptyHeader
		var batch []byte
		ctx.RunChecked(loop.LaneExecute, func() (err error) {
			batch, err = l.addForgedTransfer(&header, prologue)
			return err
		}, func(err error) {
			if err == nil {
				done(&header, prologue, batch)
			}
		})
	})
	if err == nil {
		builder.Finish()
	}
}

// addForgedTransfer changes the header of an empty block to what a validator without
// the check would derive from the returned batch.
func (l Leader) addForgedTransfer(header *types.Header, prologue *chain.Prologue) ([]byte, error) {
	ctx := l.Replica.Context
	// The leader's attestation counts only for its own member.
	registry := l.Replica.Ledger.Registry()
	victim := registry.FindMember(registry.FindNodeMember(l.Turn.Leader))
	transfer := types.Transfer{
		ID: fmt.Sprint("forged-", header.View), From: types.Account{Member: victim.Name}, To: types.Account{Member: types.TreasuryMember}, Amount: 1,
	}
	transaction := types.Transaction{Member: victim.Name, Expiry: ctx.Genesis.SlotEnd(header.Slot), Transfers: []types.Transfer{transfer}}
	withWrongKey, err := transaction.Sign(ctx.GenesisHash, l.TransportKey)
	if err != nil {
		return nil, err
	}
	withInvalidSignature, _, err := types.ParseRawTransaction(append([]byte(nil), withWrongKey...))
	if err != nil {
		return nil, err
	}
	*withInvalidSignature.Key = victim.OwnerKey
	execution, err := l.Replica.Ledger.Begin(nil, header.Slot, nil, false)
	if err == nil {
		err = execution.AppendParent(header.ParentHash)
	}
	if err == nil {
		err = execution.ApplyBatch(withInvalidSignature.Bytes)
	}
	if err != nil {
		return nil, err
	}
	result, err := execution.Finish(&types.Votes{Certificates: prologue.Parent.Certificates})
	if err != nil {
		return nil, err
	}
	if result.FillHeader(header); header.View%2 == 0 {
		return withInvalidSignature.Bytes, nil
	}
	header.TransactionsHash = types.ExtendTransactionsHash(types.Hash{}, withWrongKey)
	header.OutcomeRoot = types.BuildOutcomeTree(&types.Block{Header: *header, Batches: [][]byte{withWrongKey}, Results: result.Results}).Root()
	return withWrongKey, nil
}
