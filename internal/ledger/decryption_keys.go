package ledger

import (
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

func (m *Member) hasDecryptionKey() bool { return m.DecryptionKey != types.PublicKey{} }

// checkDecryptionKey accepts zero, which means no key. Other members' keys are no obstacle, so that
// nobody can block a registration, and a service provider can read for several members.
func (m *Member) checkDecryptionKey(key types.PublicKey) types.Outcome {
	switch {
	case key == types.PublicKey{}:
	case types.SharesSecret(key, slices.Concat(joinKeys(m.OwnerKey, m.PaymentKeys), m.OwnerHolders)):
		return types.OutcomeKeyInUse
	case types.CheckDecryptionKey(key, nil) != nil:
		return types.OutcomeInvalidKey
	}
	return types.OutcomeSettled
}

func (r *Registry) setDecryptionKey(member *Member, key types.PublicKey) types.Outcome {
	outcome := member.checkDecryptionKey(key)
	if outcome == types.OutcomeSettled {
		r.editMember(member.Name).DecryptionKey = key
	}
	return outcome
}

// authorizesDecryptionKey reports whether a change_keys would let the decryption key of m sign. A proposal
// has no such check, because a thief could otherwise defeat it by registering the proposed key.
func (m *Member) authorizesDecryptionKey(operation *types.Operation) bool {
	keys := joinKeys(operation.OwnerKey, operation.PaymentKeys)
	if operation.OwnerPolicy != nil {
		keys = append(keys, operation.OwnerPolicy.Holders...)
	}
	return m.hasDecryptionKey() && types.SharesSecret(m.DecryptionKey, keys)
}

// codeDecryptionKeys must be last in the record, because it has no bytes while no member has a key.
func (r *registryRecord) codeDecryptionKeys(c *codec.Coder) {
	if !c.HasInput() && !slices.ContainsFunc(r.Members, func(member Member) bool { return member.hasDecryptionKey() }) {
		return
	}
	for index := range r.Members {
		member := &r.Members[index]
		hasKey := member.hasDecryptionKey()
		if c.Bool(&hasKey); hasKey {
			c.Fixed(member.DecryptionKey[:])
		}
	}
}
