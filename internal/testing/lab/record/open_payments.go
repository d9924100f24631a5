package record

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// The streams that the load generator writes for holds and queued payments. Their lines are in no particular order.
const (
	FinalReceipts Stream[FinalReceipt] = "final-receipts"
	// Notices has each hold of the shard that its payee's event stream has delivered as reserved.
	Notices Stream[Notice] = "notices"
)

// FinalReceipt is the verified final receipt that a payer got for a payment that was reserved or queued.
type FinalReceipt struct {
	Member string `json:"member"`
	ID     string `json:"id"`
	// Kind, Scheduled and FirstNode are those of the payment's request.
	Kind      Kind `json:"kind,omitzero"`
	Scheduled Time `json:"scheduled_us"`
	FirstNode int  `json:"first_node"`
	// Noticed is when the payee learned of a hold, and Answered when it began to sign its answer. Each is 0 if that was not before Received.
	Noticed  Time `json:"noticed_us,omitzero"`
	Answered Time `json:"answered_us,omitzero"`
	Received Time `json:"received_us"`
	// FirstBlockTime is that of the block with the payment's item. BlockTime and BlockHash are those of the block with Outcome.
	FirstBlockTime Time             `json:"first_block_time_us"`
	BlockTime      Time             `json:"block_time_us"`
	BlockHash      types.Hash       `json:"block_hash"`
	Outcome        Outcome          `json:"outcome"`
	ReasonCode     types.ReasonCode `json:"reason_code,omitzero"`
}

// Notice is a verified event of a payee's stream.
type Notice struct {
	Height uint64 `json:"height"`
	Transfer
}

// Code defines the binary layout.
func (r *FinalReceipt) Code(c *codec.Coder) {
	CodeText(c, &r.Member)
	codeID(c, &r.ID)
	CodeText(c, &r.Kind)
	CodeInteger(c, &r.FirstNode)
	for _, value := range [...]*Time{&r.Scheduled, &r.Noticed, &r.Answered, &r.Received, &r.FirstBlockTime, &r.BlockTime} {
		CodeInteger(c, value)
	}
	c.Fixed(r.BlockHash[:])
	r.Outcome.Code(c)
	c.Fixed(r.ReasonCode[:])
}

// Code defines the binary layout.
func (n *Notice) Code(c *codec.Coder) {
	CodeInteger(c, &n.Height)
	n.Transfer.Code(c)
}

func (r *FinalReceipt) codeRecord(c *codec.Coder) { r.Code(c) }

func (n *Notice) codeRecord(c *codec.Coder) { n.Code(c) }
