package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// runResourceSeed runs ModeResources. No other fault can explain a delay there, so its checks are
// stricter than the promises. They fail when one defense is lost, even if others still prevent a stall.
func runResourceSeed(seed uint64, trace io.Writer) (c *Cluster) {
	const warmUpBlockCount, maxExtraInstanceCount = 4, 3
	c = NewCluster(drawResourceConfig(seed, trace))
	defer c.reportPanic()
	c.writeTrace("stakes %v, latency %v", c.config.Stakes, c.config.Latency)
	byzantine, correct := c.listHosts((*Host).isByzantine), c.listHosts((*Host).isCorrect)
	for range drawElement(c.random, 0, maxExtraInstanceCount) {
		c.Schedule(Slot, c.AddHost(byzantine[0].Node).Start)
	}
	c.confirmDisksAfterHalts(confirmationDelay)
	c.RunUntil(convergenceTimeout, func() bool { return c.Height() >= warmUpBlockCount })
	c.monitorViews(correct)
	for _, h := range byzantine {
		c.startStrategy(h)
	}
	for range 2 * (6 + c.random.IntN(8)) {
		c.RunFor(c.drawDuration(Slot))
		if h := drawElement(c.random, correct...); c.submitTimedTransfer(h, c.signRandomTransfers(1, false), finalityTarget) {
			c.reportViolation(PropertyWait, "%v refuses a transfer%v", h, (*hostSummary)(c))
		}
	}
	// What the adversary has left in queues and estimates must not delay the others without it.
	for _, h := range c.listHosts((*Host).isByzantine) {
		h.Kill()
	}
	c.checkNormalService()
	return c
}

// drawResourceConfig gives the Byzantine validators a negligible stake, or makes them the preferred disseminators.
func drawResourceConfig(seed uint64, trace io.Writer) Config {
	random := rand.New(rand.NewPCG(seed, 1))
	config := Config{
		Seed: seed, HasVariants: true, Stakes: EqualStakes(drawElement(random, 4, 5, 5, 7, 7, 10)),
		Latency: drawElement(random, time.Millisecond, 5*time.Millisecond, 40*time.Millisecond),
		// The default must suffice for the traffic that 32 faulty disseminators cause, and a run has up to two.
		MessageBurst: Slot / 2,
	}
	byzantineCount := 1 + random.IntN(min((len(config.Stakes)-1)/3, 2))
	if random.IntN(3) == 0 {
		copy(config.Stakes, slices.Repeat([]uint64{1}, byzantineCount))
		config.Byzantine = types.NewBitmap([]types.NodeID{0, 1}[:byzantineCount]...)
	} else {
		config.Byzantine = listPreferredDisseminators(config, byzantineCount)
	}
	config.Trace = trace
	return config
}

// listPreferredDisseminators returns the first count disseminators at the genesis of config.
func listPreferredDisseminators(config Config, count int) types.Bitmap {
	return types.NewBitmap(NewCluster(config).history.turns[0].DrawDisseminators(0)[:count]...)
}

// startStrategy makes the other instances of the key of h follow the same strategy, without the batches.
func (c *Cluster) startStrategy(h *Host) {
	h.Behavior = drawElement(c.random, 0, 0, 0, Withhold, RelayNothing)
	drawn := h.process.adversary.drawStrategy()
	for _, instance := range c.listHosts(func(other *Host) bool { return other.Node == h.Node }) {
		instance.process.adversary.strategy = drawn
		drawn.rules = slices.DeleteFunc(slices.Clone(drawn.rules), func(rule *sendRule) bool { return rule.kind == wire.KindBatch })
	}
	// One invalid share has this effect. Those validators then refuse what the others relay.
	for node := range c.drawNodes(drawElement(c.random, 0, 0.3)).All() {
		c.Hosts[node].Replica().Context.BlockNode(h.Node, types.ErrInvalidSignature)
	}
}

// monitorViews checks PropertyViews from now on, for each view that its leader among hosts enters
// in time. One that enters later is still fetching its parent, or has no time to fetch a batch, and
// rule 7 suspends it if it loses that view.
func (c *Cluster) monitorViews(hosts []*Host) {
	const minSealDelay = 3 * Slot / 4
	var expectedViews []types.View
	c.onTurn = func(p *process) {
		isSuspending := func(h *Host) bool { return h.Replica().Peers.Duties.IsSuspended(p.turn.Leader, peers.DutyLead) }
		isInTime := p.turn.SealAt-p.Elapsed() >= minSealDelay && p.turn.View != types.FirstView(p.turn.View.Era())
		if p.host.isCorrect() && p.turn.Leader == p.host.Node && isInTime && !slices.ContainsFunc(hosts, isSuspending) {
			c.Counters["correct_view"]++
			expectedViews = append(expectedViews, p.turn.View)
		}
	}
	for _, h := range hosts {
		h.Replica().Chain.Subscribe(func(finalized *ledger.Finalized) {
			finalView := finalized.Proof.LastLink().View()
			// An earlier view's certificate can finalize the block during the view whose leader has proposed it again.
			if proposal := c.FindProposal(h.View()); proposal != nil && proposal.Header.Hash() == finalized.Proof.Header.Hash() {
				finalView = max(finalView, proposal.View)
			}
			if slices.Contains(expectedViews, finalView) {
				c.checkRoundTrip(c.FindLeader(finalView))
			}
			for ; len(expectedViews) > 0 && expectedViews[0] <= finalView; expectedViews = expectedViews[1:] {
				if view := expectedViews[0]; view < finalView {
					c.reportViolation(PropertyViews, "view %d of %v has finalized no block", view, c.FindLeader(view))
				}
			}
		})
	}
}

// checkRoundTrip applies only to a leader, because other nodes may have probed mostly faulty stake.
func (c *Cluster) checkRoundTrip(leader *Host) {
	maxRoundTrip := 32 * c.config.Latency // The tail of drawDelay is exponential.
	if roundTrip := leader.Replica().Peers.Timing.TypicalRoundTrip(); roundTrip > maxRoundTrip {
		c.reportViolation(PropertyRoundTrip, "%v estimates %v, expected at most %v", leader, roundTrip, maxRoundTrip)
	}
}
