package p2p

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// A node that has missed the replacement of a transport key needs the block that lists the new key, and
// only that key's holder may have it. So while DialPlan.NeedsSyncSources is set, a dial that meets an
// unlisted key at a listed address connects to it as a sync source. The acceptor lists the dialer, and
// sees an ordinary connection. The dialer sends only presences and requests for finalized history,
// which it verifies, and drops all messages but presences and the responses.

// firstSyncSourceID plus the node that lists the address is a sync source's ID. It has no stake.
const firstSyncSourceID types.NodeID = 1 << 31

var syncRequestKinds = []wire.Kind{
	wire.KindSyncRequest, wire.KindSnapshotRequest, wire.KindErasRequest, wire.KindStepsRequest, wire.KindPieceRequest,
}

func (c *connection) isSyncSource() bool { return c.peer.Node >= firstSyncSourceID }

func (c *connection) canSend(kind wire.Kind) bool {
	return kind < c.kindCount && (!c.isSyncSource() || kind == wire.KindPresence || slices.Contains(syncRequestKinds, kind))
}

func (c *connection) canReceive(kind wire.Kind) bool {
	return !c.isSyncSource() || kind == wire.KindPresence || slices.Contains(syncRequestKinds, kind-1)
}

// handleOtherKey continues a dial that has met another key than target's. It alternates between
// an unlisted session, which detects forks, and the connection to a sync source.
func (d *dialer) handleOtherKey(target *dialTarget, socket *socket, remote hello) error {
	m := d.mesh
	d.mutex.Lock()
	source := wire.Peer{Node: firstSyncSourceID + target.peer.Node, Instance: remote.sender.Instance}
	d.mutex.Unlock()
	_, isListed := m.findPeer(remote.sender)
	isUsable := !isListed && !remote.refused && remote.sender.Key != m.identity.Key && m.findConnection(source) == nil
	if target.isSyncSourceNext = !target.isSyncSourceNext; !target.isSyncSourceNext && isUsable && m.needsSyncSources.Load() {
		return m.authenticateOutbound(socket, remote, source.Node)
	}
	m.offerUnlisted(target, socket, remote)
	return fmt.Errorf("%w: transport key is %s, expected %s", errProtocol, remote.sender.Key, target.key)
}

func (m *Mesh) setNeedsSyncSources(isNeeded bool) {
	// The mutex orders the change with registerConnection.
	m.mutex.Lock()
	wasNeeded := m.needsSyncSources.Swap(isNeeded)
	m.mutex.Unlock()
	if wasNeeded && !isNeeded {
		for _, c := range m.listConnections() {
			if c.isSyncSource() {
				c.close(errNotListed)
			}
		}
	}
}
