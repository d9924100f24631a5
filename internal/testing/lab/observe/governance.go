package observe

import (
	"context"
	"errors"
	"fmt"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
)

// readGovernance fails unless the node answers every request at height.
func readGovernance(ctx context.Context, c *client.Client, height uint64) (record.Governance, error) {
	proposals, proposalsErr := c.ListProposals(ctx)
	protocol, protocolErr := c.GetProtocol(ctx)
	members, membersErr := c.ListMembers(ctx)
	if err := errors.Join(proposalsErr, protocolErr, membersErr); err != nil {
		return record.Governance{}, err
	}
	if proposals.Height != height || protocol.Height != height || members.Height != height {
		return record.Governance{}, fmt.Errorf("proposals, parameters and members are not all at height %d", height)
	}
	governance := record.Governance{Proposals: proposals.Proposals, Parameters: map[string]string{}}
	for _, parameter := range protocol.Parameters {
		governance.Parameters[parameter.Name] = parameter.Value
	}
	for _, member := range members.Members {
		if member.IsSuspended {
			governance.SuspendedMembers = append(governance.SuspendedMembers, member.Name)
		}
	}
	return governance, nil
}
