package cli

import (
	"context"
	"fmt"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// The exported methods in this file replace those of the client. ExitFailure means that no earlier run
// has paid, so they give ExitUnknownOutcome for each refusal that the state root does not confirm.

// fetchProvenMembers returns the members after every block that was final at the call.
func (c *connection) fetchProvenMembers(ctx context.Context) ([]ledger.Member, error) {
	return c.readProvenMembers(ctx, c.ReadRegistry)
}

// readProvenMembers returns the members in the registry that read verifies.
func (c *connection) readProvenMembers(
	ctx context.Context, read func(context.Context, func(root types.Hash, manifest, registry []byte) error) error,
) (members []ledger.Member, err error) {
	// ReadRegistry also waits for as long as the local clock is ahead of the network's.
	c.timer.Reset(c.timeout + min(max(0, time.Since(c.status.Time)), client.DefaultLifetime))
	defer c.resetTimeout()
	err = read(ctx, func(root types.Hash, manifest, registry []byte) (err error) {
		members, err = ledger.VerifyMembers(root, manifest, registry)
		return err
	})
	return members, err
}

// proveAccountCounts returns c.provenCounts, which its first call fetches.
func (c *connection) proveAccountCounts(ctx context.Context) (accountCounts, error) {
	if counts := c.provenCounts.Load(); counts != nil {
		return *counts, nil
	}
	members, err := c.fetchProvenMembers(ctx)
	if err != nil {
		return nil, err
	}
	counts := make(accountCounts, len(members))
	for index := range members {
		counts[members[index].Name] = members[index].AccountCount
	}
	c.provenCounts.Store(&counts)
	return counts, nil
}

// newUnconfirmedError keeps only the text of refusal, so that its code is not reported.
func newUnconfirmedError(refusal, cause error) error {
	return WithExitCode(ExitUnknownOutcome, fmt.Errorf("no current block confirms the refusal (%s): %w", refusal.Error(), cause))
}

// ListMembers refuses a list that lacks an account of c.provenCounts. Accounts are never closed.
func (c *connection) ListMembers(ctx context.Context) (*client.MemberList, error) {
	provenCounts := c.provenCounts.Load()
	list, err := c.Client.ListMembers(ctx)
	if err != nil || provenCounts == nil {
		return list, WithExitCode(ExitUnknownOutcome, err)
	}
	listedCounts := countAccounts(list.Members)
	for name, provenCount := range *provenCounts {
		if listedCounts[name] < provenCount {
			return nil, fmt.Errorf("%w: the node lists %d accounts of member %q, but the state root proves %d",
				client.ErrInvalidResponse, listedCounts[name], name, provenCount)
		}
	}
	return list, nil
}

// LookupOutcomes applies confirmLookup.
func (c *connection) LookupOutcomes(ctx context.Context, query client.LookupRequest) ([]client.Lookup, error) {
	return confirmLookup(ctx, c, query.Member, func() ([]client.Lookup, error) { return c.Client.LookupOutcomes(ctx, query) })
}

// GetOutcome applies confirmLookup.
func (c *connection) GetOutcome(ctx context.Context, member, id string) (*client.Lookup, error) {
	return confirmLookup(ctx, c, member, func() (*client.Lookup, error) { return c.Client.GetOutcome(ctx, member, id) })
}

// confirmLookup makes each error of lookUp an unknown outcome, unless member provably does not exist.
func confirmLookup[T any](ctx context.Context, c *connection, member string, lookUp func() (T, error)) (T, error) {
	result, refusal := lookUp()
	if client.GetCode(refusal) == client.CodeUnknownMember {
		counts, err := c.proveAccountCounts(ctx)
		if err != nil {
			return result, newUnconfirmedError(refusal, err)
		}
		if counts[member] == 0 {
			return result, refusal
		}
		// The client now skips the nodes that lack the proven block.
		result, refusal = lookUp()
	}
	return result, WithExitCode(ExitUnknownOutcome, refusal)
}
