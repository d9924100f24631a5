package ledger

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/types"
)

// Reasons for which a transaction cannot be in a block.
var (
	ErrUnknownMember     = errors.New("unknown member")
	ErrUnauthorizedKey   = errors.New("unauthorized key")
	ErrUnsupported       = errors.New("the protocol version does not allow the transaction")
	ErrWrongFormat       = errors.New("wrong transaction format")
	ErrTooLarge          = errors.New("transaction exceeds the limits of a block")
	ErrExpired           = errors.New("transaction has expired")
	ErrExpiryTooFar      = errors.New("transaction expiry is too far ahead")
	ErrBlockFull         = errors.New("block exceeds its limit of bytes, signatures, items or batches")
	ErrOperationLimit    = errors.New("block exceeds its limit of operations, in total or for one member")
	ErrExtendedItemLimit = errors.New("block exceeds its limit of holds, queued payments, resolutions and messages, in total or for one member")
	ErrNoStake           = errors.New("no validator has a deposit, so a block can have no transfers")
	ErrInvalidSignature  = errors.New("block has an invalid transaction signature")
)

// ErrUnknownAccount reports an account that does not exist.
var ErrUnknownAccount = errors.New("unknown account")

// CheckTransaction checks a transaction's size, member, key and accounts against
// the finalized state. It checks neither signature, expiry, IDs nor funds. Its error
// wraps ErrWrongFormat, ErrTooLarge, ErrUnsupported, ErrUnknownMember,
// ErrUnauthorizedKey or ErrUnknownAccount.
func (l *Ledger) CheckTransaction(raw types.RawTransaction) error {
	registry := l.Registry()
	member := registry.FindMember(string(raw.Member))
	if err := checkEnvelope(registry, registry.NextVersion().Rules(), member, &raw); err != nil {
		return err
	}
	if err := l.verifyApprovals(&raw); err != nil || raw.IsOperation {
		return err
	}
	for _, item := range raw.PrimaryItems() {
		if _, exists := member.findBalanceIndex(item.FromNumber); !exists {
			return fmt.Errorf("%w: %v", ErrUnknownAccount, item.Transfer().From)
		}
		if _, exists := registry.FindMember(string(item.ToMember)).findBalanceIndex(item.ToNumber); !exists {
			return fmt.Errorf("%w: %v", ErrUnknownAccount, item.Transfer().To)
		}
	}
	return nil
}

// AcceptsEnvelope reports whether raw passes checkEnvelope in the next block. It verifies no signature.
func (r *Registry) AcceptsEnvelope(raw *types.RawTransaction) bool {
	return checkEnvelope(r, r.NextVersion().Rules(), r.FindMember(string(raw.Member)), raw) == nil
}

// checkEnvelope checks that raw fits in an empty block, and that its key may sign
// it for member, which is nil if unknown.
func checkEnvelope(registry *Registry, rules *types.Rules, member *Member, raw *types.RawTransaction) error {
	if err := checkFormat(rules, raw); err != nil {
		return err
	}
	switch {
	case len(raw.Bytes) > int(registry.Parameters.MaxBlockBytes) || raw.ItemCount > int(registry.Parameters.MaxBlockTransfers):
		return fmt.Errorf("%w: %d bytes and %d items", ErrTooLarge, len(raw.Bytes), raw.ItemCount)
	case member == nil:
		return fmt.Errorf("%w: %q", ErrUnknownMember, string(raw.Member))
	case raw.HasDetails && !rules.HasDetails:
		return fmt.Errorf("%w: version %d has no transfer details", ErrUnsupported, rules.Version)
	case raw.ExtendedCount > 0 && !rules.HasOpenPayments:
		return fmt.Errorf("%w: version %d has no holds, queues or recalls", ErrUnsupported, rules.Version)
	case raw.IsOperation:
		if err := checkOperationSupport(rules, decodeOperation(raw)); err != nil {
			return fmt.Errorf("%w: %w", ErrUnsupported, err)
		}
	}
	switch {
	case !registry.isAuthorized(member, raw):
		return fmt.Errorf("%w: %v may not sign this transaction for member %q", ErrUnauthorizedKey, *raw.GetMemberKey(), member.Name)
	case !raw.HasApprovals():
		return nil
	case !rules.HasGovernance:
		return fmt.Errorf("%w: version %d has no threshold keys", ErrUnsupported, rules.Version)
	}
	// The copy keeps raw off the heap for all other transactions.
	if err := checkApprovals(rules, member, new(*raw)); err != nil {
		return fmt.Errorf("%w: %w", ErrUnauthorizedKey, err)
	}
	return nil
}

func checkOperationSupport(rules *types.Rules, operation *types.Operation) error {
	hasContent := operation.Proposal.Kind != ""
	switch kind := operation.Kind; {
	case !slices.Contains(rules.OperationKinds, kind):
		return fmt.Errorf("version %d has no operation %s", rules.Version, kind)
	case rules.HasProposalContent && kind.NamesProposal() && !hasContent:
		return fmt.Errorf("in version %d, %s must sign the proposal's content besides its number", rules.Version, kind)
	case !rules.HasProposalContent && ((kind.NamesProposal() && hasContent) || operation.Proposal.Reason != ""),
		!rules.HasArchiveNodes && operation.Proposal.Kind == types.ProposalSetArchiveNodes,
		!rules.HasDecryptionKeys && operation.DecryptionKey != types.PublicKey{},
		!rules.HasDetails && operation.HasReaderFields():
		return fmt.Errorf("%s has fields that version %d lacks", kind, rules.Version)
	}
	return nil
}

func (r *Registry) isAuthorized(member *Member, raw *types.RawTransaction) bool {
	key := raw.GetMemberKey()
	isOwner := *key == member.OwnerKey
	if !raw.IsOperation {
		return isOwner || *key == member.firstPaymentKey || slices.Contains(member.PaymentKeys, *key)
	}
	switch operation := decodeOperation(raw); operation.Kind {
	case types.OperationAdmitMember:
		return isOwner && member.Name == types.TreasuryMember
	case types.OperationActivate:
		validator := r.findOwnValidator(member, operation.Node)
		return validator != nil && validator.Status == StatusPending && *key == validator.TransportKey
	case types.OperationSignalVersion:
		validator := r.findOwnValidator(member, operation.Node)
		return validator != nil && *key == validator.TransportKey && r.CanSignalVersion(validator, operation.Version)
	case types.OperationRegisterIncarnation:
		validator := r.findOwnValidator(member, operation.Node)
		return validator != nil && *key == validator.TransportKey && r.CanRegisterIncarnation(operation)
	case types.OperationAttestArchive:
		return r.mayAttestArchive(member, *key, operation)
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
	extendedCount             int
	extendedCountsByMember    map[string]int
}

// checkAdmission reports why raw cannot be the block's next transaction.
func (e *Execution) checkAdmission(raw *types.RawTransaction, member *Member) error {
	if err := checkEnvelope(e.state.registry, e.rules, member, raw); err != nil {
		return err
	}
	parameters, rules, usage := &e.state.registry.Parameters, e.rules, &e.usage
	// An incarnation's registration has its own limits and expiry.
	isExempt := IsIncarnationRegistration(raw)
	switch {
	case e.lacksStake && !raw.IsOperation:
		return ErrNoStake
	case raw.Expiry.Before(e.blockTime) && !isExempt:
		return fmt.Errorf("%w: expiry %v, block time %v", ErrExpired, raw.Expiry, e.blockTime)
	case raw.Expiry.After(e.maxExpiry) && !isExempt:
		return fmt.Errorf("%w: expiry %v, block time %v", ErrExpiryTooFar, raw.Expiry, e.blockTime)
	case usage.sizeBytes+len(raw.Bytes) > int(parameters.MaxBlockBytes),
		usage.signatureCount == int(parameters.MaxBlockSignatures),
		len(e.results.Outcomes)+raw.ItemCount > int(parameters.MaxBlockTransfers):
		return ErrBlockFull
	case raw.ExtendedCount > 0 && (usage.extendedCount+raw.ExtendedCount > rules.MaxExtendedItemsPerBlock ||
		usage.extendedCountsByMember[member.Name]+raw.ExtendedCount > rules.MaxMemberExtendedItemsPerBlock):
		// Unlike ErrBlockFull, this does not stop the transactions after raw.
		return ErrExtendedItemLimit
	case isExempt && e.state.registry.exceedsRegistrationRate(decodeOperation(raw)):
		return ErrOperationLimit
	case isExempt:
	case CountsAsOperation(raw) && !hasQuota(usage.operations, member.Name, rules.MaxOperationsPerBlock, rules.MaxMemberOperationsPerBlock),
		isRegistration(raw) && !hasQuota(usage.registrations, member.Name, rules.MaxRegistrationsPerBlock, rules.MaxMemberRegistrationsPerBlock):
		return ErrOperationLimit
	}
	return nil
}

func (u *blockUsage) addTransaction(raw *types.RawTransaction, member *Member) {
	u.sizeBytes += len(raw.Bytes)
	u.signatureCount++
	if raw.ExtendedCount > 0 {
		if u.extendedCount += raw.ExtendedCount; u.extendedCountsByMember == nil {
			u.extendedCountsByMember = map[string]int{}
		}
		u.extendedCountsByMember[member.Name] += raw.ExtendedCount
	}
	if CountsAsOperation(raw) && !IsIncarnationRegistration(raw) {
		u.operations = append(u.operations, member.Name)
	}
	if isRegistration(raw) {
		u.registrations = append(u.registrations, member.Name)
	}
}

// CountsAsOperation reports whether raw counts as an operation in a block's limits.
func CountsAsOperation(raw *types.RawTransaction) bool { return raw.IsOperation || raw.HasApprovals() }

func isRegistration(raw *types.RawTransaction) bool {
	return raw.IsOperation && isRegistrationOperation(raw)
}

func isRegistrationOperation(raw *types.RawTransaction) bool {
	kind := decodeOperation(raw).Kind
	return kind == types.OperationRegisterValidator || kind == types.OperationReplaceVoteKey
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
