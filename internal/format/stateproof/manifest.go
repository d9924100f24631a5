package stateproof

import (
	"crypto/sha256"
	"fmt"
	"math"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// These decoders read only the leading fields that a proof needs, from bytes whose hash is verified.
// The ledger defines the whole layouts, and its tests verify proofs of every protocol version.

// sectionBytes is the size of a section's length and hash in a manifest.
const sectionBytes = 4 + len(types.Hash{})

func skipBytes(c *codec.Coder, sizeBytes int) { c.Fixed(make([]byte, sizeBytes)) }

func decodeSectionHash(c *codec.Coder, hash *types.Hash) {
	c.Uint32(new(uint32))
	hash.Code(c)
}

// manifest is a part of the preimage of a state root.
type manifest struct {
	hasVersion                bool
	version                   types.ProtocolVersion
	height                    uint64
	registryHash              types.Hash
	stripeHashes, deltaHashes [StripeCount]types.Hash
}

func (m *manifest) Code(c *codec.Coder) {
	if m.hasVersion {
		if m.version.Code(c); m.version.CheckSupport() != nil {
			c.Fail(m.version.CheckSupport())
		}
	}
	var genesisHash, participationHash types.Hash
	var slot, forgottenHeight uint64
	genesisHash.Code(c)
	for _, field := range []*uint64{&m.height, &slot, &forgottenHeight} {
		c.Uint64(field)
	}
	decodeSectionHash(c, &m.registryHash)
	decodeSectionHash(c, &participationHash)
	for stripe := range StripeCount {
		m.stripeHashes[stripe].Code(c)
		decodeSectionHash(c, &m.deltaHashes[stripe])
	}
	c.Rest(new([]byte))
}

type rawBytes []byte

func (r rawBytes) Code(c *codec.Coder) { c.Fixed(r) }

func verifyManifest(root types.Hash, encoded []byte) (*manifest, error) {
	if types.HashInDomain("state", rawBytes(encoded)) != root {
		return nil, fmt.Errorf("the manifest does not match the state root %v", root)
	}
	// A manifest of version 1 lacks the byte of the version. Its list of ID blocks has elements of one size.
	const fixedBytes, idBlockBytes = 32 + 3*8 + 2*sectionBytes + StripeCount*(32+sectionBytes) + 4, 2*8 + sectionBytes
	m := &manifest{hasVersion: (len(encoded)-fixedBytes)%idBlockBytes != 0}
	return m, codec.Decode(encoded, m)
}

// registry is a part of a state's registry section.
type registry struct {
	rules        *types.Rules
	version5Time time.Time
	// revision is the height of the last block that changed the section.
	revision        uint64
	layoutsByMember map[string]AccountLayout
	indexesByMember map[string]uint32
	// deposits is indexed by validator.
	deposits []uint64
}

func (r *registry) Code(c *codec.Coder) {
	var balanceCount uint32
	c.Uint64(&r.revision)
	if r.rules.HasItemKinds {
		types.CodeOptionalTime(c, &r.version5Time)
	}
	c.Uint32(&balanceCount)
	codec.Optional(c, new(*types.ValidatorSet))
	r.layoutsByMember, r.indexesByMember = map[string]AccountLayout{}, map[string]uint32{}
	codec.SliceFunc(c, new([]string), types.MaxMembers, func(name *string) {
		var layout AccountLayout
		var stakeLimitHeight uint64
		c.String(name, types.MaxMemberNameBytes)
		types.CodeMemberKeys(c, new(types.PublicKey), new([]types.PublicKey))
		for _, field := range []*uint32{&layout.AccountCount, &layout.GenesisAccounts, &layout.GenesisIndex, &layout.OpenedIndex} {
			c.Uint32(field)
		}
		c.Uint64(&stakeLimitHeight)
		r.indexesByMember[*name] = uint32(len(r.layoutsByMember))
		r.layoutsByMember[*name] = layout
	})
	codec.SliceFunc(c, &r.deposits, types.MaxValidators, func(deposit *uint64) { *deposit = decodeDeposit(c) })
	c.Rest(new([]byte))
}

// verifyRegistry decodes a manifest and a registry section, which must be those of the state with root.
func verifyRegistry(root types.Hash, encodedManifest, section []byte) (*manifest, *registry, error) {
	m, err := verifyManifest(root, encodedManifest)
	if err != nil {
		return nil, nil, err
	}
	if sha256.Sum256(section) != m.registryHash {
		return nil, nil, fmt.Errorf("the registry does not match the state root %v", root)
	}
	r := &registry{rules: m.version.Rules()}
	return m, r, codec.Decode(section, r)
}

// VerifyVersion5Time returns the activation time of protocol version 5 in the state with root.
// isRecorded is false for a state of an earlier version.
func VerifyVersion5Time(root types.Hash, manifest, registry []byte) (_ time.Time, isRecorded bool, _ error) {
	_, r, err := verifyRegistry(root, manifest, registry)
	if err != nil {
		return time.Time{}, false, err
	}
	return r.version5Time, r.rules.HasItemKinds, nil
}

// decodeDeposit reads a validator, and returns its bonded and unbonding amounts in total.
func decodeDeposit(c *codec.Coder) (deposit uint64) {
	const heightBytes, penaltyBytes = 8, 32
	var member, status string
	var hasPenalty bool
	c.String(&member, types.MaxMemberNameBytes)
	skipBytes(c, len(types.PublicKey{}))
	types.CodeAddresses(c, new([]string))
	skipBytes(c, len(bls.PublicKey{}))
	c.String(&status, math.MaxUint8)
	c.Uint64(&deposit)
	skipBytes(c, 2*heightBytes)
	codec.SliceFunc(c, new([]uint64), math.MaxInt32, func(unbonding *uint64) {
		c.Uint64(unbonding)
		skipBytes(c, heightBytes)
		deposit += *unbonding
	})
	if c.Bool(&hasPenalty); hasPenalty {
		skipBytes(c, penaltyBytes)
	}
	return deposit
}
