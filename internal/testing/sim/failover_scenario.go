package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// failoverScenario has no Byzantine key, and keeps condition B or C. Any share of the stake is paired.
type failoverScenario struct {
	*scenario
	// firstCurrentEras has, for each restored host, the first era that did not exist at its restore.
	firstCurrentEras map[*Host]uint64
	// unlistedPairs have no second address in the ledger.
	unlistedPairs types.Bitmap
}

func runFailoverSeed(seed uint64, trace io.Writer) (c *Cluster) {
	random := rand.New(rand.NewPCG(seed, 8))
	config := Config{
		Seed: seed, Trace: trace, Exempt: []Property{PropertyNoRequiredWait}, DisablesMassRestart: random.IntN(8) == 0,
		Latency:     drawElement(random, 200*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond, 40*time.Millisecond),
		JobDuration: drawElement(random, 100*time.Microsecond, time.Millisecond, 5*time.Millisecond),
		Degree:      drawElement(random, 0, 0, 0, 2),
	}
	spread, persistentShare := drawElement[uint64](random, 1, 3, 3, 20), drawElement(random, 0, 0, 0.5, 1)
	for node := range drawElement[types.NodeID](random, 3, 4, 4, 4, 5, 5) {
		if config.Stakes = append(config.Stakes, 1000*(1+random.Uint64N(spread))); random.Float64() < persistentShare {
			config.PersistentKeys.Add(node)
		}
	}
	c = NewCluster(config)
	defer c.reportPanic()
	s := &failoverScenario{
		scenario:         &scenario{Cluster: c, mode: ModeWithin, bounds: newStakeBounds(config.Stakes), backups: map[*Host][]Backup{}},
		firstCurrentEras: map[*Host]uint64{},
	}
	s.startPairs(s.drawNodes(drawElement(random, 0.2, 0.5, 0.8)))
	s.faultsEndAt = s.Elapsed() + time.Duration(25+random.IntN(25))*Slot
	s.configureHosts()
	s.confirmDisksAfterHalts(drawElement(random, 0, 2*Slot, confirmationDelay))
	s.injectFailovers()
	s.checkOutcome()
	return c
}

// startPairs follows docs/failover.md, except that some keys register no second address. It returns once
// all hosts have finalized blocks that were proposed after they had met.
func (s *failoverScenario) startPairs(nodes types.Bitmap) {
	runUntil := func(description string, condition func(*Host) bool) {
		if !s.RunUntil(convergenceTimeout, func() bool { return len(s.listHosts(condition)) == len(s.Hosts) }) {
			s.reportViolation(PropertyConvergence, "no %s before the faults%v", description, (*hostSummary)(s.Cluster))
		}
	}
	runUntil("first block", func(h *Host) bool { return h.Height() > 0 })
	for node := range nodes.All() {
		if s.drawBool(0.3) {
			s.unlistedPairs.Add(node)
		} else {
			s.submitSecondAddress(node)
		}
	}
	listed := nodes.Subtract(s.unlistedPairs)
	runUntil("second address", func(h *Host) bool {
		return !listed.Has(h.Node) || len(h.Replica().Chain.Registry().Validators[h.Node].Addresses) > 1
	})
	s.RunFor(Slot)
	for node := range nodes.All() {
		second := s.AddHost(node)
		s.recordEvent("pair", second)
		if second.RestoreByCommand(s.Hosts[node].TakeBackup()); second.PersistentStore != nil && s.drawBool(0.5) {
			second.PersistentStore = newDigestStore(true)
		}
		second.Start()
	}
	runUntil("standby", (*Host).hasProperRole)
	height := s.Height() + 2
	runUntil("block beside the standbys", func(h *Host) bool { return h.Height() >= height })
}

// submitSecondAddress returns the addresses that the ledger will list for node.
func (c *Cluster) submitSecondAddress(node types.NodeID) []string {
	addresses := []string{fmt.Sprintf("a%d.example:7601", node), fmt.Sprintf("b%d.example:7601", node)}
	c.SubmitOperation(int(node), &types.Operation{Kind: types.OperationUpdateAddresses, Node: node, Addresses: addresses})
	return addresses
}

// injectFailovers is like injectFaults. A fault of several steps runs the cluster itself.
func (s *failoverScenario) injectFailovers() {
	all := []func(*Host){
		s.restartHost, s.restartMany, s.crashAndRestart, s.pauseHost, s.slowHost, s.partitionNetwork, s.resetConnections, s.failStores,
		s.takeOver, s.partitionPairs, s.returnFormerPrimaries, s.restoreHosts, s.loseSite, s.changeStore, s.confirmHalfPairs,
		s.confirmAndRestore,
	}
	probability := drawElement(s.random, 0.2, 0.5, 1)
	enabled := slices.DeleteFunc(slices.Clone(all), func(func(*Host)) bool { return !s.drawBool(probability) })
	enabled = append(enabled, drawElement(s.random, all...))
	maxInterval := drawElement(s.random, Slot, 3*Slot, 8*Slot)
	for s.takeBackups(); s.runFaultyFor(s.drawDuration(maxInterval)); {
		drawElement(s.random, enabled...)(drawElement(s.random, s.Hosts...))
		if s.SubmitTransfer(); s.drawBool(0.3) {
			s.takeBackups()
		}
	}
}

// runFaultyFor runs for duration or until the faults end, and reports whether they continue.
func (s *failoverScenario) runFaultyFor(duration time.Duration) bool {
	return s.runFaultyUntil(duration, func() bool { return false })
}

// runFaultyUntil is like runFaultyFor, and also returns once condition holds.
func (s *failoverScenario) runFaultyUntil(timeout time.Duration, condition func() bool) bool {
	s.RunUntil(max(min(timeout, s.faultsEndAt-s.Elapsed()), 0), condition)
	return s.Elapsed() < s.faultsEndAt
}

// canRestoreHosts reports whether condition B or C holds after a restore of hosts, and an intact disk keeps each block.
func (s *failoverScenario) canRestoreHosts(hosts ...*Host) bool {
	var faulty types.Bitmap
	for _, h := range s.Hosts {
		if era, isRestored := s.firstCurrentEras[h]; slices.Contains(hosts, h) || (isRestored && (!h.IsRunning() || h.View().Era() < era)) {
			faulty.Add(h.Node)
		}
	}
	return s.meetsSafetyCondition(s.bounds, faulty) && s.bounds.isBelowQuorum(faulty)
}

// selectRestorable returns a random subset of hosts to which the fault budget allows no addition.
func (s *failoverScenario) selectRestorable(hosts []*Host) (selected []*Host) {
	for _, index := range s.random.Perm(len(hosts)) {
		if extended := append(slices.Clip(selected), hosts[index]); s.canRestoreHosts(extended...) {
			selected = extended
		}
	}
	return selected
}

// restoreBackup uses `marrow restore` or a snapshot of the file system, and leaves h stopped.
func (s *failoverScenario) restoreBackup(h *Host, backup Backup) {
	s.firstCurrentEras[h] = s.Registry().Set.Era() + 1
	if s.drawBool(0.8) {
		h.home = vfs.NewCrashableMem() // Its checkpoint would show the later blocks.
	}
	if backup.disk != nil && s.drawBool(0.5) {
		h.RestoreByCommand(backup)
	} else {
		h.Restore(backup)
	}
}

// drawBackup returns a backup of either host of the key, or an empty disk unless only the disk knows of the pair.
func (s *failoverScenario) drawBackup(h *Host) Backup {
	if !s.unlistedPairs.Has(h.Node) && s.drawBool(0.2) {
		return Backup{}
	}
	return drawElement(s.random, s.backups[drawElement(s.random, append(h.listPartners(), h, h)...)]...)
}

func (s *failoverScenario) listActive() []*Host {
	return s.listHosts(func(h *Host) bool { return h.HasRole(peers.RoleActive) })
}
