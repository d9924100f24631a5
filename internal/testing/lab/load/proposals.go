package load

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// proposer submits proposals and votes. It records their outcomes, which the checker tests.
type proposer struct {
	*Generator
	idPrefix string
}

// submitProposals withdraws one proposal, and has all members approve a parameter change and
// the last member's suspension, resumption and key replacement. That member objects to the last.
func (p proposer) submitProposals(ctx context.Context) error {
	member := p.Genesis.Members[len(p.Genesis.Members)-1].Name
	ownerKey, err := types.GenerateKey()
	if err != nil {
		return err
	}
	const reward = "block_reward_minor_units"
	for index, content := range []types.Proposal{
		{Kind: types.ProposalSetParameter, Parameter: reward},
		{Kind: types.ProposalSuspend, Member: member},
		{Kind: types.ProposalSetParameter, Parameter: reward, Value: p.Genesis.BlockReward / 2},
		{Kind: types.ProposalResume, Member: member},
		{Kind: types.ProposalReplaceOwnerKey, Member: member, OwnerKey: ownerKey.PublicKey()},
	} {
		content.Reason = "Load test"
		if err := p.decideProposal(ctx, fmt.Sprint(p.idPrefix, "p.", index), content, index == 0); err != nil {
			return fmt.Errorf("%s proposal: %w", content.Kind, err)
		}
	}
	return nil
}

func (p proposer) decideProposal(ctx context.Context, id string, content types.Proposal, isWithdrawn bool) error {
	number, err := p.createProposal(ctx, id, content)
	if err != nil {
		return err
	}
	submitVote := func(memberIndex int, kind types.OperationKind) error {
		vote := types.Operation{ID: id + "." + string(kind), Kind: kind, Proposal: content, ProposalNumber: number}
		return p.submitOperation(ctx, memberIndex, vote)
	}
	if isWithdrawn {
		if err := submitVote(0, types.OperationWithdrawProposal); err != nil {
			return err
		}
	}
	var group errgroup.Group
	for memberIndex := 1; memberIndex < len(p.MemberKeys); memberIndex++ {
		group.Go(func() error { return submitVote(memberIndex, types.OperationApproveProposal) })
	}
	if err := group.Wait(); err != nil || content.Kind != types.ProposalReplaceOwnerKey {
		return err
	}
	return submitVote(len(p.MemberKeys)-1, types.OperationObjectToProposal)
}

// createProposal signs as member 0, and returns the proposal's number.
func (p proposer) createProposal(ctx context.Context, id string, content types.Proposal) (number uint64, err error) {
	creation := types.Operation{ID: id, Kind: types.OperationCreateProposal, Proposal: content}
	if err := p.submitOperation(ctx, 0, creation); err != nil {
		return 0, err
	}
	err = devnet.WaitUntil(ctx, func() error {
		list, err := p.Submitters[0].client.ListProposals(ctx)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(list.Proposals, func(listed client.Proposal) bool { return listed.ID == id })
		if index < 0 {
			return fmt.Errorf("no proposal has the ID %q at height %d", id, list.Height)
		}
		number = list.Proposals[index].Number
		return nil
	})
	return number, err
}

func (p proposer) submitOperation(ctx context.Context, memberIndex int, operation types.Operation) error {
	submitter, member := &p.Submitters[memberIndex%len(p.Submitters)], p.Genesis.Members[memberIndex].Name
	sent, transaction := record.Now(), &types.Transaction{Member: member, Operation: &operation}
	outcomes, err := submitter.client.Execute(ctx, p.MemberKeys[memberIndex], transaction)
	exchange := p.finishExchange(submitter.nodes[0], sent, err)
	record.Operations.Append(p.Writer, record.NewOperation(exchange, transaction, outcomes))
	if len(outcomes) > 0 && outcomes[0].HasReceipt() {
		p.recordProof(exchange.Node, outcomes[0].Receipt().Finality)
	}
	return err
}
