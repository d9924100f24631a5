package submit

import (
	"context"
	"fmt"
	"reflect"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// ReadProvenProposal is GetProposal with verified content, which is the same on every node.
func ReadProvenProposal(ctx context.Context, c *app.Connection, number uint64) (*client.ProposalDetail, error) {
	detail, err := c.GetProposal(ctx, number)
	if err != nil {
		return nil, err
	}
	if detail.Number != number {
		return nil, fmt.Errorf("%w: the node returns proposal %d, expected %d", client.ErrInvalidResponse, detail.Number, number)
	}
	if err := verifyProposals(ctx, c, detail.Proposal); err != nil {
		return nil, err
	}
	return detail, nil
}

// ReadProvenProposals is ListProposals with verified contents.
func ReadProvenProposals(ctx context.Context, c *app.Connection) (*client.ProposalList, error) {
	list, err := c.ListProposals(ctx)
	if err != nil || len(list.Proposals) == 0 {
		return list, err
	}
	return list, verifyProposals(ctx, c, list.Proposals...)
}

// verifyProposals compares the immutable fields of proposals with a state root. The root of the
// block that creates a proposal is in the next block, for which it waits.
func verifyProposals(ctx context.Context, c *app.Connection, proposals ...client.Proposal) error {
	return c.ReadRegistryOfAnyAge(ctx, func(root types.Hash, manifest, section []byte) error {
		registry, err := ledger.VerifyRegistry(root, manifest, section)
		if err != nil {
			return err
		}
		for index := range proposals {
			claimed := &proposals[index]
			record := registry.FindProposal(claimed.Number)
			if record == nil && claimed.CreatedHeight > registry.Height {
				return client.NewProblem(client.CodeNotReady, "proposal %d was created at height %d, which only the next block proves", claimed.Number, claimed.CreatedHeight)
			}
			// The registry drops the oldest decided proposals, on which no vote counts.
			if record == nil && !(&ledger.ProposalRecord{Status: ledger.ProposalStatus(claimed.Status)}).IsUndecided() {
				continue
			}
			if record == nil || !matchesRecord(c, claimed, registry, record) {
				return fmt.Errorf("the node's proposal %d differs from the proven one at height %d", claimed.Number, registry.Height)
			}
		}
		return nil
	})
}

func matchesRecord(c *app.Connection, claimed *client.Proposal, registry *ledger.Registry, record *ledger.ProposalRecord) bool {
	listFields := func(p *client.Proposal) []any {
		return []any{
			p.Kind, p.Member, fmt.Sprint(p.Validators), p.OwnerKey, p.Parameter, p.Value, append([]types.ArchiveNode{}, p.ArchiveNodes...),
			p.CreatorReason, p.Creator, fmt.Sprintf("%q", p.AffectedMembers),
		}
	}
	proven := apitypes.DescribeProposal(&record.Proposal, c.Config.Genesis.Decimals)
	proven.Creator, proven.AffectedMembers = record.Creator, registry.ListAffectedMembers(record)
	return reflect.DeepEqual(listFields(claimed), listFields(&proven))
}
