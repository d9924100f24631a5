package check

import (
	"math"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// maxSpilledLength exceeds the length of any string or list in a history's line.
const maxSpilledLength = math.MaxInt32

type sentTransaction struct {
	// lineIndex is the index in the Transactions stream.
	lineIndex, sequence uint64
	kind                record.Kind
	expiry              record.Time
	isAtomic            bool
}

func (t *sentTransaction) Code(c *codec.Coder) {
	c.Uint64(&t.lineIndex)
	c.Uint64(&t.sequence)
	codeStrings(c, (*string)(&t.kind))
	codeInteger(c, &t.expiry)
	c.Bool(&t.isAtomic)
}

type transactionLine struct {
	sentTransaction
	transfers []record.Transfer
}

func (l *transactionLine) Code(c *codec.Coder) {
	l.sentTransaction.Code(c)
	codec.SliceFunc(c, &l.transfers, maxSpilledLength, func(transfer *record.Transfer) { codeTransfer(c, transfer) })
}

// answerOrigin says which node gave an answer, and when.
type answerOrigin struct {
	// answerIndex counts the earlier answers in the Requests stream.
	answerIndex uint64
	node        int
	time        record.Time
}

func (o *answerOrigin) Code(c *codec.Coder) {
	c.Uint64(&o.answerIndex)
	codeInteger(c, &o.node)
	codeInteger(c, &o.time)
}

// transactionAnswer is spilled without Kind and TransferCount, which repeat the transaction's.
type transactionAnswer struct {
	answerOrigin
	record.Answer
}

func (a *transactionAnswer) Code(c *codec.Coder) {
	a.answerOrigin.Code(c)
	c.Uint64(&a.Sequence)
	codeStrings(c, (*string)(&a.Refusal))
	codec.SliceFunc(c, &a.Outcomes, maxSpilledLength, func(run *record.OutcomeRun) {
		codeOutcome(c, &run.Outcome)
		c.Uint32(&run.RepeatCount)
	})
}

// transferAnswer is a receipt, an expiry or a refusal.
type transferAnswer struct {
	answerOrigin
	outcome record.Outcome
}

func (a *transferAnswer) Code(c *codec.Coder) {
	a.answerOrigin.Code(c)
	codeOutcome(c, &a.outcome)
}

// sentTransfer is one signed version of an ID.
type sentTransfer struct {
	record.Transfer
	transaction sentTransaction
	answers     []transferAnswer
	// newIDChecker sets id, and moves the secondary IDs out of Transfer, which then equals its entry.
	id           *idState
	secondaryIDs []string
}

func (t *sentTransfer) Code(c *codec.Coder) {
	codeTransfer(c, &t.Transfer)
	t.transaction.Code(c)
	codec.Slice(c, &t.answers, maxSpilledLength)
}

// includedTransfer is a transfer at the position that a ledger entry or a receipt gives.
type includedTransfer struct {
	record.Transfer
	at position
}

func (t *includedTransfer) Code(c *codec.Coder) {
	codeTransfer(c, &t.Transfer)
	c.Uint64(&t.at.height)
	c.Uint32(&t.at.index)
}

// spilledLookup is a lookup without an error. It is spilled without Sent.
type spilledLookup record.Lookup

func (l *spilledLookup) Code(c *codec.Coder) {
	codeInteger(c, &l.Node)
	codeInteger(c, &l.Answered)
	codeStrings(c, &l.Member, &l.ID)
	c.Uint64(&l.AtHeight)
	codeOutcome(c, &l.Outcome)
}

// atomicPart says whether the ID of one transfer of an all-or-nothing transaction moved money.
type atomicPart struct {
	sequence uint64
	isPaid   bool
}

func (p *atomicPart) Code(c *codec.Coder) {
	c.Uint64(&p.sequence)
	c.Bool(&p.isPaid)
}

// indexedLeaf is a leaf of a block's outcome tree.
type indexedLeaf struct {
	index uint32
	hash  types.Hash
}

func (l *indexedLeaf) Code(c *codec.Coder) {
	c.Uint32(&l.index)
	c.Fixed(l.hash[:])
}

func codeTransfer(c *codec.Coder, t *record.Transfer) {
	codeStrings(c, &t.ID, &t.From.Member, &t.To.Member, &t.Memo, (*string)(&t.Details), &t.SecondaryIDs[0], &t.SecondaryIDs[1])
	c.Uint32(&t.From.Number)
	c.Uint32(&t.To.Number)
	c.Uint64(&t.Amount)
}

func codeOutcome(c *codec.Coder, o *record.Outcome) {
	codeStrings(c, (*string)(&o.Status), &o.Reason, (*string)(&o.Refusal))
	c.Uint64(&o.Height)
	c.Uint32(&o.Index)
}

func codeStrings(c *codec.Coder, values ...*string) {
	for _, value := range values {
		c.String(value, maxSpilledLength)
	}
}

func codeInteger[T ~int | ~int64](c *codec.Coder, value *T) {
	unsigned := uint64(*value)
	if c.Uint64(&unsigned); c.IsDecoding() {
		*value = T(unsigned)
	}
}
