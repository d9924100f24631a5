package apitypes

import (
	"encoding/json"

	"marlowe.example/marrow/types"
)

// MaxFinalOutcomesPerEvent bounds FinalOutcomes.Outcomes.
const MaxFinalOutcomesPerEvent = 256

// OpenPaymentList is a page of GET /v1/open-payments.
type OpenPaymentList struct {
	AtBlock
	// Payments has the notice with which each payment has opened. They are ordered by the listed member's
	// account, then by descending priority, then by arrival, which is the order in which a queue settles.
	Payments []Entry `json:"payments"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor,omitzero"`
	// MemberOpenCount counts the holds and queued payments from all accounts of the listed member, which the ledger limits.
	MemberOpenCount int `json:"member_open_count,omitzero"`
	// IsProven is set by the Go client if Payments has all outgoing holds of the query, and a state root proves their sum.
	IsProven bool `json:"-"`
}

// FinalOutcome is the end of an open payment. With the payment's first receipt, it gives the final one.
type FinalOutcome struct {
	// Index is that of the leaf in its block's outcome tree.
	Index      uint32           `json:"index"`
	Status     types.Status     `json:"status" enum:"settled,rejected,canceled,timed_out"`
	ReasonCode types.ReasonCode `json:"reason_code,omitzero"`
	// FirstHeight and FirstIndex locate the payment's item, whose leaf is FirstLeaf.
	FirstHeight uint64     `json:"first_height"`
	FirstIndex  uint32     `json:"first_index"`
	FirstLeaf   types.Hash `json:"first_leaf"`
}

// FinalOutcomes is an event of GET /v1/stream/final-outcomes. A block can have several.
type FinalOutcomes struct {
	AtBlock
	Outcomes []FinalOutcome `json:"outcomes"`
	// Finality and Nodes are those of BlockProof.
	Finality json.RawMessage `json:"finality"`
	Nodes    []byte          `json:"nodes"`
}
