package ledger

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/types"
)

// Limits on a block's operations, which cost far more than transfers. The limits
// per member leave room for the other members.
const (
	MaxOperationsPerBlock       = 256
	MaxMemberOperationsPerBlock = 16
	// MaxRegistrationsPerBlock bounds the proofs of possession, a pairing check each.
	MaxRegistrationsPerBlock       = 8
	MaxMemberRegistrationsPerBlock = 1
)

// Reasons for which a transaction cannot be in a block.
var (
	ErrUnknownMember    = errors.New("unknown member")
	ErrUnauthorizedKey  = errors.New("unauthorized key")
	ErrTooLarge         = errors.New("transaction exceeds the limits of a block")
	ErrExpired          = errors.New("transaction has expired")
	ErrExpiryTooFar     = errors.New("transaction expiry is too far ahead")
	ErrBlockFull        = errors.New("block exceeds its limit of bytes, signatures, items or batches")
	ErrOperationLimit   = errors.New("block exceeds its limit of operations, in total or for one member")
	ErrInvalidSignature = errors.New("block has an invalid transaction signature")
)

// ErrUnknownAccount reports an account that does not exist.
var ErrUnknownAccount = errors.New("unknown account")

// CheckTransaction checks a transaction's size, member, key and accounts against
// the finalized state. It checks neither signature, expiry, IDs nor funds. Its error
// wraps ErrTooLarge, ErrUnknownMember, ErrUnauthorizedKey or ErrUnknownAccount.
func (l *Ledger) CheckTransaction(raw types.RawTransaction) error {
	registry := l.Registry()
	member := registry.FindMember(string(raw.Member))
	if err := l.checkEnvelope(registry, member, &raw); err != nil || raw.IsOperation {
		return err
	}
	for _, item := range raw.Items() {
		if _, exists := member.findBalanceIndex(item.FromNumber); !exists {
			return fmt.Errorf("%w: %v", ErrUnknownAccount, item.Transfer().From)
		}
		if _, exists := registry.FindMember(string(item.ToMember)).findBalanceIndex(item.ToNumber); !exists {
			return fmt.Errorf("%w: %v", ErrUnknownAccount, item.Transfer().To)
		}
	}
	return nil
}

// checkEnvelope checks that raw fits in an empty block, and that its key may sign
// it for member, which is nil if unknown.
func (l *Ledger) checkEnvelope(registry *Registry, member *Member, raw *types.RawTransaction) error {
	switch {
	case len(raw.Bytes) > int(l.genesis.MaxBlockBytes) || raw.ItemCount > int(l.genesis.MaxBlockTransfers):
		return fmt.Errorf("%w: %d bytes and %d items", ErrTooLarge, len(raw.Bytes), raw.ItemCount)
	case member == nil:
		return fmt.Errorf("%w: %q", ErrUnknownMember, string(raw.Member))
	case !registry.isAuthorized(member, raw):
		return fmt.Errorf("%w: %v may not sign this transaction for member %q", ErrUnauthorizedKey, *raw.Key, member.Name)
	}
	return nil
}

func (r *Registry) isAuthorized(member *Member, raw *types.RawTransaction) bool {
	isOwner := *raw.Key == member.OwnerKey
	if !raw.IsOperation {
		return isOwner || *raw.Key == member.firstPaymentKey || slices.Contains(member.PaymentKeys, *raw.Key)
	}
	switch operation := decodeOperation(raw); operation.Kind {
	case types.OperationAdmitMember:
		return isOwner && member.Name == types.TreasuryMember
	case types.OperationActivate:
		validator := r.findOwnValidator(member, operation.Node)
		return validator != nil && validator.Status == StatusPending && *raw.Key == validator.TransportKey
	default:
		return isOwner
	}
}

// decodeOperation returns the operation of raw, or nil if it has transfers.
func decodeOperation(raw *types.RawTransaction) *types.Operation {
	for _, item := range raw.Items() {
		return item.Operation()
	}
	return nil
}

// blockUsage counts what a block has consumed of its limits.
type blockUsage struct {
	sizeBytes, signatureCount, batchCount int
	// operations and registrations hold the signing member's name for each.
	operations, registrations []string
}

// checkAdmission reports why raw cannot be the block's next transaction.
func (e *Execution) checkAdmission(raw *types.RawTransaction, member *Member) error {
	if err := e.ledger.checkEnvelope(e.state.registry, member, raw); err != nil {
		return err
	}
	genesis, usage := e.ledger.genesis, &e.usage
	switch {
	case raw.Expiry.Before(e.blockTime):
		return fmt.Errorf("%w: expiry %v, block time %v", ErrExpired, raw.Expiry, e.blockTime)
	case raw.Expiry.After(e.maxExpiry):
		return fmt.Errorf("%w: expiry %v, block time %v", ErrExpiryTooFar, raw.Expiry, e.blockTime)
	case usage.sizeBytes+len(raw.Bytes) > int(genesis.MaxBlockBytes),
		usage.signatureCount == int(genesis.MaxBlockSignatures),
		len(e.results.Outcomes)+raw.ItemCount > int(genesis.MaxBlockTransfers):
		return ErrBlockFull
	case raw.IsOperation && !hasQuota(usage.operations, member.Name, MaxOperationsPerBlock, MaxMemberOperationsPerBlock),
		isRegistration(raw) && !hasQuota(usage.registrations, member.Name, MaxRegistrationsPerBlock, MaxMemberRegistrationsPerBlock):
		return ErrOperationLimit
	}
	return nil
}

func (u *blockUsage) addTransaction(raw *types.RawTransaction, member *Member) {
	u.sizeBytes += len(raw.Bytes)
	u.signatureCount++
	if raw.IsOperation {
		u.operations = append(u.operations, member.Name)
	}
	if isRegistration(raw) {
		u.registrations = append(u.registrations, member.Name)
	}
}

func isRegistration(raw *types.RawTransaction) bool {
	return raw.IsOperation && decodeOperation(raw).Kind == types.OperationRegisterValidator
}

func hasQuota(usedBy []string, member string, totalLimit, memberLimit int) bool {
	memberCount := 0
	for _, name := range usedBy {
		if name == member {
			memberCount++
		}
	}
	return len(usedBy) < totalLimit && memberCount < memberLimit
}
