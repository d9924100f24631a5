package types

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/base/crypto/merkle"
)

// ReceiptType is the value of a receipt's "type" field.
const ReceiptType = "receipt"

// Receipt proves the outcome of a transfer or an operation to anyone who has the
// genesis file.
type Receipt struct {
	Type   string `json:"type"`
	Member string `json:"member"`
	ID     string `json:"id"`
	// SecondaryID is set in the receipt of a secondary ID. Index and Path are then those of its item,
	// and the other fields those of the payment that has used it.
	SecondaryID string `json:"secondary_id,omitzero"`
	// Key signed the item. It is zero unless the block has Rules.HasOutcomeKeys.
	Key PublicKey `json:"key,omitzero"`
	// From, To, Amount and Memo are set for a transfer, and Operation otherwise.
	From   Account `json:"from,omitzero"`
	To     Account `json:"to,omitzero"`
	Amount string  `json:"amount,omitzero"`
	Memo   string  `json:"memo,omitzero"`
	// Kind and Terms are those of Transfer. The ReasonCode of a rejected hold is the payee's.
	Kind ItemKind `json:"kind,omitzero"`
	Terms
	// FirstHeight and FirstIndex are set in the receipt of a LaterOutcome, and locate the payment's item.
	FirstHeight uint64     `json:"first_height,omitzero"`
	FirstIndex  uint32     `json:"first_index,omitzero"`
	Operation   *Operation `json:"operation,omitzero"`
	Status      Status     `json:"status"`
	Reason      string     `json:"reason,omitzero"`
	Height      uint64     `json:"height"`
	BlockTime   time.Time  `json:"block_time"`
	// Index is the item's index in the block's outcome tree, and Path the
	// siblings from that leaf up to the root.
	Index uint32 `json:"index"`
	Path  []Hash `json:"path"`
	// The remaining fields are shared by a block's receipts, so they may travel
	// separately. Finality needs no certificates if the last step commits to its block.
	Finality *FinalityProof `json:"finality,omitzero"`
	// Eras, and then Steps, lead from a trusted set to that of Finality, or to a block
	// that commits to it. Nodes write only Steps.
	Eras  []EraProof  `json:"eras,omitempty"`
	Steps []ProofStep `json:"steps,omitempty"`
}

// leafKeyFlag marks the first byte of a leaf that has a key.
const leafKeyFlag = 0x80

// HashOutcome returns the item's leaf in the outcome tree of a block with rules. It
// reads only Member, Key, Kind, Bytes, Terms, TransferKind and TransferBytes.
func (i *RawItem) HashOutcome(rules *Rules, outcome Outcome) Hash {
	return i.hashLeaf(rules.HasOutcomeKeys, outcome)
}

// AppendOutcomeMessage appends the bytes that HashOutcome hashes.
func (i *RawItem) AppendOutcomeMessage(output []byte, rules *Rules, outcome Outcome) []byte {
	return i.appendLeaf(output, rules.HasOutcomeKeys, outcome)
}

func (i *RawItem) hashLeaf(hasKey bool, outcome Outcome) Hash {
	const typicalLeafBytes = 256
	return sha256.Sum256(i.appendLeaf(make([]byte, 0, typicalLeafBytes), hasKey, outcome))
}

func (i *RawItem) appendLeaf(output []byte, hasKey bool, outcome Outcome) []byte {
	if hasKey {
		output = append(append(output, byte(i.Kind)|leafKeyFlag, byte(outcome)), i.Key[:]...)
	} else {
		output = append(output, byte(i.Kind), byte(outcome))
	}
	switch output = append(appendShortText(output, i.Member), i.Bytes...); {
	case i.Kind == ItemTransfer:
	case i.Kind != ItemSecondaryID:
		output = i.Kind.AppendTerms(output, i.Terms)
	case i.TransferKind != 0:
		output = i.TransferKind.AppendTerms(append(append(output, i.TransferBytes...), byte(i.TransferKind)), i.Terms)
	default:
		output = append(output, i.TransferBytes...)
	}
	return output
}

// BuildOutcomeTree returns the tree whose root is a valid block's OutcomeRoot.
func BuildOutcomeTree(block *Block) *merkle.Tree {
	leaves := make([][32]byte, 0, block.Results.CountLeaves())
	for item := range block.Items() {
		leaves = append(leaves, item.HashOutcome(block.Header.Rules(), item.Outcome))
	}
	for position := range block.Results.Later {
		leaves = append(leaves, block.Results.Later[position].HashOutcome())
	}
	return merkle.Build(leaves)
}

// NewReceipt returns the receipt, without Finality and Steps, of an item that is the first
// use of its ID. path is the Merkle path of item.Index in header's outcome tree.
func NewReceipt(genesis *Genesis, header *Header, item *BlockItem, path [][32]byte) *Receipt {
	receipt := &Receipt{Type: ReceiptType}
	if receipt.setOutcome(genesis, header, item.Index, item.Outcome, path); header.Rules().HasOutcomeKeys {
		receipt.Key = *item.Key
	}
	if item.Kind == ItemOperation {
		receipt.Member, receipt.ID, receipt.Operation = string(item.Member), string(item.ID), item.Operation()
		return receipt
	}
	if item.Kind == ItemSecondaryID {
		receipt.SecondaryID = string(item.ID)
	}
	transfer := item.Transfer()
	receipt.Member, receipt.ID, receipt.From, receipt.To = transfer.From.Member, transfer.ID, transfer.From, transfer.To
	receipt.Amount, receipt.Memo = FormatAmount(transfer.Amount, genesis.Decimals), transfer.Memo
	receipt.Kind, receipt.Terms = transfer.Kind, transfer.Terms
	return receipt
}

func (r *Receipt) setOutcome(genesis *Genesis, header *Header, leafIndex int, outcome Outcome, path [][32]byte) {
	r.Status, r.Reason, r.Height, r.BlockTime = outcome.Status(), outcome.Reason(), header.Height, genesis.SlotEnd(header.Slot)
	r.Index, r.Path = uint32(leafIndex), make([]Hash, len(path))
	for level, sibling := range path {
		r.Path[level] = sibling
	}
}

// IsPaid reports whether r, if it is valid, proves that Amount has moved. A reserved amount has not, and
// an operation, a resolution or a message is settled without a payment.
func (r *Receipt) IsPaid() bool {
	return r.Status == StatusSettled && r.Operation == nil && cmp.Or(r.Kind, ItemTransfer).IsPayment()
}

// CheckInclusion checks every field except Finality, Eras and Steps against header. The
// receipt is valid if header is also final.
func (r *Receipt) CheckInclusion(genesis *Genesis, header *Header) error {
	if r.Type != ReceiptType {
		return fmt.Errorf("type is %.32q, expected %q", r.Type, ReceiptType)
	}
	if blockTime := genesis.SlotEnd(header.Slot); r.Height != header.Height || !r.BlockTime.Equal(blockTime) {
		return fmt.Errorf("receipt has height %d and block time %v, but its block has height %d and time %v", r.Height, r.BlockTime, header.Height, blockTime)
	}
	leaf, err := r.HashOutcome(genesis.Decimals)
	if err != nil {
		return err
	}
	const typicalDepth = 24
	path := make([][32]byte, 0, typicalDepth)
	for _, sibling := range r.Path {
		path = append(path, sibling)
	}
	if !merkle.VerifyPath(header.OutcomeRoot, leaf, int(r.Index), int(header.OutcomeCount), path) {
		return fmt.Errorf("receipt fields and path do not match the outcome root of block %d", header.Height)
	}
	return nil
}

// HashOutcome returns the outcome leaf that the receipt's fields describe. It
// fails for fields that are malformed or that the leaf would not cover.
func (r *Receipt) HashOutcome(decimals uint8) (Hash, error) {
	outcome, err := r.ParseOutcome()
	if err = cmp.Or(ValidateMemberName(r.Member), err); err != nil {
		return Hash{}, err
	}
	item, err := r.buildItem(decimals)
	if err != nil {
		return Hash{}, err
	}
	hasKey := r.Key != PublicKey{}
	if r.FirstHeight == 0 && r.FirstIndex == 0 {
		return item.hashLeaf(hasKey, outcome), nil
	}
	later := LaterOutcome{Outcome: outcome, ReasonCode: r.ReasonCode}
	later.Kind, later.FirstHeight, later.FirstIndex = item.Kind, r.FirstHeight, r.FirstIndex
	later.FirstLeaf = item.hashLeaf(hasKey, item.Kind.GetOpenOutcome())
	return later.HashOutcome(), later.validateOutcome()
}

// GetProvenID returns the ID whose first use the receipt proves: SecondaryID, or else ID.
func (r *Receipt) GetProvenID() string { return cmp.Or(r.SecondaryID, r.ID) }

// ParseOutcome returns the outcome of the item with GetProvenID.
func (r *Receipt) ParseOutcome() (outcome Outcome, err error) {
	if outcome, err = ParseStatus(r.Status, r.Reason); err != nil || r.SecondaryID == "" {
		return outcome, err
	}
	if !outcome.IsApplied() {
		return 0, fmt.Errorf("status %q is not an outcome that has a receipt of a secondary ID", r.Status)
	}
	return outcome.GetSecondaryOutcome(), nil
}

// HasItem reports whether the receipt is that of an item with the content of item.
func (r *Receipt) HasItem(decimals uint8, item *RawItem) bool {
	own, err := r.buildItem(decimals)
	return err == nil && own.Kind == item.Kind && own.TransferKind == item.TransferKind &&
		bytes.Equal(own.Bytes, item.Bytes) && bytes.Equal(own.TransferBytes, item.TransferBytes)
}

// buildItem returns the fields of the item with GetProvenID that its leaf covers.
func (r *Receipt) buildItem(decimals uint8) (item RawItem, err error) {
	item = RawItem{Member: []byte(r.Member), Key: &r.Key, Kind: cmp.Or(r.Kind, ItemTransfer), Terms: r.getItemTerms()}
	switch item.Bytes, err = r.encodeItem(decimals); {
	case r.Operation != nil:
		item.Kind = ItemOperation
	case r.SecondaryID != "":
		item.Kind, item.Bytes, item.TransferBytes = ItemSecondaryID, appendShortText(nil, r.SecondaryID), item.Bytes
		item.TransferKind, err = r.Kind, cmp.Or(err, ValidateID(r.SecondaryID))
	}
	return item, err
}

// getItemTerms returns the Terms that the item has signed.
func (r *Receipt) getItemTerms() Terms {
	terms := r.Terms
	if r.FirstHeight != 0 {
		terms.ReasonCode = ReasonCode{}
	}
	return terms
}

func (r *Receipt) encodeItem(decimals uint8) ([]byte, error) {
	if r.Operation == nil {
		transfer, err := r.ParseTransfer(decimals)
		return transfer.AppendItem(make([]byte, 0, 2*MaxIDBytes)), err
	}
	hasTransferFields := r.From != (Account{}) || r.To != (Account{}) || r.Amount != "" || r.Memo != "" || r.Kind != 0 || r.Terms != (Terms{})
	if r.Operation.ID != r.ID || hasTransferFields || r.SecondaryID != "" {
		return nil, errors.New("the receipt of an operation must have the operation's ID and no transfer fields")
	}
	return r.Operation.AppendItem(nil), r.Operation.Validate()
}

// ParseTransfer returns the transfer that the receipt shows.
func (r *Receipt) ParseTransfer(decimals uint8) (Transfer, error) {
	amount, err := ParseAmount(r.Amount, decimals)
	if err != nil {
		return Transfer{}, err
	}
	if canonical := FormatAmount(amount, decimals); r.Amount != canonical {
		return Transfer{}, fmt.Errorf("amount %.48q is not in the canonical form %q", r.Amount, canonical)
	}
	if r.From.Member != r.Member {
		return Transfer{}, fmt.Errorf("account %v does not belong to member %.64q", r.From, r.Member)
	}
	transfer := Transfer{ID: r.ID, From: r.From, To: r.To, Amount: amount, Memo: r.Memo, Kind: r.Kind, Terms: r.getItemTerms()}
	return transfer, transfer.Validate()
}
