package governancecmd

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/strictjson"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/cli/view"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

// adverseKinds take payments, stake or a key from the members that they affect.
var adverseKinds = []types.ProposalKind{
	types.ProposalSuspend, types.ProposalRemoveValidator, types.ProposalReplaceOwnerKey,
}

// newProposalVoteCommand returns a command that signs the number and the content of a proposal.
func newProposalVoteCommand(a *app.App, kind types.OperationKind, verb, summary string) *cobra.Command {
	o := submit.NewOperationCommand(a, kind, verb+" NUMBER --key FILE", summary)
	path := o.Flags().String("content", "",
		"sign the proposal in `FILE`, from 'marrow proposal show NUMBER --json' (default: the proven content)")
	o.MatchesEarlierEncoding = o.MatchesEarlierVote
	var proposal *client.ProposalDetail
	o.ParseArguments = func(arguments []string) (err error) {
		if o.Operation.ProposalNumber, err = parseProposalNumber(arguments[0]); err == nil && *path != "" {
			proposal, err = readProposalFile(*path, o.Operation.ProposalNumber)
		}
		return err
	}
	o.ReadState = func(ctx context.Context, c *app.Connection, member string) (err error) {
		if proposal != nil {
			return nil
		}
		if proposal, err = submit.ReadProvenProposal(ctx, c, o.Operation.ProposalNumber); err != nil {
			return err
		}
		isInFavor := kind == types.OperationApproveProposal || kind == types.OperationOverruleObjection
		isAdverse := slices.Contains(adverseKinds, proposal.Kind) &&
			(proposal.Member == member || slices.Contains(proposal.AffectedMembers, member))
		if isInFavor && isAdverse {
			cause := fmt.Sprintf("this %s proposal is directed at your own member %q", proposal.Kind, member)
			return newMissingContentError(cause, o.Operation.ProposalNumber)
		}
		return nil
	}
	o.Complete = func(genesis *types.Genesis, _ string) (err error) {
		if proposal == nil {
			return newMissingContentError("--sign-only cannot ask a node for the proposal", o.Operation.ProposalNumber)
		}
		if o.Operation.Proposal, err = proposal.ParseContent(genesis.Decimals); err != nil {
			return fmt.Errorf("value of proposal %d: %w", o.Operation.ProposalNumber, err)
		}
		view.PrintSignedProposal(a, genesis, &o.Operation)
		return nil
	}
	return o.Command
}

func newMissingContentError(cause string, number uint64) error {
	return app.NewUsageError("%s: save the output of 'marrow proposal show %d --json', read it, and pass it as --content FILE",
		cause, number)
}

func readProposalFile(path string, number uint64) (*client.ProposalDetail, error) {
	return home.ParseFile(app.ResolveInput(path), func(data []byte) (*client.ProposalDetail, error) {
		proposal := new(client.ProposalDetail)
		if err := strictjson.Decode(data, proposal); err != nil {
			return nil, fmt.Errorf("not an output of 'marrow proposal show --json': %w", err)
		}
		if proposal.Number != number {
			return nil, fmt.Errorf("the file has proposal %d, but NUMBER is %d", proposal.Number, number)
		}
		return proposal, nil
	})
}
