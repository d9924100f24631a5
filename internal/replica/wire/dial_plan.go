package wire

import (
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// SurveyRetryInterval is long, because a node that returns dials the peers that it needs by itself.
const SurveyRetryInterval = time.Second

// DialPlan tells the transport which connections the replica needs. A needed node is dialed at once, and
// after repeated failures at a low rate that all such nodes share. The zero value needs every listed node.
type DialPlan struct {
	// IsSparse says that only Needed and Surveyed, which are sorted, are to be dialed. Every listed node may still connect.
	IsSparse bool
	Needed   []types.NodeID
	// Surveyed nodes are dialed once, and after a failure only one per SurveyRetryInterval.
	Surveyed []types.NodeID
	// Urgent nodes are needed, and are dialed at the full rate until they answer.
	Urgent types.Bitmap
	// Silent peers are connected, and leave a probe unanswered. The transport checks whether a new connection works.
	Silent []Peer
	// NeedsSyncSources allows the download of finalized history from an unlisted key at a listed address.
	NeedsSyncSources bool
}

// IsNeeded reports whether node is to be dialed at the full rate.
func (p *DialPlan) IsNeeded(node types.NodeID) bool {
	_, isFound := slices.BinarySearch(p.Needed, node)
	return !p.IsSparse || isFound || p.Urgent.Has(node)
}

// IsSurveyed reports whether node is in Surveyed.
func (p *DialPlan) IsSurveyed(node types.NodeID) bool {
	_, isFound := slices.BinarySearch(p.Surveyed, node)
	return isFound
}
