package types

import (
	"crypto"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
)

// MaxApprovalLifetime bounds how far Approvals.Deadline is ahead of the time of the
// block that includes the transaction.
const MaxApprovalLifetime = 7 * 24 * time.Hour

// Approvals authorize a transaction for an owner key. They cover its member and
// items, but not its Expiry or Key: until Deadline, any key can sign the transaction
// that carries them. The ledger accepts them once.
type Approvals struct {
	ThresholdKey
	// IsSingleKey is set if the only holder is itself the owner key.
	IsSingleKey bool `json:"single_key,omitzero"`
	// Deadline is signed in whole milliseconds.
	Deadline time.Time `json:"deadline"`
	// Signatures ascend by holder.
	Signatures []HolderSignature `json:"signatures,omitempty"`
}

// NewSingleKeyApprovals returns the unsigned Approvals with which an owner key that is no
// ThresholdKey signs for longer than MaxTransactionLifetime.
func NewSingleKeyApprovals(ownerKey PublicKey, deadline time.Time) *Approvals {
	key := ThresholdKey{Threshold: 1, Holders: []PublicKey{ownerKey}}
	return &Approvals{ThresholdKey: key, IsSingleKey: true, Deadline: deadline}
}

// PublicKey returns the owner key for which the holders sign.
func (a *Approvals) PublicKey() PublicKey {
	if a.IsSingleKey && len(a.Holders) == 1 {
		return a.Holders[0]
	}
	return a.ThresholdKey.PublicKey()
}

// HolderSignature is one holder's approval.
type HolderSignature struct {
	Holder    PublicKey `json:"holder"`
	Signature Signature `json:"signature"`
}

// Code defines the binary layout.
func (a *Approvals) Code(c *codec.Coder) {
	a.ThresholdKey.Code(c)
	deadline := uint64(a.Deadline.UnixMilli())
	if c.Uint64(&deadline); c.IsDecoding() {
		a.Deadline = time.UnixMilli(int64(deadline)).UTC()
	}
	codec.SliceFunc(c, &a.Signatures, MaxKeyHolders, func(signature *HolderSignature) {
		c.Fixed(signature.Holder[:])
		c.Fixed(signature.Signature[:])
	})
}

// validate checks the syntax. It accepts fewer signatures than the threshold.
func (a *Approvals) validate() error {
	for index, signature := range a.Signatures {
		if !slices.Contains(a.Holders, signature.Holder) {
			return fmt.Errorf("key %v is not a holder of the threshold key", signature.Holder)
		}
		if index > 0 && compareKeys(a.Signatures[index-1].Holder, signature.Holder) >= 0 {
			return fmt.Errorf("the approval of holder %v is repeated or out of order", signature.Holder)
		}
	}
	return errors.Join(
		checkRange("holder count", len(a.Holders), 1, MaxKeyHolders),
		checkRange("threshold", int(a.Threshold), 1, len(a.Holders)),
		checkRange("deadline in Unix milliseconds", a.Deadline.UnixMilli(), 0, maxUnixMilliseconds))
}

// AddSignature adds or replaces a holder's signature, without verifying it.
func (a *Approvals) AddSignature(added HolderSignature) {
	others := slices.DeleteFunc(slices.Clone(a.Signatures), func(other HolderSignature) bool { return other.Holder == added.Holder })
	a.Signatures = slices.SortedFunc(slices.Values(append(others, added)), func(left, right HolderSignature) int {
		return compareKeys(left.Holder, right.Holder)
	})
}

// encodeSection returns the bytes that a transaction holds: the public key, which
// readers of a block then need not derive, and the approvals.
func (a *Approvals) encodeSection() []byte {
	key := a.PublicKey()
	return codec.Append(key[:], a)
}

// Approve adds the signature of holder to t.Approvals.
func (t *Transaction) Approve(genesisHash Hash, holder crypto.Signer) error {
	raw, err := t.encodeApproved()
	if err != nil {
		return err
	}
	key, err := GetPublicKey(holder)
	if err != nil {
		return err
	}
	if !slices.Contains(t.Approvals.Holders, key) {
		return fmt.Errorf("key %v is not a holder of the threshold key", key)
	}
	signature, err := SignMessage(holder, raw.buildApprovalMessage(genesisHash, t.Approvals.Deadline))
	if err == nil {
		t.Approvals.AddSignature(HolderSignature{Holder: key, Signature: signature})
	}
	return err
}

// VerifyApprovals checks that enough holders have approved t.
func (t *Transaction) VerifyApprovals(genesisHash Hash) error {
	raw, err := t.encodeApproved()
	if err != nil {
		return err
	}
	return raw.VerifyApprovals(genesisHash)
}

// encodeApproved encodes t whatever its Expiry.
func (t *Transaction) encodeApproved() (*RawTransaction, error) {
	if t.Approvals == nil {
		return nil, errors.New("transaction has no Approvals")
	}
	complete := *t
	complete.Expiry = t.Approvals.Deadline
	encoded, err := complete.Encode()
	if err != nil {
		return nil, err
	}
	raw, _, err := ParseRawTransaction(encoded)
	return &raw, err
}

// HasApprovals reports whether a ThresholdKey authorizes the transaction.
func (r *RawTransaction) HasApprovals() bool { return r.approvals != nil }

// GetMemberKey returns the key on whose authority the transaction acts: Key, or the
// owner key of its approvals.
func (r *RawTransaction) GetMemberKey() *PublicKey {
	if r.approvals != nil {
		return (*PublicKey)(r.approvals)
	}
	return r.Key
}

// DecodeApprovals returns the transaction's approvals, or nil.
func (r *RawTransaction) DecodeApprovals() *Approvals {
	if r.approvals == nil {
		return nil
	}
	// ParseRawTransaction has decoded these bytes without an error.
	approvals, _ := decodeApprovals(r.approvals)
	return approvals
}

func decodeApprovals(section []byte) (*Approvals, error) {
	approvals := new(Approvals)
	if err := codec.Decode(section[len(PublicKey{}):], approvals); err != nil {
		return nil, fmt.Errorf("approvals: %w", err)
	}
	approvals.IsSingleKey = slices.Equal(approvals.Holders, []PublicKey{PublicKey(section)})
	return approvals, approvals.validate()
}

func (r *RawTransaction) buildApprovalMessage(genesisHash Hash, deadline time.Time) []byte {
	message := append(EncodeInDomain("holder-approval", &genesisHash), r.Bytes[0])
	message = appendShortText(append(message, r.GetMemberKey()[:]...), r.Member)
	message = binary.BigEndian.AppendUint64(message, uint64(deadline.UnixMilli()))
	return append(binary.BigEndian.AppendUint16(message, uint16(r.ItemCount)), r.Body()[r.getItemsOffset():]...)
}

// VerifyApprovals checks that enough holders of GetMemberKey have approved the
// transaction. It requires HasApprovals.
func (r *RawTransaction) VerifyApprovals(genesisHash Hash) error {
	return r.CheckApprovals(genesisHash, ed25519.Verify)
}

// CheckApprovals is VerifyApprovals with the signature check isValid.
func (r *RawTransaction) CheckApprovals(genesisHash Hash, isValid func(PublicKey, []byte, Signature) bool) error {
	approvals := r.DecodeApprovals()
	if approvals.PublicKey() != *r.GetMemberKey() {
		return fmt.Errorf("key %v has another threshold or other holders", *r.GetMemberKey())
	}
	if len(approvals.Signatures) < int(approvals.Threshold) {
		return fmt.Errorf("%d of the %d required holders have approved", len(approvals.Signatures), approvals.Threshold)
	}
	message := r.buildApprovalMessage(genesisHash, approvals.Deadline)
	for _, signature := range approvals.Signatures {
		if !isValid(signature.Holder, message, signature.Signature) {
			return fmt.Errorf("the approval of holder %v is for other content or another network", signature.Holder)
		}
	}
	return nil
}
