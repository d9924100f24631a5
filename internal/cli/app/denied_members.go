package app

import (
	"context"
	"fmt"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// fetchProvenMembers returns the members after every block that was final at the call.
func (c *Connection) fetchProvenMembers(ctx context.Context) ([]ledger.Member, error) {
	return c.ReadProvenMembers(ctx, c.ReadRegistry)
}

// ReadProvenMembers returns the members in the registry that read verifies.
func (c *Connection) ReadProvenMembers(
	ctx context.Context, read func(context.Context, func(root types.Hash, manifest, registry []byte) error) error,
) (members []ledger.Member, err error) {
	// ReadRegistry also waits for as long as the local clock is ahead of the network's.
	c.Timer.Reset(c.timeout + min(max(0, time.Since(c.Status.Time)), client.DefaultLifetime))
	defer c.ResetTimeout()
	err = read(ctx, func(root types.Hash, manifest, registry []byte) (err error) {
		members, err = ledger.VerifyMembers(root, manifest, registry)
		return err
	})
	return members, err
}

// ProveAccountCounts returns c.provenCounts, which its first call fetches.
func (c *Connection) ProveAccountCounts(ctx context.Context) (run.AccountCounts, error) {
	if counts := c.provenCounts.Load(); counts != nil {
		return *counts, nil
	}
	members, err := c.fetchProvenMembers(ctx)
	if err != nil {
		return nil, err
	}
	counts := make(run.AccountCounts, len(members))
	for index := range members {
		counts[members[index].Name] = members[index].AccountCount
	}
	c.provenCounts.Store(&counts)
	return counts, nil
}

// NewUnconfirmedError keeps only the text of refusal, so that its code is not reported.
func NewUnconfirmedError(refusal, cause error) error {
	return WithExitCode(ExitUnknownOutcome, fmt.Errorf("no current block confirms the refusal (%s): %w", refusal.Error(), cause))
}

// ListMembers refuses a list that lacks an account of c.provenCounts. Accounts are never closed.
func (c *Connection) ListMembers(ctx context.Context) (*client.MemberList, error) {
	provenCounts := c.provenCounts.Load()
	list, err := c.Client.ListMembers(ctx)
	if err != nil || provenCounts == nil {
		return list, WithExitCode(ExitUnknownOutcome, err)
	}
	listedCounts := run.CountAccounts(list.Members)
	for name, provenCount := range *provenCounts {
		if listedCounts[name] < provenCount {
			return nil, fmt.Errorf("%w: the node lists %d accounts of member %q, but the state root proves %d",
				client.ErrInvalidResponse, listedCounts[name], name, provenCount)
		}
	}
	return list, nil
}

// LookupOutcomes applies confirmLookup.
func (c *Connection) LookupOutcomes(ctx context.Context, query client.LookupRequest) ([]client.Lookup, error) {
	return confirmLookup(ctx, c, query.Member, func() ([]client.Lookup, error) { return c.Client.LookupOutcomes(ctx, query) })
}

// LookupCorroboratedOutcomes applies confirmLookup.
func (c *Connection) LookupCorroboratedOutcomes(ctx context.Context, query client.LookupRequest) ([]client.Lookup, error) {
	return confirmLookup(ctx, c, query.Member, func() ([]client.Lookup, error) { return c.Client.LookupCorroboratedOutcomes(ctx, query) })
}

// GetOutcome applies confirmLookup.
func (c *Connection) GetOutcome(ctx context.Context, member, id string) (*client.Lookup, error) {
	return confirmLookup(ctx, c, member, func() (*client.Lookup, error) { return c.Client.GetOutcome(ctx, member, id) })
}

// confirmLookup makes each error of lookUp an unknown outcome, unless member provably does not exist.
func confirmLookup[T any](ctx context.Context, c *Connection, member string, lookUp func() (T, error)) (T, error) {
	result, refusal := lookUp()
	if client.GetCode(refusal) == client.CodeUnknownMember {
		counts, err := c.ProveAccountCounts(ctx)
		if err != nil {
			return result, NewUnconfirmedError(refusal, err)
		}
		if counts[member] == 0 {
			return result, refusal
		}
		// The client now skips the nodes that lack the proven block.
		result, refusal = lookUp()
	}
	return result, WithExitCode(ExitUnknownOutcome, refusal)
}
