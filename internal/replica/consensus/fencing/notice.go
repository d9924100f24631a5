package fencing

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/types"
)

// maxRegistrationBytes exceeds the size of a register_incarnation transaction with the longest names.
const maxRegistrationBytes = 512

// Notice is what an instance tells its peers about its incarnation. It is not signed: a false one can make a
// leader choose a permit that fails, which its sender could also cause by not approving.
type Notice struct {
	signer.Identity
	// IsImpaired says that the instance cannot vote, and that another instance of its key should replace it.
	IsImpaired bool
	// StartTime is that of the process, in Unix nanoseconds. Of two processes with one ID, the later one gives it up.
	StartTime uint64
	// Registration is the transaction that the instance submits for a block, or empty.
	Registration []byte
}

// Code defines the binary layout.
func (n *Notice) Code(c *codec.Coder) {
	n.Identity.Code(c)
	c.Bool(&n.IsImpaired)
	c.Uint64(&n.StartTime)
	c.Bytes(&n.Registration, maxRegistrationBytes)
}

// PairNotice is what a host of a pair tells its peers. The zero value is that of a single host. Like a Notice, it is not signed.
type PairNotice struct {
	// NeedsPartner says that the instance approves a mass restart only with its key's other host.
	NeedsPartner bool
	// Partner is the incarnation of that host, or zero while the instance does not reach it.
	Partner types.IncarnationID
}

// Code defines the binary layout.
func (n *PairNotice) Code(c *codec.Coder) {
	c.Bool(&n.NeedsPartner)
	n.Partner.Code(c)
}

// hasValidRegistration reports whether a child of parent can include the Registration, which must be that of node.
func (n *Notice) hasValidRegistration(node types.NodeID, genesisHash types.Hash, parent *ledger.Registry) bool {
	raw, rest, err := types.ParseRawTransaction(n.Registration)
	if err != nil || len(rest) > 0 || !ledger.IsIncarnationRegistration(&raw) || raw.HasApprovals() {
		return false
	}
	validator := parent.FindValidator(node)
	return validator != nil && *raw.Key == validator.TransportKey && parent.AcceptsEnvelope(&raw) && raw.VerifySignature(genesisHash)
}
