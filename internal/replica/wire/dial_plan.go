package wire

import "marlowe.example/marrow/types"

// DialPlan tells the transport how soon the replica needs each connection. A node that is in
// neither set is dialed at once, and after repeated failures like a deferred one.
type DialPlan struct {
	// Urgent nodes are dialed at once and until they answer, even if they are also deferred.
	Urgent types.Bitmap
	// Deferred nodes are dialed one after another, at a low constant rate.
	Deferred types.Bitmap
}
