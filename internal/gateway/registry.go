package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

const (
	// maxReadersAgeSlots bounds the time from the block of a proof to a request whose details are encrypted to its keys.
	maxReadersAgeSlots = 3
	// A gateway is ready while its latest proof is at most maxReadyAgeSlots, or minReadyAge, old.
	maxReadyAgeSlots, minReadyAge = 6, time.Second
)

// registry is what one proof says about the members.
type registry struct {
	members    map[string]*ledger.Member
	encrypters run.Encrypters
	keyring    *details.Keyring
	// blockTime is that of the proof's block. currentAt is the same by the local clock, which may be behind.
	// The registry includes every block that was final then. Both are zero for the proof of the gateway's start.
	blockTime, currentAt time.Time
	// readDuration is how long the proof took to arrive. A slow read delays payments, but does not make the gateway unready.
	readDuration time.Duration
	// replaced is closed once the gateway has a later registry.
	replaced chan struct{}
}

type registryReader func(context.Context, func(root types.Hash, manifest, registry []byte) error) error

func readMembers(ctx context.Context, read registryReader) (members []ledger.Member, err error) {
	err = read(ctx, func(root types.Hash, manifest, section []byte) (err error) {
		members, err = ledger.VerifyMembers(root, manifest, section)
		return err
	})
	return members, err
}

// waitForMembers repeats readMembers once per slot while isNodeFault holds, until ctx ends.
func (g *Gateway) waitForMembers(ctx context.Context, read registryReader) ([]ledger.Member, error) {
	warning := rate.Sometimes{Interval: g.config.Timeout}
	for {
		members, err := readMembers(ctx, read)
		if !isNodeFault(err) {
			return members, err
		}
		warning.Do(func() {
			g.config.Logger.Warn("the gateway waits for a node that proves the members' keys", "error", err)
		})
		select {
		case <-time.After(g.config.Genesis.SlotDuration()):
		case <-ctx.Done():
			return nil, err
		}
	}
}

// isNodeFault reports a false answer or a refusal by a node or its proxy, unless that names a wrong setting or release of the gateway.
func isNodeFault(err error) bool {
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.IsRemote {
		return !slices.Contains([]client.Code{client.CodeUnauthorized, client.CodeForbiddenOrigin, client.CodeClientTooOld}, problem.Code)
	}
	return errors.Is(err, client.ErrInvalidResponse) && !errors.Is(err, client.ErrOtherNetwork)
}

func canSign(member *ledger.Member, key types.PublicKey) bool {
	return member.OwnerKey == key || slices.Contains(member.PaymentKeys, key)
}

// identifyMember accepts a proof of any age that has the key, so that a gateway also starts while finality waits,
// and after a fork. The ledger keeps another member from registering a removed key.
func (g *Gateway) identifyMember(ctx context.Context) error {
	key := g.config.Key.PublicKey()
	for _, read := range []registryReader{g.getForkClient().ReadRegistryOfAnyAge, g.config.Client.ReadRegistry} {
		members, err := g.waitForMembers(ctx, read)
		if err != nil {
			return fmt.Errorf("read the members' keys: %w", err)
		}
		if index := slices.IndexFunc(members, func(member ledger.Member) bool { return canSign(&member, key) }); index >= 0 {
			g.member = members[index].Name
			g.storeRegistry(members, time.Time{}, time.Time{})
			return nil
		}
	}
	return client.NewProblem(client.CodeUnauthorizedKey, "key %v is no member's owner or payment key", key)
}

func (g *Gateway) storeRegistry(members []ledger.Member, blockTime, readAt time.Time) {
	next := &registry{members: make(map[string]*ledger.Member, len(members)), replaced: make(chan struct{})}
	if next.blockTime, next.currentAt = blockTime, blockTime; readAt.Before(blockTime) {
		next.currentAt = readAt
	}
	if !readAt.IsZero() {
		next.readDuration = time.Since(readAt)
	}
	next.encrypters.Readers = make(run.Readers, len(members))
	for index := range members {
		member := &members[index]
		next.members[member.Name], next.encrypters.Readers[member.Name] = member, member.ListReaders()
	}
	previous, handovers := g.registry.Load(), next.members[g.member].KeyHandovers
	if previous != nil && slices.Equal(previous.members[g.member].KeyHandovers, handovers) {
		next.keyring = previous.keyring
	} else {
		next.keyring = details.NewKeyringWithKeys(g.config.DecryptionKeys, handovers)
	}
	if g.registry.Store(next); previous != nil {
		close(previous.replaced)
	}
}

// followRegistry replaces the registry once per slot, until ctx ends.
func (g *Gateway) followRegistry(ctx context.Context) {
	ticker := time.NewTicker(g.config.Genesis.SlotDuration())
	defer ticker.Stop()
	for hasFailed := false; ctx.Err() == nil; {
		attemptCtx, cancel := g.limitDuration(ctx)
		readAt, blockTime := time.Now(), time.Time{}
		members, err := readMembers(attemptCtx, func(ctx context.Context, verify func(types.Hash, []byte, []byte) error) (err error) {
			blockTime, err = g.config.Client.ReadDatedRegistry(ctx, verify)
			return err
		})
		if cancel(); err == nil {
			g.storeRegistry(members, blockTime, readAt)
		} else if !hasFailed && ctx.Err() == nil {
			g.config.Logger.Warn("no node proves the members' current keys", "error", err)
		}
		hasFailed = err != nil
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// hasRecentReaders reports whether the details of a request at requestTime may be encrypted to the keys of r.
func (g *Gateway) hasRecentReaders(r *registry, requestTime time.Time) bool {
	return requestTime.Sub(r.currentAt) <= maxReadersAgeSlots*g.config.Genesis.SlotDuration()
}

// waitForLaterRegistry returns a registry that includes every block that was final at requestTime, by a node's clock and by the local one.
func (g *Gateway) waitForLaterRegistry(ctx context.Context, requestTime time.Time) (*registry, error) {
	return g.waitForRegistry(ctx, func(r *registry) bool {
		// The proof is for the state of the block's parent.
		parentTime := r.blockTime.Add(-g.config.Genesis.SlotDuration())
		return r.currentAt.After(requestTime) && g.config.Client.IsBlockCurrent(ctx, parentTime, requestTime)
	})
}

// waitForRegistry returns the first registry for which isSufficient holds.
func (g *Gateway) waitForRegistry(ctx context.Context, isSufficient func(*registry) bool) (*registry, error) {
	for {
		current := g.registry.Load()
		if isSufficient(current) {
			return current, nil
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return nil, fmt.Errorf("no node proves the members' current keys: %w", ctx.Err())
		}
	}
}

func (r *registry) checkAccount(account types.Account) error {
	switch member := r.members[account.Member]; {
	case member == nil:
		return client.NewProblem(client.CodeUnknownAccount, "account %v does not exist: there is no member %q", account, account.Member)
	case account.Number >= member.AccountCount:
		return client.NewProblem(client.CodeUnknownAccount, "account %v does not exist: the member has %d accounts", account, member.AccountCount)
	}
	return nil
}

// prepareTransfers encrypts the details of the transfers at indexes. It refuses what would fail a shared transaction.
func (r *registry) prepareTransfers(file *payment.File, indexes []int) error {
	for _, index := range indexes {
		transfer := &file.Transfers[index]
		if err := errors.Join(r.checkAccount(transfer.From), r.checkAccount(transfer.To)); err != nil {
			return err
		}
	}
	if err := r.encrypters.EncryptDetails(file, indexes); err != nil {
		return client.NewProblem(client.CodeInvalidTransaction, "%v", err)
	}
	return nil
}

// checkReadiness fails unless a new payment can be signed and is likely to get an outcome.
func (g *Gateway) checkReadiness() error {
	switch current := g.registry.Load(); {
	case g.isDraining.Load():
		return errShuttingDown
	case time.Since(current.currentAt)-current.readDuration > max(maxReadyAgeSlots*g.config.Genesis.SlotDuration(), minReadyAge):
		return client.NewProblem(client.CodeNotReady, "no node has proven a recent block: check the nodes, and this machine's clock")
	case !canSign(current.members[g.member], g.config.Key.PublicKey()):
		return client.NewProblem(client.CodeNotReady, "key %v no longer signs for member %q", g.config.Key.PublicKey(), g.member)
	case !g.signer.isAvailable():
		return errKeyUnavailable
	}
	return nil
}
