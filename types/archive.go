package types

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/hextext"
)

const (
	// MaxArchiveNodes bounds a list of archive nodes.
	MaxArchiveNodes = 15
	// MinArchiveCopies is the least length of a list that a proposal or a genesis file sets, and the least
	// number of stores that must have a block before it is pruned, unless the list is shorter.
	MinArchiveCopies = 3
	// DefaultArchiveNodeCount bounds the list that a network gets if its genesis names none.
	DefaultArchiveNodeCount = 5
	// MaxFailureDomainBytes bounds the name of a failure domain.
	MaxFailureDomainBytes = 64

	archiveAttestationIDPrefix = "archive:"
)

// ArchiveNode is a validator or an observer that keeps every block and ID.
type ArchiveNode struct {
	Node NodeID `json:"node"`
	// FailureDomain names what the node's copy can be lost together with, such as a site or a provider.
	// It is empty in a default list.
	FailureDomain string `json:"failure_domain"`
}

// Code defines the binary layout.
func (n *ArchiveNode) Code(c *codec.Coder) {
	n.Node.Code(c)
	c.String(&n.FailureDomain, MaxFailureDomainBytes)
}

// ValidateFailureDomain checks the name of a failure domain.
func ValidateFailureDomain(name string) error {
	const characters = "abcdefghijklmnopqrstuvwxyz0123456789.-_"
	if name == "" || len(name) > MaxFailureDomainBytes || strings.Trim(name, characters) != "" {
		return fmt.Errorf("failure domain %.80q must have 1 to %d characters from a-z, 0-9, '.', '-' and '_'",
			name, MaxFailureDomainBytes)
	}
	return nil
}

// FindDominantDomain returns a name that is at least half of domains. The loss of that failure
// domain would leave no majority.
func FindDominantDomain(domains []string) (name string, exists bool) {
	counts := map[string]int{}
	for _, domain := range domains {
		if counts[domain]++; 2*counts[domain] >= len(domains) {
			return domain, true
		}
	}
	return "", false
}

// ValidateArchiveNodes makes the checks of an explicit list that need no ledger state.
func ValidateArchiveNodes(nodes []ArchiveNode) error {
	if err := checkRange("archive node count", len(nodes), MinArchiveCopies, MaxArchiveNodes); err != nil {
		return err
	}
	var domains []string
	for index, node := range nodes {
		if slices.ContainsFunc(nodes[:index], func(other ArchiveNode) bool { return other.Node == node.Node }) {
			return fmt.Errorf("archive node %d is named twice", node.Node)
		}
		if err := ValidateFailureDomain(node.FailureDomain); err != nil {
			return fmt.Errorf("archive node %d: %w", node.Node, err)
		}
		domains = append(domains, node.FailureDomain)
	}
	if name, exists := FindDominantDomain(domains); exists {
		return fmt.Errorf("failure domain %q has at least half of the %d archive nodes, expected fewer",
			name, len(nodes))
	}
	return nil
}

// CompleteArchiveNodes appends to nodes the largest validators of further members in set, by descending
// stake and then by index, until there are DefaultArchiveNodeCount.
func CompleteArchiveNodes(nodes []ArchiveNode, set *ValidatorSet, findMember func(NodeID) string) []ArchiveNode {
	validators := slices.Clone(set.Validators())
	slices.SortStableFunc(validators, func(left, right Validator) int { return cmp.Compare(right.Stake, left.Stake) })
	for _, validator := range validators {
		hasSameMember := func(node ArchiveNode) bool { return findMember(node.Node) == findMember(validator.Index) }
		if len(nodes) < DefaultArchiveNodeCount && !slices.ContainsFunc(nodes, hasSameMember) {
			nodes = append(nodes, ArchiveNode{Node: validator.Index})
		}
	}
	return nodes
}

// ListArchiveNodes returns ArchiveNodes, or else the default list.
func (g *Genesis) ListArchiveNodes() []ArchiveNode {
	if len(g.ArchiveNodes) > 0 {
		return g.ArchiveNodes
	}
	return CompleteArchiveNodes(nil, g.ValidatorSet(), g.FindNodeMember)
}

// FindNodeMember returns the member of the validator or observer with id, or "".
func (g *Genesis) FindNodeMember(id NodeID) string {
	if uint64(id) < uint64(len(g.Validators)) {
		return g.Validators[id].Member
	}
	if index := uint64(id - FirstObserverID); index < uint64(len(g.ListObservers())) {
		return g.ListObservers()[index].Member
	}
	return ""
}

// validateArchiveNodes requires valid validators and observers.
func (g *Genesis) validateArchiveNodes() error {
	if len(g.ArchiveNodes) == 0 {
		return nil
	}
	if !g.ProtocolVersion().Rules().HasArchiveNodes {
		return fmt.Errorf("version is %d, but archive_nodes needs a later one", g.Version)
	}
	var members []string
	for _, node := range g.ArchiveNodes {
		member := g.FindNodeMember(node.Node)
		if member == "" {
			return fmt.Errorf("archive node %d is neither a validator nor an observer of the genesis", node.Node)
		}
		if slices.Contains(members, member) {
			return fmt.Errorf("member %q has more than one archive node", member)
		}
		members = append(members, member)
	}
	return ValidateArchiveNodes(g.ArchiveNodes)
}

// StoreID is the random name of one copy of the blocks: a node's disk, or an archive that nodes may share.
// Its text form is hexadecimal.
type StoreID [16]byte

func (s StoreID) String() string { return hex.EncodeToString(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s StoreID) MarshalText() ([]byte, error) { return hextext.Marshal(s[:]) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *StoreID) UnmarshalText(text []byte) error { return hextext.Unmarshal(s[:], text) }

// ArchiveAttestation is an archive node's statement that it has read the blocks from FirstHeight through
// LastHeight back from Store. The range is empty if LastHeight is FirstHeight-1.
type ArchiveAttestation struct {
	FirstHeight uint64  `json:"first_height"`
	LastHeight  uint64  `json:"last_height"`
	Store       StoreID `json:"store"`
	// FailureDomain is the one in the node's configuration, or empty.
	FailureDomain string `json:"failure_domain,omitzero"`
}

// Code defines the binary layout.
func (a *ArchiveAttestation) Code(c *codec.Coder) {
	c.Uint64(&a.FirstHeight)
	c.Uint64(&a.LastHeight)
	c.Fixed(a.Store[:])
	c.String(&a.FailureDomain, MaxFailureDomainBytes)
}

// NewArchiveAttestation returns the operation that an archive node signs with its transport key
// at the finalized height.
func NewArchiveAttestation(node NodeID, attestation ArchiveAttestation, height uint64) *Operation {
	id := fmt.Sprintf("%s%d:%d", archiveAttestationIDPrefix, node, height)
	return &Operation{ID: id, Kind: OperationAttestArchive, Node: node, Archive: attestation}
}

func (o *Operation) validateArchiveAttestation() error {
	switch attestation := &o.Archive; {
	case !strings.HasPrefix(o.ID, archiveAttestationIDPrefix):
		return fmt.Errorf("the ID of an archive attestation must start with %q", archiveAttestationIDPrefix)
	case attestation.FirstHeight == 0 || attestation.FirstHeight-1 > attestation.LastHeight:
		return fmt.Errorf("first_height is %d, expected 1 to last_height %d plus 1",
			attestation.FirstHeight, attestation.LastHeight)
	case attestation.Store == StoreID{}:
		return errors.New("store ID is zero")
	case attestation.FailureDomain != "":
		return ValidateFailureDomain(attestation.FailureDomain)
	}
	return nil
}
