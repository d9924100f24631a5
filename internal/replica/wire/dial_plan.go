package wire

import (
	"time"

	"marlowe.example/marrow/types"
)

// DialPlan tells the transport how soon the replica needs each connection. A node that is in
// neither set is dialed at once, and after repeated failures at the rate of deferred ones.
type DialPlan struct {
	// Urgent nodes are dialed at once and until they answer, even if they are also deferred.
	Urgent types.Bitmap
	// Deferred nodes are dialed one after another, at a low constant rate.
	Deferred types.Bitmap
	// DeferralDelay precedes the first dial of a deferred node after a start or a lost connection.
	DeferralDelay time.Duration
	// PausesDeferred suspends the dials of deferred nodes.
	PausesDeferred bool
	// Silent peers are connected, and leave a probe unanswered. The transport checks whether a new connection works.
	Silent []Peer
	// NeedsSyncSources allows the download of finalized history from an unlisted key at a listed address.
	NeedsSyncSources bool
}
