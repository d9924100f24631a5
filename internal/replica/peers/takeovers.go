package peers

import (
	"encoding/binary"

	"marlowe.example/marrow/internal/replica/wire"
)

// TakeoverNonce, in a `duplicate`, says that another instance has recovered since the recipient did (rule 14). No query has this nonce.
const TakeoverNonce = 1

// activeInstances has the ID of a key's last active instance, and that of one which it has replaced while that was active. Zero means none.
type activeInstances struct{ latest, replaced uint64 }

// recordTakeover runs before role becomes that of sender. It notifies a replaced instance that is still active when it connects again.
func (t *Table) recordTakeover(sender *instance, role Role) {
	if role == sender.role || t.set == nil || t.set.Find(sender.peer.Node) == nil {
		return
	}
	known, id := t.activeInstances[sender.peer.Node], sender.peer.Instance
	switch {
	case id == known.replaced && role == RoleActive:
		t.ctx.Send(sender.peer, wire.KindDuplicate, binary.BigEndian.AppendUint64(nil, TakeoverNonce))
	case id == known.replaced:
		known.replaced = 0
	case id == known.latest && role != RoleActive:
		known.latest = 0
	case role == RoleActive && sender.role == RoleRecovering && known.latest != 0:
		known = activeInstances{latest: id, replaced: known.latest}
	case role == RoleActive:
		known.latest = id
	}
	t.activeInstances[sender.peer.Node] = known
}
