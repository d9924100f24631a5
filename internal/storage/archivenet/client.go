// Package archivenet is one node's view of the ledger's archive nodes: what they have attested, and
// queries to them. It trusts no single one. A reply is either verified by the caller, or named by a majority.
package archivenet

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// Config connects a Client to its node. Its functions are called concurrently.
type Config struct {
	GetRegistry  func() *ledger.Registry
	TransportKey types.PublicKey
	HasVoteKey   bool
	// GetSlot returns the slot of the wall clock. The registry of a node that replays blocks has expired attestations.
	GetSlot func() uint64
	// CallNode returns the result of Server.Serve on node, or nil.
	CallNode func(ctx context.Context, node types.NodeID, request []byte) []byte
	// Random, unless nil, makes the client deterministic for a simulation: it then calls one node at a time.
	Random *rand.Rand
}

// Client is safe for concurrent use.
type Client struct {
	config Config
	// hasFailed has the nodes whose last reply was absent or invalid.
	hasFailed sync.Map
}

// NewClient returns the client of a node.
func NewClient(config Config) *Client { return &Client{config: config} }

// Role is what the finalized state requires of the node.
type Role struct {
	HasArchiveNodes bool
	// IsUnknown is set if no acting node has the transport key. The node may be an archive node between two keys.
	IsUnknown bool
	// MustKeepHistory is set for an archive node, for one of the next list, and for the pending successor of either.
	MustKeepHistory bool
	// MustKeepAllIDs is also set for a validator that looks up the IDs of every block that it approves.
	MustKeepAllIDs bool
	// Archived has all heights that enough archive nodes have ever attested.
	Archived interval.Range
	// Attested is the range of the node's own latest attestation.
	Attested interval.Range
	// HasTooFewStores is set if so many archive nodes share buckets that no block can become prunable.
	HasTooFewStores bool
	// RequiredCopyCount is the number of archive nodes' stores that must have a block before it is pruned.
	RequiredCopyCount int
	// Height is that of the finalized state.
	Height uint64
}

// NoRole is the Role of a node whose network has no archive nodes.
var NoRole = Role{Archived: interval.New(1, 0), Attested: interval.New(1, 0)}

// GetRole does no I/O.
func (c *Client) GetRole() Role {
	registry, role := c.config.GetRegistry(), NoRole
	if self, isActing := c.findOwnNode(registry); !isActing {
		role.IsUnknown = registry.Rules().HasArchiveNodes
	} else {
		role.MustKeepHistory = registry.MustKeepHistory(self)
		role.HasTooFewStores = role.MustKeepHistory && registry.HasTooFewStores()
		if record := registry.FindArchiveRecord(self); record != nil {
			role.Attested = interval.New(record.FirstHeight, record.LastHeight)
		}
	}
	if firstHeight, lastHeight := registry.GetArchivedRange(); firstHeight > 0 {
		role.Archived = interval.New(firstHeight, lastHeight)
	}
	role.HasArchiveNodes, role.Height = registry.Rules().HasArchiveNodes, registry.Height
	role.RequiredCopyCount = ledger.CountRequiredStores(registry.ArchiveNodes)
	role.MustKeepAllIDs = role.MustKeepHistory || (c.config.HasVoteKey && registry.Rules().ChecksForgottenIDs)
	return role
}

func (c *Client) findOwnNode(registry *ledger.Registry) (id types.NodeID, isActing bool) {
	self, isRegistered := registry.FindNodeByKey(c.config.TransportKey)
	_, isActing = registry.FindActingNode(self.ID)
	// A pending successor usually runs on the disk of the validator that it replaces.
	if holder := registry.FindDepositHolder(self.ID); holder != nil && registry.MustKeepHistory(holder.Index) {
		self.ID = holder.Index
	}
	return self.ID, isRegistered && isActing
}

// AssessWithdrawal reports whether enough stores attest heights without the own one, and counts the archive
// nodes after the own one in the list that attest only later heights.
func (c *Client) AssessWithdrawal(heights interval.Range) (isRedundant bool, laterWithdrawalCount uint64) {
	registry := c.config.GetRegistry()
	self, _ := c.findOwnNode(registry)
	ids := registry.ListArchiveNodeIDs()
	for _, id := range ids[slices.Index(ids, self)+1:] {
		if record := registry.FindArchiveRecord(id); record != nil && record.FirstHeight > heights.First {
			laterWithdrawalCount++
		}
	}
	return registry.GetPrunableHeightWithout(self, heights.First, c.config.GetSlot()) >= heights.Last, laterWithdrawalCount
}

// GetPrunableHeight returns the last height of the blocks from firstHeight on that enough archive nodes attest now.
func (c *Client) GetPrunableHeight(firstHeight uint64) uint64 {
	return c.config.GetRegistry().GetPrunableHeight(firstHeight, c.config.GetSlot())
}

// ListAttestations returns the latest attestations of the other nodes that must keep history.
func (c *Client) ListAttestations() (records []ledger.ArchiveRecord) {
	registry := c.config.GetRegistry()
	for _, node := range c.listOthers(registry, registry.ListHistoryKeepers()) {
		if record := registry.FindArchiveRecord(node); record != nil {
			records = append(records, *record)
		}
	}
	return records
}

// listOthers omits the own node, and those that have exited.
func (c *Client) listOthers(registry *ledger.Registry, nodes []types.NodeID) (others []types.NodeID) {
	for _, id := range nodes {
		if node, isActing := registry.FindActingNode(id); isActing && node.TransportKey != c.config.TransportKey {
			others = append(others, id)
		}
	}
	return others
}
