package gateway

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// maxRegistryAgeSlots bounds the time for which a gateway encrypts to the keys of one proof.
const maxRegistryAgeSlots = 4

var errKeyUnavailable = client.NewProblem(client.CodeNotReady, "the signing key is unavailable; the gateway's log has the cause")

// registry is what one proof says about the members.
type registry struct {
	members    map[string]*ledger.Member
	encrypters run.Encrypters
	keyring    *details.Keyring
	// provenAt is when the proof was a recent one, or zero if it may never have been.
	provenAt time.Time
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

func canSign(member *ledger.Member, key types.PublicKey) bool {
	return member.OwnerKey == key || slices.Contains(member.PaymentKeys, key)
}

// identifyMember accepts a proof of any age that has the key, so that a gateway also starts while finality waits.
func (g *Gateway) identifyMember(ctx context.Context) error {
	key := g.config.Key.PublicKey()
	for _, read := range []registryReader{g.config.Client.ReadRegistryOfAnyAge, g.config.Client.ReadRegistry} {
		members, err := readMembers(ctx, read)
		if err != nil {
			return fmt.Errorf("read the members' keys: %w", err)
		}
		if index := slices.IndexFunc(members, func(member ledger.Member) bool { return canSign(&member, key) }); index >= 0 {
			g.member = members[index].Name
			g.storeRegistry(members, time.Time{})
			return nil
		}
	}
	return client.NewProblem(client.CodeUnauthorizedKey, "key %v is no member's owner or payment key", key)
}

func (g *Gateway) storeRegistry(members []ledger.Member, provenAt time.Time) {
	next := &registry{members: make(map[string]*ledger.Member, len(members)), provenAt: provenAt, replaced: make(chan struct{})}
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
		members, err := readMembers(attemptCtx, g.config.Client.ReadRecentRegistry)
		if cancel(); err == nil {
			g.storeRegistry(members, time.Now())
		} else if !hasFailed && ctx.Err() == nil {
			g.config.Logger.Warn("no node proves the members' current keys", "error", err)
		}
		hasFailed = err != nil
		g.signer.retryAfterFailure()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (g *Gateway) isRecent(r *registry) bool {
	return time.Since(r.provenAt) <= max(maxRegistryAgeSlots*g.config.Genesis.SlotDuration(), time.Second)
}

// waitForRegistry returns the first recent registry that was proven after minTime.
func (g *Gateway) waitForRegistry(ctx context.Context, minTime time.Time) (*registry, error) {
	for {
		current := g.registry.Load()
		if g.isRecent(current) && current.provenAt.After(minTime) {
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
	case !g.isRecent(current):
		return client.NewProblem(client.CodeNotReady, "no node has proven a recent block: check the nodes, and this machine's clock")
	case !canSign(current.members[g.member], g.config.Key.PublicKey()):
		return client.NewProblem(client.CodeNotReady, "key %v no longer signs for member %q", g.config.Key.PublicKey(), g.member)
	case g.signer.hasFailed.Load():
		return errKeyUnavailable
	}
	return nil
}

// monitoredSigner records whether the last signature has failed, as after the removal of a hardware token.
type monitoredSigner struct {
	types.Signer
	logger    *slog.Logger
	hasFailed atomic.Bool
}

// Sign implements crypto.Signer.
func (s *monitoredSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	signature, err := s.Signer.Sign(random, message, options)
	if hadFailed := s.hasFailed.Swap(err != nil); err == nil {
		return signature, nil
	} else if !hadFailed {
		s.logger.Error("the signing key is unavailable", "error", err)
	}
	return nil, errKeyUnavailable
}

// retryAfterFailure makes a gateway ready again although it gets no requests.
func (s *monitoredSigner) retryAfterFailure() {
	if s.hasFailed.Load() {
		_, _ = s.Sign(nil, types.EncodeInDomain("gateway-readiness"), crypto.Hash(0)) // Sign records the result.
	}
}
