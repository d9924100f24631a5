package apitypes

import (
	"encoding/json"
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// Limits of one request. The client splits larger inputs.
const (
	MaxRequestBytes           = 4 << 20
	MaxTransactionsPerRequest = 4096
	MaxTransfersPerRequest    = 16384
	MaxIDsPerLookup           = 1024
	MaxAccountsPerRequest     = 50_000
	MaxDocumentsPerRequest    = 256
	// MaxWait bounds SubmitRequest.WaitMilliseconds.
	MaxWait = time.Minute
)

// Request headers with which a client selects a node.
const (
	// RequireReadyHeader, if "true", makes a node that is not ready answer not_ready.
	RequireReadyHeader = "Marrow-Require-Ready"
	// MinHeightHeader makes a node that stays below that finalized height answer not_ready.
	MinHeightHeader = "Marrow-Min-Height"
	// AllowStaleHeader, if "true", makes a node that is behind answer reads of its latest state.
	AllowStaleHeader = "Marrow-Allow-Stale"
	// ClientVersionHeader is the highest protocol version that the client supports. Below
	// Status.MinClientVersion, the node answers client_too_old.
	ClientVersionHeader = "Marrow-Client-Version"
)

// RetryHeader, if "true", marks a submission that any node has refused as overloaded. During
// an overload, such retries get the capacity that new submissions leave.
const RetryHeader = "Marrow-Retry"

// DisputedHeader marks a response that rests on a disputed block. Its value is the first disputed height.
const DisputedHeader = "Marrow-Disputed"

// GenesisHashHeader names, in hexadecimal, the network of the node that sends a response.
const GenesisHashHeader = "Marrow-Genesis-Hash"

// SubmitRequest is the body of POST /v1/transactions.
type SubmitRequest struct {
	Transactions [][]byte `json:"transactions"`
	// WaitMilliseconds is how long the node waits for final statuses. 0 does not wait.
	WaitMilliseconds uint32 `json:"wait_ms,omitzero"`
}

// SubmitResponse has one result per transaction, in order.
type SubmitResponse struct {
	AtBlock
	Results []Result `json:"results"`
	// Proofs has one element per height of an outcome that has a receipt.
	Proofs []BlockProof `json:"proofs,omitzero"`
}

// BlockProof proves all outcomes of one response that are in one block.
type BlockProof struct {
	// Finality is a types.FinalityProof, kept encoded so that it is decoded once per block.
	Finality json.RawMessage `json:"finality"`
	// Nodes is the Merkle multiproof of the outcomes.
	Nodes []byte `json:"nodes"`
}

// Result answers one transaction. Either Error or Outcomes is set.
type Result struct {
	// Error is the node's refusal. A Client sets it only if it has checked itself that
	// no block can include the transaction: it is malformed, or its signature is invalid.
	Error *Problem `json:"error,omitzero"`
	// Outcomes has one element per transfer, or one for the operation.
	Outcomes []Outcome `json:"outcomes,omitzero"`
	// Refusal is set by a Client for any other refusal. The Outcomes then have the status
	// unknown, because that node can forward the transaction until its expiry.
	Refusal *Problem `json:"-"`
}

// Outcome answers one transfer or operation. Either Error or Status is set. It is the ID's first
// outcome, so a payment that is reserved or queued here may have ended since. A Client returns
// an outcome that has a receipt only after verifying it.
type Outcome struct {
	ID     string       `json:"id"`
	Status types.Status `json:"status,omitzero" enum:"unknown,pending,settled,rejected,expired,reserved,queued,canceled,timed_out"`
	Reason string       `json:"reason,omitzero"`
	// Height and Index locate an outcome that has a receipt in a block's outcome tree.
	Height uint64 `json:"height,omitzero"`
	Index  uint32 `json:"index,omitzero"`
	// Key is set if the outcome is that of the same item signed with another key.
	Key *types.PublicKey `json:"key,omitzero"`
	// Terms is set if the outcome is that of the same item with other terms, which then apply.
	Terms *types.Terms `json:"terms,omitzero"`
	Error *Problem     `json:"error,omitzero"`

	// Proof is set by a Client that has verified the outcome.
	Proof OutcomeProof `json:"-"`
	// IsPartialRepeat marks a status unknown with which a Client has replaced a partial_repeat error.
	IsPartialRepeat bool `json:"-"`
}

// OutcomeProof builds the receipt of a verified outcome on demand.
type OutcomeProof interface {
	BuildReceipt(index uint32) *types.Receipt
}

// Receipt returns the verified receipt of an outcome that has one, and nil
// otherwise. Its Finality is shared and read-only. Client.AttachEras completes it
// for offline use.
func (o *Outcome) Receipt() *types.Receipt {
	if o.Proof == nil {
		return nil
	}
	return o.Proof.BuildReceipt(o.Index)
}

// NeedsNewTransaction reports whether nodes forward the transfer only without its transaction's other IDs.
func (o *Outcome) NeedsNewTransaction() bool {
	return o.IsPartialRepeat || (o.Error != nil && o.Error.Code == CodePartialRepeat)
}

// IsDuplicatePayment reports whether the transfer has not settled because its member had used one of its
// secondary IDs. If a node found that ID before any block had the transfer, the outcome has an Error and no receipt.
func (o *Outcome) IsDuplicatePayment() bool {
	return o.Reason == types.OutcomeDuplicatePayment.String() || (o.Error != nil && o.Error.Code == CodeDuplicatePayment)
}

// HasReceipt reports whether the outcome is open or final.
func (o *Outcome) HasReceipt() bool { return o.Status.HasReceipt() }

// HasReceipt reports whether status has a receipt and is final. Status.HasReceipt includes the open statuses.
func HasReceipt(status types.Status) bool { return status.IsFinal() }

// LookupRequest is the body of POST /v1/outcomes.
type LookupRequest struct {
	Member string   `json:"member"`
	IDs    []string `json:"ids"`
	// Expiry is the latest expiry with which the caller has signed the IDs. With
	// it, a node that never saw the transaction can also answer expired.
	Expiry time.Time `json:"expiry,omitzero"`
}

// LookupResponse has one element per requested ID. Its receipts omit their
// finality proofs, which Finality lists once per height.
type LookupResponse struct {
	Lookups  []Lookup          `json:"outcomes"`
	Finality []json.RawMessage `json:"finality,omitzero"`
}

// Lookup is the status of a member's ID at a finalized block.
type Lookup struct {
	AtBlock
	ID     string       `json:"id"`
	Status types.Status `json:"status" enum:"unknown,pending,settled,rejected,expired,reserved,queued,canceled,timed_out"`
	// Receipt is the latest one, if Status is open or final.
	Receipt *types.Receipt `json:"receipt,omitzero"`
	// SecondaryReceipt is set if ID is a secondary ID of a payment that was open and has ended. It
	// shows that this payment has used the ID. Receipt is then that of the payment's own ID.
	SecondaryReceipt *types.Receipt `json:"secondary_receipt,omitzero"`
}

// ListReceipts returns those of Receipt and SecondaryReceipt that are set.
func (l *Lookup) ListReceipts() []*types.Receipt {
	isAbsent := func(receipt *types.Receipt) bool { return receipt == nil }
	return slices.DeleteFunc([]*types.Receipt{l.Receipt, l.SecondaryReceipt}, isAbsent)
}

// IsSecondaryID reports whether a payment has used ID as a secondary ID.
func (l *Lookup) IsSecondaryID() bool { return l.Receipt != nil && l.Receipt.ID != l.ID }

// GetAnswerHeight returns the height of a final receipt, or else the height up to which the ID has no final outcome.
func (l Lookup) GetAnswerHeight() uint64 {
	if l.Receipt != nil && !l.Status.IsOpen() {
		return l.Receipt.Height
	}
	return l.Height
}

// ParseTransaction checks that encoded is exactly one well-formed transaction.
func ParseTransaction(encoded []byte) (types.RawTransaction, *Problem) {
	raw, rest, err := types.ParseRawTransaction(encoded)
	if err != nil {
		return raw, NewProblem(CodeMalformedTransaction, "%v", err)
	}
	if len(rest) > 0 {
		return raw, NewProblem(CodeMalformedTransaction, "transaction has %d trailing bytes", len(rest))
	}
	return raw, nil
}
