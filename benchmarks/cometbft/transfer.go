package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const (
	memberCount       = 640
	accountsPerMember = 100
	accountCount      = memberCount * accountsPerMember

	// transferSize is the size of a Marrow transaction with one transfer and its signature.
	transferSize = 160
	messageSize  = transferSize - ed25519.SignatureSize
)

type transferID [16]byte

// transfer is an ID, the indexes of the sender's and the receiver's accounts, an amount, the load generator's
// sequence number, padding and the signature of the sender's member.
type transfer []byte

func (t transfer) getID() transferID   { return transferID(t[:16]) }
func (t transfer) getSender() uint32   { return binary.LittleEndian.Uint32(t[16:]) % accountCount }
func (t transfer) getReceiver() uint32 { return binary.LittleEndian.Uint32(t[20:]) % accountCount }
func (t transfer) getAmount() uint64   { return binary.LittleEndian.Uint64(t[24:]) }
func (t transfer) getSequence() uint64 { return binary.LittleEndian.Uint64(t[32:]) }
func (t transfer) getMember() uint32   { return t.getSender() % memberCount }

func encodeTransfer(id transferID, sender, receiver uint32, amount, sequence uint64) transfer {
	t := make(transfer, transferSize)
	copy(t, id[:])
	binary.LittleEndian.PutUint32(t[16:], sender)
	binary.LittleEndian.PutUint32(t[20:], receiver)
	binary.LittleEndian.PutUint64(t[24:], amount)
	binary.LittleEndian.PutUint64(t[32:], sequence)
	return t
}

func deriveMemberKeys() []ed25519.PrivateKey {
	keys := make([]ed25519.PrivateKey, memberCount)
	for index := range keys {
		seed := sha256.Sum256(fmt.Appendf(nil, "member %d", index))
		keys[index] = ed25519.NewKeyFromSeed(seed[:])
	}
	return keys
}

// verifier checks signatures in batches, with expanded keys. It is not safe for concurrent use.
type verifier struct {
	keys  []*ed25519.ExpandedPublicKey
	batch *ed25519.BatchVerifier
}

func newVerifier() (*verifier, error) {
	v := &verifier{batch: ed25519.NewBatchVerifier()}
	for index, key := range deriveMemberKeys() {
		expanded, err := ed25519.NewExpandedPublicKey(key.Public().(ed25519.PublicKey))
		if err != nil {
			return nil, fmt.Errorf("expanding the key of member %d: %w", index, err)
		}
		v.keys = append(v.keys, expanded)
	}
	return v, nil
}

// selectValid returns the transfers whose signatures are valid.
func (v *verifier) selectValid(transfers []transfer) []transfer {
	const maxBatchSize = 2048
	valid := make([]transfer, 0, len(transfers))
	for len(transfers) > 0 {
		chunk := transfers[:min(len(transfers), maxBatchSize)]
		transfers = transfers[len(chunk):]
		v.batch.Reset()
		for _, t := range chunk {
			v.batch.AddExpanded(v.keys[t.getMember()], t[:messageSize], t[messageSize:])
		}
		_, verdicts := v.batch.Verify(nil)
		for index, t := range chunk {
			if verdicts[index] {
				valid = append(valid, t)
			}
		}
	}
	return valid
}
