package types

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
)

// CheckDecryptionKey returns an error unless key has a private key, and is none of the member's signingKeys.
func CheckDecryptionKey(key PublicKey, signingKeys []PublicKey) error {
	if ed25519.ValidateKey(key) != nil || !ed25519.HasPrimeOrder(key) {
		return fmt.Errorf("no private key has the decryption key %v", key)
	}
	if SharesSecret(key, signingKeys) {
		return fmt.Errorf("decryption key %v also signs for the member", key)
	}
	return nil
}

// SharesSecret reports whether one of keys is key or its negation, which has the same X25519 form.
func SharesSecret(key PublicKey, keys []PublicKey) bool {
	negated := key
	negated[len(negated)-1] ^= 0x80
	return slices.Contains(keys, key) || slices.Contains(keys, negated)
}

// codeOptionalDecryptionKey must be last in the body, because a zero key has no bytes.
func (o *operationBody) codeOptionalDecryptionKey(c *codec.Coder) {
	if c.HasInput() || o.DecryptionKey != (PublicKey{}) {
		if c.Fixed(o.DecryptionKey[:]); o.DecryptionKey == (PublicKey{}) {
			c.Fail(errors.New("a zero decryption_key must be omitted"))
		}
	}
}

// SetDecryptionKey gives member key in DecryptionKeys, unless key is zero.
func (g *Genesis) SetDecryptionKey(member string, key PublicKey) {
	if key == (PublicKey{}) {
		return
	}
	if g.DecryptionKeys == nil {
		g.DecryptionKeys = map[string]PublicKey{}
	}
	g.DecryptionKeys[member] = key
}

// SetOwnerHolders gives member holders in OwnerHolders, unless there are none.
func (g *Genesis) SetOwnerHolders(member string, holders []PublicKey) {
	if len(holders) == 0 {
		return
	}
	if g.OwnerHolders == nil {
		g.OwnerHolders = map[string][]PublicKey{}
	}
	g.OwnerHolders[member] = holders
}

func (g *Genesis) hasReaders() bool { return len(g.DecryptionKeys)+len(g.OwnerHolders) > 0 }

// hashReaders extends the hash of the other fields. A genesis without DecryptionKeys and OwnerHolders keeps that hash.
func (g *Genesis) hashReaders(hash Hash) Hash {
	if !g.hasReaders() {
		return hash
	}
	data := append(EncodeInDomain("genesis-readers"), hash[:]...)
	for _, member := range g.ListMembers() {
		data = codec.Append(data, &genesisReaders{g.DecryptionKeys[member.Name], g.OwnerHolders[member.Name]})
	}
	return sha256.Sum256(data)
}

// genesisReaders is the hashed layout of one member's readers.
type genesisReaders struct {
	decryptionKey PublicKey
	holders       []PublicKey
}

func (r *genesisReaders) Code(c *codec.Coder) {
	c.Fixed(r.decryptionKey[:])
	codeKeys(c, &r.holders, MaxKeyHolders)
}

func (g *Genesis) validateReaders() error {
	if !g.hasReaders() {
		return nil
	}
	if !g.ProtocolVersion().Rules().HasDecryptionKeys {
		return fmt.Errorf("version is %d, which has neither decryption_keys nor owner_holders", g.Version)
	}
	members := map[string]GenesisMember{}
	for _, member := range g.ListMembers() {
		members[member.Name] = member
	}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(g.DecryptionKeys)), slices.Sorted(maps.Keys(g.OwnerHolders))) {
		member, exists := members[name]
		if !exists {
			return fmt.Errorf("decryption_keys or owner_holders: member %.64q does not exist", name)
		}
		holders, hasHolders := g.OwnerHolders[name]
		if hasHolders && !areHoldersOfKey(holders, member.OwnerKey) {
			return fmt.Errorf("member %q: owner_holders are not those of its owner key", name)
		}
		if key, hasKey := g.DecryptionKeys[name]; hasKey {
			if err := CheckDecryptionKey(key, slices.Concat(holders, member.PaymentKeys, []PublicKey{member.OwnerKey})); err != nil {
				return fmt.Errorf("member %q: %w", name, err)
			}
		}
	}
	return nil
}

// areHoldersOfKey tries each threshold, because the state that a successor continues has only the holders.
func areHoldersOfKey(holders []PublicKey, key PublicKey) bool {
	if _, err := NewThresholdKey(1, holders...); err != nil {
		return false
	}
	for index := range holders {
		if (&ThresholdKey{Threshold: uint8(index + 1), Holders: holders}).PublicKey() == key {
			return true
		}
	}
	return false
}
