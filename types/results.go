package types

import (
	"cmp"
	"errors"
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

// The outcomes of the extended kinds.
const (
	// OutcomeReserved and OutcomeQueued are those of an open payment, which gets a LaterOutcome.
	OutcomeReserved Outcome = 32 + iota
	OutcomeQueued
	// OutcomeRejectedByPayee and OutcomeCanceled are only later outcomes.
	OutcomeRejectedByPayee
	OutcomeCanceled
	// OutcomeTimedOut is a later outcome, or the only one of a payment whose block is after its deadline.
	OutcomeTimedOut
	OutcomeUnknownPayment
	OutcomeNotAuthorized
	// OutcomeSecondaryIDReserved and OutcomeSecondaryIDQueued are those of the secondary IDs of an open payment.
	// They stay used whatever its later outcome, which only the payment's own ID has.
	OutcomeSecondaryIDReserved
	OutcomeSecondaryIDQueued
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
	OutcomeLimitExceeded:      {"limit_exceeded", "a limit on members, accounts, keys, nodes, proposals, withdrawals in progress or open payments would be exceeded"},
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

	OutcomeReserved:            {"reserved", "the amount is reserved until the payee answers or the deadline passes"},
	OutcomeQueued:              {"queued", "the payment waits for funds until its deadline"},
	OutcomeRejectedByPayee:     {"rejected_by_payee", "the payee has rejected the hold"},
	OutcomeCanceled:            {"canceled", "the payer has removed the payment from the queue"},
	OutcomeTimedOut:            {"timed_out", "the payment did not settle by its deadline"},
	OutcomeUnknownPayment:      {"unknown_payment", "the payment is not open: it has a final outcome, or is in no block yet"},
	OutcomeNotAuthorized:       {"not_authorized", "only its payee can accept or reject a hold, and only its payer can cancel a queued payment"},
	OutcomeSecondaryIDReserved: {"secondary_id_reserved", "the hold is reserved, and has used its secondary ID"},
	OutcomeSecondaryIDQueued:   {"secondary_id_queued", "the payment is queued, and has used its secondary ID"},
}

// ParseOutcome is the inverse of Outcome.String.
func ParseOutcome(name string) (Outcome, error) {
	index := slices.IndexFunc(outcomeTexts[:], func(candidate outcomeText) bool { return candidate.name == name })
	if index < 0 || name == "" {
		return 0, fmt.Errorf("outcome %.32q is unknown", name)
	}
	return Outcome(index), nil
}

func (o Outcome) getText() outcomeText {
	if int(o) >= len(outcomeTexts) || outcomeTexts[o].name == "" {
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

// IsRejection reports whether the item has used its ID, and has the status rejected.
func (o Outcome) IsRejection() bool { return o.IsFirstUse() && o.Status() == StatusRejected }

// IsOpen reports whether the item is a payment that will get a LaterOutcome.
func (o Outcome) IsOpen() bool { return o == OutcomeReserved || o == OutcomeQueued }

// IsApplied reports whether an item other than a secondary ID has settled or is open.
func (o Outcome) IsApplied() bool { return o == OutcomeSettled || o.IsOpen() }

// GetSecondaryOutcome returns the outcome of the secondary IDs of a payment with the first outcome o.
func (o Outcome) GetSecondaryOutcome() Outcome {
	switch o {
	case OutcomeSettled:
		return OutcomeSecondaryIDUsed
	case OutcomeReserved:
		return OutcomeSecondaryIDReserved
	case OutcomeQueued:
		return OutcomeSecondaryIDQueued
	}
	return OutcomeSecondaryIDUnused
}

// Status returns the status of an item for which IsFirstUse holds.
func (o Outcome) Status() Status {
	switch o {
	case OutcomeSettled, OutcomeSecondaryIDUsed:
		return StatusSettled
	case OutcomeReserved, OutcomeSecondaryIDReserved:
		return StatusReserved
	case OutcomeQueued, OutcomeSecondaryIDQueued:
		return StatusQueued
	case OutcomeCanceled:
		return StatusCanceled
	case OutcomeTimedOut:
		return StatusTimedOut
	}
	return StatusRejected
}

// ParseStatus returns the outcome that has a receipt with status and reason. It is not that of a secondary ID.
func ParseStatus(status Status, reason string) (Outcome, error) {
	if status == StatusSettled && reason == "" {
		return OutcomeSettled, nil
	}
	outcome, err := ParseOutcome(cmp.Or(reason, string(status)))
	if err != nil || !outcome.IsFirstUse() || status != outcome.Status() || reason != outcome.Reason() {
		return 0, fmt.Errorf("status %.32q with reason %.32q is not an outcome that has a receipt", status, reason)
	}
	return outcome, nil
}

// Reason returns the outcome's name if its Status is rejected, and otherwise "".
func (o Outcome) Reason() string {
	if o.Status() != StatusRejected {
		return ""
	}
	return o.String()
}

// Status is what is known about a member's ID.
type Status string

// The statuses. All but unknown, pending and expired have receipts.
const (
	StatusUnknown  Status = "unknown"
	StatusPending  Status = "pending"
	StatusSettled  Status = "settled"
	StatusRejected Status = "rejected"
	StatusExpired  Status = "expired"
	StatusReserved Status = "reserved"
	StatusQueued   Status = "queued"
	StatusCanceled Status = "canceled"
	StatusTimedOut Status = "timed_out"
)

// IsOpen reports whether s is that of a payment with a first outcome and no final one.
func (s Status) IsOpen() bool { return s == StatusReserved || s == StatusQueued }

// IsFinal reports whether s has a receipt, and never changes.
func (s Status) IsFinal() bool {
	return s == StatusSettled || s == StatusRejected || s == StatusCanceled || s == StatusTimedOut
}

// HasReceipt reports whether s is open or final.
func (s Status) HasReceipt() bool { return s.IsOpen() || s.IsFinal() }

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
	Outcomes []Outcome
	// Later has the final outcomes of open payments. The leaf of Later[i] has the index len(Outcomes)+i.
	Later     []LaterOutcome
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
// resultsLayoutWithLater replaces it if Later is not empty, which then ends the encoding.
const resultsLayoutWithRoot, resultsLayoutWithLater = 1, 2

// Code defines the binary layout.
func (r *Results) Code(c *codec.Coder) {
	layout := uint8(resultsLayoutWithRoot)
	if c.IsDecoding() {
		layout, r.Later = c.PeekUint8(), nil
		r.HasDetailsRootField = layout == resultsLayoutWithRoot || layout == resultsLayoutWithLater
	} else if len(r.Later) > 0 {
		layout = resultsLayoutWithLater
	}
	deposits := r.Deposits
	if r.HasDetailsRootField {
		c.Uint8(&layout)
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
	if layout == resultsLayoutWithLater {
		if codec.Slice(c, &r.Later, MaxLaterOutcomesPerBlock); len(r.Later) == 0 {
			c.Fail(errors.New("results of layout 2 have no later outcome"))
		}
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
func (r *Results) Hash() Hash {
	rest, laterHash := r.SplitLater()
	return rest.hashWithLater(laterHash)
}

// laterList is the encoding of Results.Later.
type laterList []LaterOutcome

func (l *laterList) Code(c *codec.Coder) {
	codec.Slice(c, (*[]LaterOutcome)(l), MaxLaterOutcomesPerBlock)
}

// SplitLater returns r without its later outcomes, and their hash, which is zero if there are none.
func (r *Results) SplitLater() (rest Results, laterHash Hash) {
	if rest = *r; len(r.Later) > 0 {
		rest.Later, laterHash = nil, HashInDomain("later-outcomes", (*laterList)(&r.Later))
	}
	return rest, laterHash
}

// hashWithLater is Hash for the results of SplitLater. An excerpt can thus omit the later outcomes.
func (r *Results) hashWithLater(laterHash Hash) Hash {
	hash := HashInDomain("results", r)
	if laterHash == (Hash{}) {
		return hash
	}
	return HashInDomain("results-with-later", &hash, &laterHash)
}
