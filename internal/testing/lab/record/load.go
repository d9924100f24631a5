package record

import (
	"iter"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// The streams of the load generator. Their lines are in no particular order.
const (
	Transactions Stream[Transaction] = "transactions"
	Requests     Stream[Request]     = "requests"
	Lookups      Stream[Lookup]      = "lookups"
	Proofs       Stream[Proof]       = "proofs"
	// RefusedProofs is empty unless the run expects a fork.
	RefusedProofs Stream[RefusedProof] = "refused-proofs"
)

// Kind says why a transaction was sent.
type Kind string

// The kinds of valid transactions. Only KindPayment counts in latency figures.
const (
	KindPayment Kind = ""
	// KindDuplicate has the bytes of a payment, KindResigned its transfers and a later expiry.
	KindDuplicate Kind = "duplicate"
	KindResigned  Kind = "resigned"
	// KindConflict marks two transactions with one ID and different amounts.
	KindConflict Kind = "conflict"
	// KindRepeatedReference marks transfers with different IDs and one secondary ID.
	KindRepeatedReference Kind = "repeated_reference"
	// KindOverdraft marks concurrent transfers that together exceed an account's initial balance.
	KindOverdraft Kind = "overdraft"
	// KindLargePayment marks the queued payments, holds and transfers between the accounts that have queues.
	KindLargePayment Kind = "large_payment"
	// KindResolution marks accepts, rejects and cancels.
	KindResolution Kind = "resolution"
)

// The kinds of transactions that must never settle.
const (
	KindBadSignature   Kind = "bad_signature"
	KindWrongNetwork   Kind = "wrong_network"
	KindWrongKey       Kind = "wrong_key"
	KindUnknownAccount Kind = "unknown_account"
	KindExpired        Kind = "expired"
	KindExpiryTooFar   Kind = "expiry_too_far"
	KindOverflow       Kind = "overflow"
)

// InvalidKinds lists the kinds that must never settle.
var InvalidKinds = []Kind{KindBadSignature, KindWrongNetwork, KindWrongKey, KindUnknownAccount, KindExpired, KindExpiryTooFar, KindOverflow}

// Transaction is one signed transaction. Its member owns the From accounts.
type Transaction struct {
	// Sequence numbers a history's transactions from 0, without gaps.
	Sequence  uint64     `json:"sequence"`
	Kind      Kind       `json:"kind,omitzero"`
	Expiry    Time       `json:"expiry_us"`
	IsAtomic  bool       `json:"atomic,omitzero"`
	Transfers []Transfer `json:"transfers"`
}

// Transfer is the JSON form of types.Transfer.
type Transfer struct {
	ID      string           `json:"id,omitzero"`
	From    types.Account    `json:"from"`
	To      types.Account    `json:"to"`
	Amount  uint64           `json:"amount"`
	Memo    string           `json:"memo,omitzero"`
	Details types.Ciphertext `json:"details,omitzero"`

	SecondaryIDs types.SecondaryIDs `json:"secondary_ids,omitzero"`
	Kind         types.ItemKind     `json:"item_kind,omitzero"`
	types.Terms
}

// Exchange is one request to one node.
type Exchange struct {
	Node int  `json:"node"`
	Sent Time `json:"sent_us"`
	// Answered is when the answer was verified, or the request failed.
	Answered Time `json:"answered_us"`
	// Error is empty on success. ErrorCode is set if the node answered with a problem.
	Error     string      `json:"error,omitzero"`
	ErrorCode client.Code `json:"error_code,omitzero"`
}

// NewExchange returns the exchange that began at sent and ends now, with err.
func NewExchange(node int, sent Time, err error) Exchange {
	exchange := Exchange{Node: node, Sent: sent, Answered: Now()}
	if err != nil {
		exchange.Error, exchange.ErrorCode = err.Error(), client.GetCode(err)
	}
	return exchange
}

// Request is one submission. With an Error, some of its answers are not final,
// and the next attempt sends those transactions to another node.
type Request struct {
	Exchange
	// Scheduled and FirstNode are the planned time and the node of attempt 0.
	Scheduled Time `json:"scheduled_us"`
	FirstNode int  `json:"first_node"`
	Attempt   int  `json:"attempt"`
	// IsUnsent is true if the generator was at its limit of open requests.
	IsUnsent bool `json:"unsent,omitzero"`
	// BlockHashes maps the heights of the outcomes to the blocks that proved them.
	BlockHashes map[uint64]types.Hash `json:"block_hashes,omitempty"`
	Answers     []Answer              `json:"answers"`
}

// Answer is the result of one transaction: a refusal, or outcomes that cover its
// transfers in order. It has neither if the generator was at its limit and never sent it.
type Answer struct {
	Sequence      uint64       `json:"sequence"`
	Kind          Kind         `json:"kind,omitzero"`
	TransferCount int          `json:"transfer_count"`
	Refusal       client.Code  `json:"refusal,omitzero"`
	Outcomes      []OutcomeRun `json:"outcomes,omitempty"`
}

// Outcome is a transfer's status or refusal. An outcome with a Height was
// verified against genesis. The status unknown means that the node gave no answer.
type Outcome struct {
	Status  types.Status `json:"status,omitzero"`
	Reason  string       `json:"reason,omitzero"`
	Refusal client.Code  `json:"refusal,omitzero"`
	Height  uint64       `json:"height,omitzero"`
	// Index is the index in the block's outcome tree, which unlike an entry's index does not count penalties.
	Index uint32 `json:"index,omitzero"`
}

// OutcomeRun is an outcome followed by RepeatCount equal ones. With a Height, their indexes are consecutive.
type OutcomeRun struct {
	Outcome
	RepeatCount uint32 `json:"repeat_count,omitzero"`
}

func (r *OutcomeRun) getOutcome(offset uint32) Outcome {
	outcome := r.Outcome
	if outcome.Height != 0 {
		outcome.Index += offset
	}
	return outcome
}

// AddOutcome appends the outcome of the next transfer.
func (a *Answer) AddOutcome(outcome Outcome) {
	if len(a.Outcomes) > 0 {
		if last := &a.Outcomes[len(a.Outcomes)-1]; last.getOutcome(last.RepeatCount+1) == outcome {
			last.RepeatCount++
			return
		}
	}
	a.Outcomes = append(a.Outcomes, OutcomeRun{Outcome: outcome})
}

// IsFinal reports whether the transaction needs no further attempt.
func (a *Answer) IsFinal() bool {
	isOpen := func(run OutcomeRun) bool {
		return run.Status == types.StatusUnknown || run.Status == types.StatusPending
	}
	return (a.Refusal != "" && a.Refusal != client.CodeWrongFormat) || (len(a.Outcomes) > 0 && !slices.ContainsFunc(a.Outcomes, isOpen))
}

// AllOutcomes yields each transfer's index in the transaction, and its outcome.
func (a *Answer) AllOutcomes() iter.Seq2[int, Outcome] {
	return func(yield func(int, Outcome) bool) {
		index := 0
		for _, run := range a.Outcomes {
			for offset := range min(run.RepeatCount, types.MaxTransfersPerTransaction) + 1 {
				if !yield(index, run.getOutcome(offset)) {
					return
				}
				index++
			}
		}
	}
}

// Lookup is one poll of the status of an ID that was sent before.
type Lookup struct {
	Exchange
	Member string `json:"member"`
	ID     string `json:"id"`
	// AtHeight is the finalized height that the answer names.
	AtHeight uint64  `json:"at_height,omitzero"`
	Outcome  Outcome `json:"outcome,omitzero"`
}

// Proof is the first occurrence of a finality proof in a receipt.
type Proof struct {
	Time     Time                 `json:"time_us"`
	Node     int                  `json:"node"`
	Finality *types.FinalityProof `json:"finality"`
}

// RefusedProof is a response that a client has refused, because its proof contradicts the branch that the client follows.
type RefusedProof struct {
	Time Time `json:"time_us"`
	// Node is UnknownNode for a stream, whose client chooses its nodes.
	Node  int    `json:"node"`
	Error string `json:"error"`
}

// UnknownNode is a value of RefusedProof.Node.
const UnknownNode = -1
