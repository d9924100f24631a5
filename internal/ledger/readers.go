package ledger

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// ListReaders returns the keys to which the details of m's transfers are encrypted.
// The owner stays among them, so that the loss of a decryption key loses no details.
func (m *Member) ListReaders() []types.PublicKey {
	readers := m.OwnerHolders
	if len(readers) == 0 {
		readers = []types.PublicKey{m.OwnerKey}
	}
	if m.hasDecryptionKey() && !slices.Contains(readers, m.DecryptionKey) {
		return append(slices.Clip(readers), m.DecryptionKey)
	}
	return readers
}

// isValidPolicy reports whether policy is nil, or is that of ownerKey and has holders to which payers can encrypt.
func isValidPolicy(policy *types.ThresholdKey, ownerKey types.PublicKey) bool {
	if policy == nil {
		return true
	}
	_, err := types.NewThresholdKey(int(policy.Threshold), policy.Holders...)
	return err == nil && policy.PublicKey() == ownerKey
}

func (m *Member) recordReaderFields(operation *types.Operation, rules *types.Rules) {
	if operation.OwnerPolicy != nil {
		m.OwnerHolders = operation.OwnerPolicy.Holders
	}
	if operation.KeyHandover != "" {
		retained := m.KeyHandovers[max(0, len(m.KeyHandovers)+1-rules.MaxKeyHandovers):]
		m.KeyHandovers = append(slices.Clip(retained), operation.KeyHandover)
	}
}

// recordHolders publishes the holders of a threshold owner key that has authorized raw.
func (m *Member) recordHolders(raw *types.RawTransaction) {
	if len(m.OwnerHolders) > 0 {
		return
	}
	if approvals := raw.DecodeApprovals(); !approvals.IsSingleKey && isValidPolicy(&approvals.ThresholdKey, m.OwnerKey) {
		m.OwnerHolders = approvals.Holders
	}
}

// codeReaders must be last in the record, because it has no bytes while all its fields are empty.
func (r *registryRecord) codeReaders(c *codec.Coder) {
	hasFields := func(member Member) bool { return len(member.OwnerHolders)+len(member.KeyHandovers) > 0 }
	// The fields are optional only while they end the section.
	if !r.Version.Rules().HasArchiveNodes && !c.HasInput() && !slices.ContainsFunc(r.Members, hasFields) {
		return
	}
	for index := range r.Members {
		member := &r.Members[index]
		codec.SliceFunc(c, &member.OwnerHolders, types.MaxKeyHolders, func(key *types.PublicKey) { c.Fixed(key[:]) })
		codec.SliceFunc(c, &member.KeyHandovers, r.Version.Rules().MaxKeyHandovers, func(handover *types.Ciphertext) {
			c.String((*string)(handover), types.KeyHandoverBytes)
		})
	}
}

// RegistryProof has the parts of a state that lead from its root to the members' keys.
type RegistryProof struct {
	// Height is that of the block whose ParentStateRoot is the root.
	Height             uint64
	Manifest, Registry []byte
	// IsOutdated is set if that block has admitted a member or changed its readers.
	IsOutdated bool
}

// GetRegistryProof returns the proof for the committed block, or nil until the first Commit after a start or a Restore.
func (l *Ledger) GetRegistryProof() *RegistryProof {
	latest, parent := l.Registry(), l.parent.Load()
	if parent == nil {
		return nil
	}
	hasSameReaders := func(before, after Member) bool { return slices.Equal(before.ListReaders(), after.ListReaders()) }
	return &RegistryProof{
		Height: parent.height + 1, Manifest: codec.Encode(parent), Registry: parent.registrySection.data,
		IsOutdated: !slices.EqualFunc(parent.registry.Members, latest.Members, hasSameReaders),
	}
}

// VerifyMembers returns the members of the state that has root, from the parts of a RegistryProof.
func VerifyMembers(root types.Hash, manifest, registrySection []byte) ([]Member, error) {
	registry, err := VerifyRegistry(root, manifest, registrySection)
	if err != nil {
		return nil, err
	}
	return registry.Members, nil
}

// VerifyRegistry is VerifyMembers for all stored fields of the registry. The result has no derived fields, such as indexes by name.
func VerifyRegistry(root types.Hash, manifest, registrySection []byte) (*Registry, error) {
	s, err := verifyManifest(root, manifest, registrySection)
	if err != nil {
		return nil, err
	}
	return s.registry, nil
}

// verifyManifest returns the state that has root, with the registry of VerifyRegistry and no other section's data.
func verifyManifest(root types.Hash, manifest, registrySection []byte) (*state, error) {
	s := &state{version: types.MinLiveProtocolVersion}
	if err := errors.Join(codec.Decode(manifest, s), s.version.CheckSupport()); err != nil {
		// A manifest of the first version is one byte shorter, so no bytes decode in both layouts.
		if s = (&state{version: types.FirstProtocolVersion}); codec.Decode(manifest, s) != nil {
			return nil, fmt.Errorf("manifest: %w", err)
		}
	}
	if s.hashManifest() != root || sha256.Sum256(registrySection) != s.registrySection.hash {
		return nil, fmt.Errorf("the manifest and the registry do not match the state root %v", root)
	}
	record := registryRecord{Version: s.version, Height: s.height}
	s.registry = (*Registry)(&record)
	return s, codec.Decode(registrySection, &record)
}
