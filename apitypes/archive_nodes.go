package apitypes

import (
	"time"

	"marlowe.example/marrow/types"
)

// ArchiveNodeState tells how far an archive node's attestation is from what it should be.
type ArchiveNodeState string

// The states of an archive node.
const (
	ArchiveNodeCurrent ArchiveNodeState = "current"
	// ArchiveNodeLate has no valid attestation, or one that lacks the latest groups of blocks.
	ArchiveNodeLate ArchiveNodeState = "late"
	// ArchiveNodeIncomplete has an attestation that lacks older blocks, which other nodes may have pruned.
	ArchiveNodeIncomplete ArchiveNodeState = "incomplete"
	// ArchiveNodeExited has left the network. It counts as lost until it is replaced.
	ArchiveNodeExited ArchiveNodeState = "exited"
)

// ArchiveNode is a node that must keep every block, with its latest attestation.
type ArchiveNode struct {
	Node   types.NodeID     `json:"node"`
	Member string           `json:"member"`
	State  ArchiveNodeState `json:"state" enum:"current,late,incomplete,exited"`
	// FailureDomain is the list's, or else the one that the node declares, or else the host of its address.
	FailureDomain string `json:"failure_domain,omitzero"`
	// FirstHeight, LastHeight, Store and ExpiryTime are absent until the node has attested.
	FirstHeight uint64        `json:"first_height,omitzero"`
	LastHeight  uint64        `json:"last_height,omitzero"`
	Store       types.StoreID `json:"store,omitzero"`
	ExpiryTime  time.Time     `json:"expiry_time,omitzero"`
	// SampleError is set if the answering node has repeatedly failed to get an attested block from this one.
	SampleError string `json:"sample_error,omitzero"`
}

// ArchiveNodeList describes the ledger's archive nodes.
type ArchiveNodeList struct {
	Nodes []ArchiveNode `json:"nodes"`
	// NextNodes replace Nodes once enough of them have attested every block that may be pruned.
	NextNodes []ArchiveNode `json:"next_nodes,omitempty"`
	// RequiredStoreCount different stores of Nodes must attest a block before any node deletes it.
	RequiredStoreCount int `json:"required_store_count"`
	// AttestedHeight is the highest height that they attest now.
	AttestedHeight uint64 `json:"attested_height"`
	// DominantDomain is a failure domain that has at least half of three or more Nodes.
	DominantDomain string `json:"dominant_domain,omitzero"`
	// IsOwnNodeListed is set if the answering node is one of Nodes or NextNodes.
	IsOwnNodeListed bool `json:"own_node_listed"`
}
