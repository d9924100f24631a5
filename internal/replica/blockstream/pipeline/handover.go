package pipeline

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// A late leader seals before distant or busy validators can report. Each block would then have
// only the allowances, and a backlog would never end. So the last report of a view goes to the
// leaders of the next handoverViewCount views, which start with the batches that a quorum holds.
const handoverViewCount = 2

// sendHandover runs once the stream of r is complete. nextView is the first that can have the next block.
func (p *Pipeline) sendHandover(r *reception, nextView types.View) {
	if r.announced.countHeldBytes(p.batches) == 0 {
		return
	}
	payload := codec.Encode(&handover{view: r.view, hash: r.announced.computeHash(), held: p.listHeld(r.announced.keys)})
	var leaders types.Bitmap
	for offset := range types.View(handoverViewCount) {
		leaders.Add(p.turn.FindLeader(nextView + offset))
	}
	for leader := range leaders.All() {
		p.peers.SendTo(leader, wire.KindHandover, payload)
	}
}

// sendEraHandover runs once the stream of r has given header. A new era has other leaders, and nobody
// proposes in its first view. After a reboot of many validators, every block ends an era.
func (p *Pipeline) sendEraHandover(r *reception, header *types.Header) {
	if header.EndsEra && p.receptions[r.view] == r {
		p.sendHandover(r, types.FirstView(header.Era()+1)+1)
	}
}

func (p *Pipeline) handleHandover(sender wire.Peer, received *handover) {
	if p.turn.IsInViewWindow(received.view) && p.turn.Set.Find(sender.Node) != nil {
		p.getReception(received.view).handovers[sender.Node] = received
	}
}

// applyHandovers marks the announced batches of r that a quorum holds.
func (p *Pipeline) applyHandovers(r *reception) {
	if len(r.handovers) == 0 {
		return
	}
	hash, stakes := r.announced.computeHash(), make([]uint64, len(r.announced.keys))
	for _, validator := range p.turn.Set.Validators() {
		received := r.handovers[validator.Index]
		if received == nil || received.hash != hash {
			continue
		}
		for position := range received.held.All() {
			if int(position) >= len(stakes) {
				break
			}
			stakes[position] += validator.Stake
		}
	}
	for position, key := range r.announced.keys {
		if batch := p.batches.Find(key); batch != nil && p.turn.Set.IsQuorum(stakes[position]) {
			batch.IsReported = true
		}
	}
}
