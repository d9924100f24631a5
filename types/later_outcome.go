package types

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
)

// Limits of a block's later outcomes.
const (
	// MaxLaterOutcomesPerBlock bounds Results.Later. The limits in Rules sum to at most this.
	MaxLaterOutcomesPerBlock = 1 << 18
	// MaxLaterOutcomeBytes bounds the encoding of one.
	MaxLaterOutcomeBytes = 96 + 2*MaxMemberNameBytes
	// MaxLeavesPerBlock bounds Header.OutcomeCount.
	MaxLeavesPerBlock = MaxItemsPerBlock + MaxLaterOutcomesPerBlock
)

// OpenPayment is what the state keeps of a hold or a queued payment. Its ID, memo and details are in its item.
type OpenPayment struct {
	// Digest is that of the payer and the payment's ID.
	Digest IDDigest
	// FirstHeight and FirstIndex locate the payment's item, whose leaf is FirstLeaf.
	FirstHeight uint64
	FirstIndex  uint32
	FirstLeaf   Hash
	// Kind is ItemHold or ItemQueued.
	Kind     ItemKind
	From, To Account
	Amount   uint64
}

// LaterOutcome is the final outcome of an OpenPayment. It may be in the same block as the payment's item.
type LaterOutcome struct {
	OpenPayment
	// Outcome is OutcomeSettled, OutcomeRejectedByPayee, OutcomeCanceled or OutcomeTimedOut.
	Outcome Outcome
	// ReasonCode is set for OutcomeRejectedByPayee.
	ReasonCode ReasonCode
	// IsGrouped is set if gridlock resolution has settled the payment. Those of one block are its last
	// later outcomes, and apply at once: between two of their entries, a balance can be negative.
	IsGrouped bool
}

// Code defines the binary layout.
func (l *LaterOutcome) Code(c *codec.Coder) {
	c.Fixed(l.Digest[:])
	c.Uint64(&l.FirstHeight)
	c.Uint32(&l.FirstIndex)
	l.FirstLeaf.Code(c)
	c.Uint8((*uint8)(&l.Kind))
	l.From.Code(c)
	l.To.Code(c)
	c.Uint64(&l.Amount)
	c.Uint8((*uint8)(&l.Outcome))
	c.Fixed(l.ReasonCode[:])
	c.Bool(&l.IsGrouped)
}

// AppendOutcomeMessage appends the bytes that HashOutcome hashes.
func (l *LaterOutcome) AppendOutcomeMessage(output []byte) []byte {
	output = append(append(output, byte(itemLaterOutcome)|leafKeyFlag, byte(l.Outcome)), l.ReasonCode[:]...)
	output = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(output, l.FirstHeight), l.FirstIndex)
	return append(output, l.FirstLeaf[:]...)
}

// HashOutcome returns the leaf of l in the outcome tree. It reads only Outcome, ReasonCode and the fields that start with First.
func (l *LaterOutcome) HashOutcome() Hash {
	return sha256.Sum256(l.AppendOutcomeMessage(make([]byte, 0, sha256.BlockSize)))
}

// HasItem reports whether item is the one that has opened the payment. It must have the Key and Terms of that block.
func (p *OpenPayment) HasItem(item *RawItem) bool {
	return item.hashLeaf(true, p.Kind.GetOpenOutcome()) == p.FirstLeaf
}

// validateOutcome checks that a payment of l.Kind can end with l.Outcome and l.ReasonCode.
func (l *LaterOutcome) validateOutcome() error {
	isPossible := l.Outcome == OutcomeSettled || l.Outcome == OutcomeTimedOut ||
		(l.Outcome == OutcomeRejectedByPayee && l.Kind == ItemHold) || (l.Outcome == OutcomeCanceled && l.Kind == ItemQueued)
	if !isPossible || !l.Kind.HasDeadline() || (l.Outcome == OutcomeRejectedByPayee) == (l.ReasonCode == ReasonCode{}) {
		return fmt.Errorf("%v with reason code %q is not a later outcome of the kind %v", l.Outcome, l.ReasonCode, l.Kind)
	}
	return nil
}

// DeriveLaterDigest returns the digest under which history indexes the LaterOutcome of the payment with digest d.
// It is not the digest of any ID, since no member name is empty.
func (d IDDigest) DeriveLaterDigest() IDDigest { return NewIDDigest("", d[:]) }

// CountLeaves returns the header's OutcomeCount.
func (r *Results) CountLeaves() int { return len(r.Outcomes) + len(r.Later) }

// BuildLaterEntry returns the entry of later, whose leaf has leafIndex in the block at height. It returns a notice and
// false if the payment has not settled. first is the payment's item, or nil, which leaves ID, Memo, Details and Key empty.
func (r *Results) BuildLaterEntry(height uint64, leafIndex int, later *LaterOutcome, first *RawItem) (Entry, bool) {
	entry := Entry{
		Height: height, Index: r.GetEntryIndex(leafIndex), Kind: EntryTransfer, From: later.From, To: later.To, Amount: later.Amount,
		FirstHeight: later.FirstHeight, FirstIndex: later.FirstIndex, IsGrouped: later.IsGrouped,
		ItemKind: later.Kind, Outcome: later.Outcome, Terms: Terms{ReasonCode: later.ReasonCode},
	}
	if later.Outcome != OutcomeSettled {
		entry.Kind = EntryNotice
	}
	if first != nil {
		entry.CopyItemFields(new(r.buildTransferEntry(height, &BlockItem{RawItem: *first})))
	}
	return entry, later.Outcome == OutcomeSettled
}

// NewLaterReceipt returns the receipt, without Finality and Steps, of later, whose leaf has leafIndex and path in
// header's outcome tree. first is the payment's item.
func NewLaterReceipt(genesis *Genesis, header *Header, leafIndex int, later *LaterOutcome, first *RawItem, path [][32]byte) *Receipt {
	return NewReceipt(genesis, header, &BlockItem{RawItem: *first}, nil).BuildLaterReceipt(genesis, header, leafIndex, later, path)
}

// BuildLaterReceipt is NewLaterReceipt for the open payment of which r, or its secondary ID, is the receipt.
func (r *Receipt) BuildLaterReceipt(genesis *Genesis, header *Header, leafIndex int, later *LaterOutcome, path [][32]byte) *Receipt {
	receipt := *r
	receipt.SecondaryID, receipt.Finality, receipt.Eras, receipt.Steps = "", nil, nil, nil
	receipt.setOutcome(genesis, header, leafIndex, later.Outcome, path)
	receipt.FirstHeight, receipt.FirstIndex, receipt.ReasonCode = later.FirstHeight, later.FirstIndex, later.ReasonCode
	return &receipt
}

// HashFirstLeaf returns the OpenPayment.FirstLeaf of the hold or queued payment that r shows.
func (r *Receipt) HashFirstLeaf(decimals uint8) (Hash, error) {
	primary := *r
	primary.SecondaryID = ""
	item, err := primary.buildItem(decimals)
	return item.hashLeaf(true, r.Kind.GetOpenOutcome()), err
}

// GetIndexDigest returns the digest under which history indexes the outcome that r proves.
func (r *Receipt) GetIndexDigest() IDDigest {
	digest := NewIDDigest(r.Member, r.GetProvenID())
	if r.FirstHeight != 0 {
		return digest.DeriveLaterDigest()
	}
	return digest
}
