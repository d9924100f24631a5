package gateway

import (
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// PaymentRequest is the JSON body of POST /v1/payments.
type PaymentRequest struct {
	ID       string           `json:"id" doc:"Unique among the member's payments. A repeat gets the first outcome."`
	To       string           `json:"to" doc:"MEMBER or MEMBER/NUMBER"`
	Amount   string           `json:"amount" doc:"A decimal such as 12.50"`
	From     string           `json:"from,omitzero"`
	Memo     string           `json:"memo,omitzero" doc:"Every member can read it"`
	Details  iso20022.Details `json:"details,omitzero" doc:"Encrypted to payer and payee. Keys are paths such as Cdtr/Nm."`
	Hold     string           `json:"hold,omitzero" doc:"Reserve the amount for this duration, such as 7s"`
	Queue    string           `json:"queue,omitzero" doc:"Wait for funds for this duration, such as 2h"`
	Priority uint8            `json:"priority,omitzero" doc:"With queue: a higher one settles first"`
}

// ActionRequest is the JSON body of an action on a payment. It may be omitted if it has no field.
type ActionRequest struct {
	Reason string `json:"reason,omitzero" doc:"An ISO 20022 code such as AC04"`
	Amount string `json:"amount,omitzero" doc:"Of a return. The default is all that is not yet returned."`
	ID     string `json:"id,omitzero" doc:"Of a return. It distinguishes the partial returns of one payment."`
}

// Payment has the fields that a status and an inbox event share. All but Member, ID and Status need a receipt.
type Payment struct {
	Member     string           `json:"member" doc:"The member whose ID this is"`
	ID         string           `json:"id"`
	Status     types.Status     `json:"status" enum:"unknown,pending,settled,rejected,reserved,queued,canceled,timed_out"`
	Reason     string           `json:"reason,omitzero"`
	ReasonCode types.ReasonCode `json:"reason_code,omitzero"`
	From       types.Account    `json:"from,omitzero"`
	To         types.Account    `json:"to,omitzero"`
	Amount     string           `json:"amount,omitzero"`
	Memo       string           `json:"memo,omitzero"`
	Deadline   time.Time        `json:"deadline,omitzero"`
	Height     uint64           `json:"height,omitzero"`
	BlockTime  time.Time        `json:"block_time,omitzero"`
}

// PaymentStatus answers a payment, an action or a lookup.
type PaymentStatus struct {
	Payment
	Detail  string         `json:"detail,omitzero" doc:"Explains a status without a receipt"`
	Receipt *types.Receipt `json:"receipt,omitzero" doc:"Verifies with only the genesis file"`
}

// EventType says what an inbox event is.
type EventType string

// The types of inbox events.
const (
	EventPayment       EventType = "payment"
	EventHold          EventType = "hold"
	EventStatus        EventType = "status"
	EventReturn        EventType = "return"
	EventRecall        EventType = "recall"
	EventRecallRefusal EventType = "recall_refusal"
)

// PaymentReference names a payment as the paths of actions do.
type PaymentReference struct {
	Member string `json:"member"`
	ID     string `json:"id"`
}

// InboxEvent is one verified event.
type InboxEvent struct {
	Type   EventType `json:"type" enum:"payment,hold,status,return,recall,recall_refusal"`
	Cursor string    `json:"cursor" doc:"Resumes after this event, on any gateway of the member"`
	Payment
	Original     *PaymentReference `json:"original,omitzero" doc:"The payment that a return, a recall or its refusal is about"`
	Details      iso20022.Details  `json:"details,omitzero"`
	DetailsError string            `json:"details_error,omitzero" doc:"Why the details are unreadable"`
	Message      string            `json:"message,omitzero" doc:"The event as ISO 20022, with format=iso20022"`
	MessageError string            `json:"message_error,omitzero" doc:"Why ISO 20022 cannot express the event"`
}

// InboxPage is the response of GET /v1/inbox.
type InboxPage struct {
	Events     []InboxEvent `json:"events"`
	NextCursor string       `json:"next_cursor" doc:"Store it with the effects of the events, and pass it as cursor"`
	HasMore    bool         `json:"more" doc:"Further events may be ready"`
}

// AccountBalance is the balance of one account. Open holds have reserved a part of it.
type AccountBalance struct {
	Account   types.Account `json:"account"`
	Balance   string        `json:"balance"`
	Reserved  string        `json:"reserved"`
	Available string        `json:"available"`
}

// BalanceList is the response of GET /v1/balances.
type BalanceList struct {
	client.AtBlock
	Balances []AccountBalance `json:"balances"`
}

// Readiness is the response of GET /readyz and GET /healthz.
type Readiness struct {
	Status string `json:"status"`
}

func convertDeadline(deadline types.Deadline) time.Time {
	if deadline == 0 {
		return time.Time{}
	}
	return deadline.Time()
}
