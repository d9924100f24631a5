package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/types"
)

// Each pair takes two thirds of the batches that remain free.
func TestNineFaultyDisseminatorsDoNotCostACorrectLeaderItsView(t *testing.T) {
	const faultyCount = 9
	s := startScript(t, Config{Stakes: EqualStakes(28), Byzantine: types.NewBitmap(0, 1, 2, 3, 4, 5, 6, 7, 8)})
	for s.WaitForBlocks(2, s.Hosts...); s.FindLeader(s.Hosts[0].View()).Node < faultyCount; {
		s.WaitForBlocks(1, s.Hosts...)
	}
	d := &faultyDisseminator{Script: s, leader: s.FindLeader(s.Hosts[0].View()), view: s.Hosts[0].View()}
	for index, batchCount := range []int{1365, 1365, 455, 455, 152, 152, 50, 50, 27} {
		d.host = s.Hosts[index]
		ctx := &loop.Context{Env: d.host.process, Genesis: s.Genesis, GenesisHash: s.GenesisHash, Slot: Slot}
		d.broadcaster = broadcast.New(ctx, d.host.Replica().Peers, s.TransportKeys[index])
		d.broadcaster.HandleTurn(d.host.process.turn)
		for range batchCount {
			d.publishCopies(0)
		}
		if index%2 == 1 {
			s.RunFor(Slot / 9)
		}
	}
	s.RunFor(ReactionTime)
	d.publishCopies(200)
	d.checkLeaderFinalizes(t)
}
