package submit

import (
	"context"
	"fmt"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/types"
)

// listOwnerSigners returns the keys that operation makes the owner key of a member, or one of its holders.
// subject is that member if it is not the signing one.
func listOwnerSigners(operation *types.Operation) (subject string, keys []types.PublicKey) {
	switch {
	case operation.Kind == types.OperationCreateProposal && operation.Proposal.Kind == types.ProposalReplaceOwnerKey:
		return operation.Proposal.Member, []types.PublicKey{operation.Proposal.OwnerKey}
	case operation.Kind != types.OperationChangeKeys || operation.OwnerKey == types.PublicKey{}:
		return "", nil
	case operation.OwnerPolicy != nil:
		return "", operation.OwnerPolicy.Holders
	}
	return "", []types.PublicKey{operation.OwnerKey}
}

// RefuseFormerOwnerKeys adds checkFormerOwnerKeys to o.complete. For an offline signature, "tx submit" makes the check.
func (o *OperationCommand) RefuseFormerOwnerKeys() {
	o.ReadState = func(ctx context.Context, c *app.Connection, _ string) error {
		complete := o.Complete
		o.Complete = func(genesis *types.Genesis, member string) error {
			if complete != nil {
				if err := complete(genesis, member); err != nil {
					return err
				}
			}
			return checkFormerOwnerKeys(ctx, c, member, &o.Operation)
		}
		return nil
	}
}

// checkFormerOwnerKeys fails if an operation of member restores a key that a later owner key can recover from the ledger.
func checkFormerOwnerKeys(ctx context.Context, c *app.Connection, member string, operation *types.Operation) error {
	subject, keys := listOwnerSigners(operation)
	if len(keys) == 0 {
		return nil
	}
	// A repeated operation changes nothing.
	if lookup, err := c.GetOutcome(ctx, member, operation.ID); err != nil || lookup.Receipt != nil {
		return err
	}
	if subject != "" {
		member = subject
	}
	detail, err := c.GetMember(ctx, member)
	if client.GetCode(err) == client.CodeUnknownMember {
		return nil // The ledger rejects the operation.
	} else if err != nil {
		return err
	}
	for _, handover := range detail.KeyHandovers {
		if key := details.GetHandedOverKey(handover); slices.Contains(keys, key) {
			return fmt.Errorf("key %v is a former owner key of member %q, and the key that replaced it can recover its "+
				"secret from the ledger: generate a new key", key, member)
		}
	}
	return nil
}
