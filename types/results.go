package types

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
)

// Outcome is the result of executing one item.
type Outcome uint8

// The outcomes. A rejection consumes the ID and changes nothing else. The values
// are part of the receipt format.
const (
	OutcomeSettled Outcome = iota
	// OutcomeDuplicate marks an ID that already has an outcome. It has no receipt.
	OutcomeDuplicate
	OutcomeInsufficientFunds
	OutcomeUnknownAccount
	OutcomeAtomicFailure
	OutcomeNameInUse
	OutcomeInvalidKey
	OutcomeKeyInUse
	OutcomeUnknownNode
	OutcomeWrongStatus
	OutcomeDepositOutOfBounds
	OutcomeStakeConcentration
	OutcomeLastValidator
	OutcomeLimitExceeded
	OutcomeRateLimited
	OutcomeMemberSuspended
	OutcomeKeyLimitExceeded
	OutcomeUnknownKey
	OutcomeUnknownMember
	OutcomeUnknownProposal
	OutcomeProposalClosed
	OutcomeInvalidParameter
	OutcomeProposalMismatch
	OutcomeDuplicatePayment
	// OutcomeSecondaryIDUnused is that of a secondary ID whose transfer is rejected or a duplicate. It has no receipt.
	OutcomeSecondaryIDUnused
	// OutcomeSecondaryIDUsed is that of a secondary ID whose transfer has settled.
	OutcomeSecondaryIDUsed
)

type outcomeText struct{ name, description string }

var outcomeTexts = [...]outcomeText{
	OutcomeSettled:            {"settled", "the item was applied"},
	OutcomeDuplicate:          {"duplicate_id", "the ID already has an outcome"},
	OutcomeInsufficientFunds:  {"insufficient_funds", "the amount exceeds the balance or the bonded deposit"},
	OutcomeUnknownAccount:     {"unknown_account", "an account does not exist"},
	OutcomeAtomicFailure:      {"atomic_failure", "another transfer of the all-or-nothing transaction did not settle"},
	OutcomeNameInUse:          {"name_in_use", "the member name is reserved or already in use"},
	OutcomeInvalidKey:         {"invalid_key", "a public key or its proof of possession is invalid"},
	OutcomeKeyInUse:           {"key_in_use", "a key is already registered"},
	OutcomeUnknownNode:        {"unknown_node", "the member has no such validator or observer"},
	OutcomeWrongStatus:        {"wrong_status", "the validator's or proposal's status does not allow the operation"},
	OutcomeDepositOutOfBounds: {"deposit_out_of_bounds", "the deposit would be outside the network's bounds"},
	OutcomeStakeConcentration: {"stake_concentration", "one key could control too much of the stake, so an approve-stake proposal must pass first"},
	OutcomeLastValidator:      {"last_validator", "the withdrawal would empty the validator set"},
	OutcomeLimitExceeded:      {"limit_exceeded", "a limit on members, accounts, keys, nodes, proposals or withdrawals in progress would be exceeded"},
	OutcomeRateLimited:        {"rate_limited", "the member has changed its stake or its owner key too often in recent blocks"},
	OutcomeMemberSuspended:    {"member_suspended", "a proposal has suspended the member"},
	OutcomeKeyLimitExceeded:   {"key_limit_exceeded", "the payment key's limit on accounts, on one transfer or on 24 hours forbids the transfer"},
	OutcomeUnknownKey:         {"unknown_key", "a key to remove or limit is not a payment key of the member"},
	OutcomeUnknownMember:      {"unknown_member", "the proposal names a member that does not exist"},
	OutcomeUnknownProposal:    {"unknown_proposal", "there is no such proposal, or none that the member may object to or withdraw"},
	OutcomeProposalClosed:     {"proposal_closed", "the proposal has already been decided or has expired"},
	OutcomeInvalidParameter:   {"invalid_parameter", "the parameter is unknown or permanent, or the value is out of its range"},
	OutcomeProposalMismatch:   {"proposal_mismatch", "the proposal with that number differs from the signed one"},
	OutcomeDuplicatePayment:   {"duplicate_payment", "the member has already used a secondary ID of the transfer"},
	OutcomeSecondaryIDUnused:  {"secondary_id_unused", "the transfer did not settle, so its secondary ID is not used"},
	OutcomeSecondaryIDUsed:    {"secondary_id_used", "the transfer has settled, and has used its secondary ID"},
}

// ParseOutcome is the inverse of Outcome.String.
func ParseOutcome(name string) (Outcome, error) {
	index := slices.IndexFunc(outcomeTexts[:], func(candidate outcomeText) bool { return candidate.name == name })
	if index < 0 {
		return 0, fmt.Errorf("outcome %.32q is unknown", name)
	}
	return Outcome(index), nil
}

func (o Outcome) getText() outcomeText {
	if int(o) >= len(outcomeTexts) {
		return outcomeText{fmt.Sprintf("outcome_%d", uint8(o)), "the outcome code is unknown"}
	}
	return outcomeTexts[o]
}

// String returns the outcome's stable name, such as "insufficient_funds".
func (o Outcome) String() string { return o.getText().name }

// Description explains the outcome to a user.
func (o Outcome) Description() string { return o.getText().description }

// IsFirstUse reports whether the item is the one that has used its ID, and so has a receipt.
func (o Outcome) IsFirstUse() bool { return o != OutcomeDuplicate && o != OutcomeSecondaryIDUnused }

// IsRejection reports whether the item has used its ID and changed nothing else.
func (o Outcome) IsRejection() bool {
	return o.IsFirstUse() && o != OutcomeSettled && o != OutcomeSecondaryIDUsed
}

// Status returns the final status of an item for which IsFirstUse holds.
func (o Outcome) Status() Status {
	if o == OutcomeSettled || o == OutcomeSecondaryIDUsed {
		return StatusSettled
	}
	return StatusRejected
}

// Reason returns the outcome's name, or "" if its Status is settled.
func (o Outcome) Reason() string {
	if o.Status() == StatusSettled {
		return ""
	}
	return o.String()
}

// Status is what is known about a member's ID.
type Status string

// The statuses. Only settled and rejected items have receipts.
const (
	StatusUnknown  Status = "unknown"
	StatusPending  Status = "pending"
	StatusSettled  Status = "settled"
	StatusRejected Status = "rejected"
	StatusExpired  Status = "expired"
)

// Posting is the compact form of an entry that does not come from a transfer.
type Posting struct {
	Validator NodeID
	// Account pays a deposit, or receives a penalty, a payout or a reward.
	Account Account
	Amount  uint64
	// Reference is a penalty's index in Votes.Evidence, or the index of a
	// deposit's operation among the block's items.
	Reference uint32
}

// Code defines the binary layout.
func (p *Posting) Code(c *codec.Coder) {
	p.Validator.Code(c)
	p.Account.Code(c)
	c.Uint64(&p.Amount)
	c.Uint32(&p.Reference)
}

// Results is what executing a block decided.
type Results struct {
	// Outcomes has one element per item, in block order.
	Outcomes  []Outcome
	Penalties []Posting
	Deposits  []Posting
	Payouts   []Posting
	Rewards   []Posting
	// DetailsRoot is the root of the block's DetailsTree. It is zero if no settled transfer has details, or without Rules.HasDetailsRoot.
	DetailsRoot Hash
	// HasDetailsRootField selects the layout of Rules.HasItemKinds. In the earlier one, DetailsRoot is a last deposit.
	HasDetailsRootField bool
}

// resultsLayoutWithRoot starts the encoding if HasDetailsRootField is set. The earlier
// layout starts with 0, the high byte of the number of outcomes.
const resultsLayoutWithRoot = 1

// Code defines the binary layout.
func (r *Results) Code(c *codec.Coder) {
	if c.IsDecoding() {
		r.HasDetailsRootField = c.PeekUint8() == resultsLayoutWithRoot
	}
	deposits := r.Deposits
	if r.HasDetailsRootField {
		c.Uint8(new(uint8(resultsLayoutWithRoot)))
		r.DetailsRoot.Code(c)
	} else {
		deposits = appendRootPosting(deposits, r.DetailsRoot)
	}
	encoded := convertBytes[byte](r.Outcomes)
	c.Bytes(&encoded, MaxItemsPerBlock)
	if c.IsDecoding() {
		r.Outcomes = convertBytes[Outcome](encoded)
	}
	for _, postings := range []*[]Posting{&r.Penalties, &deposits, &r.Payouts, &r.Rewards} {
		codec.Slice(c, postings, MaxValidators)
	}
	if c.IsDecoding() && r.HasDetailsRootField {
		r.Deposits = deposits
	} else if c.IsDecoding() {
		r.Deposits, r.DetailsRoot = cutRootPosting(deposits)
	}
}

func convertBytes[To, From ~byte](input []From) []To {
	if len(input) == 0 {
		return nil
	}
	output := make([]To, len(input))
	for index, value := range input {
		output[index] = To(value)
	}
	return output
}

// Hash returns the header's ResultsHash.
func (r *Results) Hash() Hash { return HashInDomain("results", r) }
