package check

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

type sentTransaction struct {
	// lineIndex is the index in the Transactions stream.
	lineIndex, sequence uint64
	kind                record.Kind
	expiry              record.Time
	isAtomic            bool
}

func (t *sentTransaction) Code(c *codec.Coder) {
	record.CodeInteger(c, &t.lineIndex)
	record.CodeInteger(c, &t.sequence)
	record.CodeText(c, &t.kind)
	record.CodeInteger(c, &t.expiry)
	c.Bool(&t.isAtomic)
}

type transactionLine struct {
	sentTransaction
	transfers []record.Transfer
}

func (l *transactionLine) Code(c *codec.Coder) {
	l.sentTransaction.Code(c)
	record.CodeList(c, &l.transfers, (*record.Transfer).Code)
}

// answerOrigin says which node gave an answer, and when.
type answerOrigin struct {
	// answerIndex counts the earlier answers in the Requests stream.
	answerIndex uint64
	node        int
	time        record.Time
}

func (o *answerOrigin) Code(c *codec.Coder) {
	record.CodeInteger(c, &o.answerIndex)
	record.CodeInteger(c, &o.node)
	record.CodeInteger(c, &o.time)
}

type transactionAnswer struct {
	answerOrigin
	record.Answer
}

func (a *transactionAnswer) Code(c *codec.Coder) {
	a.answerOrigin.Code(c)
	a.Answer.Code(c)
}

// transferAnswer is a receipt, an expiry or a refusal.
type transferAnswer struct {
	answerOrigin
	outcome record.Outcome
}

func (a *transferAnswer) Code(c *codec.Coder) {
	a.answerOrigin.Code(c)
	a.outcome.Code(c)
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
	t.Transfer.Code(c)
	t.transaction.Code(c)
	record.CodeList(c, &t.answers, (*transferAnswer).Code)
}

// includedTransfer is a transfer at the position that a ledger entry or a receipt gives.
type includedTransfer struct {
	record.Transfer
	at position
	// The remaining fields are zero unless Kind is set. The transfer of a later outcome has that outcome's ReasonCode.
	code    byte
	isLater bool
	// lacksSubject marks a resolution of a payment that is not open in this shard.
	lacksSubject bool
}

func (t *includedTransfer) Code(c *codec.Coder) {
	t.Transfer.Code(c)
	record.CodeInteger(c, &t.at.height)
	record.CodeInteger(c, &t.at.index)
	if t.Kind != 0 {
		c.Uint8(&t.code)
		c.Bool(&t.isLater)
		c.Bool(&t.lacksSubject)
	}
}

// spilledLookup is a lookup without an error. It is spilled without Sent.
type spilledLookup record.Lookup

func (l *spilledLookup) Code(c *codec.Coder) {
	record.CodeInteger(c, &l.Node)
	record.CodeInteger(c, &l.Answered)
	record.CodeText(c, &l.Member)
	record.CodeText(c, &l.ID)
	record.CodeInteger(c, &l.AtHeight)
	l.Outcome.Code(c)
}

// atomicPart says whether the ID of one transfer of an all-or-nothing transaction moved money.
type atomicPart struct {
	sequence uint64
	isPaid   bool
}

func (p *atomicPart) Code(c *codec.Coder) {
	record.CodeInteger(c, &p.sequence)
	c.Bool(&p.isPaid)
}

// indexedLeaf is a leaf of a block's outcome tree.
type indexedLeaf struct {
	index uint32
	hash  types.Hash
}

func (l *indexedLeaf) Code(c *codec.Coder) {
	record.CodeInteger(c, &l.index)
	c.Fixed(l.hash[:])
}
