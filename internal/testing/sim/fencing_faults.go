package sim

import (
	"math/rand/v2"

	"marlowe.example/marrow/types"
)

// drawFencing selects the launch, the digest stores and the protocol version of a random run.
func (config *Config) drawFencing(mode Mode) {
	random := rand.New(rand.NewPCG(config.Seed, 2))
	persistentShare := drawElement(random, 0, 0, 0.5, 1)
	for node := range types.NodeID(max(maxHostCount, len(config.Stakes))) {
		if random.Float64() < persistentShare {
			config.PersistentKeys.Add(node)
		}
	}
	switch random.IntN(8) {
	case 0:
		config.HasEmptyRegistry = true
	case 1:
		if mode == ModeWithin {
			config.GenesisVersion, config.MaxVersion, config.ArchiveNodeCount = 4, 4, 0
		}
	case 2, 3:
		config.DisablesMassRestart = true
	}
}

// InstallNewestVersion ends Config.MaxVersion, and restarts each running process within a slot, as an upgrade does.
func (c *Cluster) InstallNewestVersion() {
	c.recordEvent("upgrade")
	c.config.MaxVersion = 0
	for _, h := range c.listHosts((*Host).IsRunning) {
		p := h.process
		c.Schedule(c.drawDuration(Slot), func() {
			if h.process == p {
				h.Kill()
				h.Start()
			}
		})
	}
}

// failStores makes the digest stores of one host or of many slow, unreachable or empty.
// None of that is a fault of claim 1.
func (s *scenario) failStores(h *Host) {
	kind := s.random.IntN(4)
	for _, h := range drawElement(s.random, []*Host{h}, s.drawHosts(0.7)) {
		switch store := h.getStore(); {
		case store.isFaulty():
		case kind == 0:
			store.Delay, store.delayEndsAt = s.drawDuration(drawElement(s.random, Slot/20, 3*Slot/2)), s.faultsEndAt
			s.recordEvent("store_slow", h, store.Delay)
			s.scheduleRepair(func() { store.Delay = 0 })
		case kind == 1:
			h.emptyStore()
		default:
			store.Outage = drawElement(s.random, OutageRefuses, OutageLosesReplies, OutageDelaysWrites)
			s.recordEvent("store_down", h, store.Outage)
			s.scheduleRepair(func() { store.Outage = OutageNone })
		}
	}
}

// rollBackStore later returns the store of h to its present state, with or without the disk, as a snapshot of memory
// would.
func (s *scenario) rollBackStore(h *Host) {
	backup, rollBack := h.TakeBackup(), h.TakeStoreBackup()
	s.scheduleRepair(func() {
		if s.Elapsed() >= s.faultsEndAt || !s.canDistrust(h.Node) {
			return
		}
		if rollBack(); s.drawBool(0.7) {
			h.Restore(backup)
			h.Start()
		}
	})
}

// confirmEagerly plays operators who confirm at once, and falsely if the fault budget allows it.
func (s *scenario) confirmEagerly(*Host) {
	for _, h := range s.drawHosts(0.5) {
		if h.canBeConfirmed() {
			h.ConfirmIntactDisk()
		} else if s.canDistrust(h.Node) {
			h.ConfirmRolledBackDisk()
		}
	}
}

// addColdHosts starts second hosts of as many keys as the fault budget allows, across a partition.
func (s *scenario) addColdHosts(*Host) {
	primaries, side := s.drawHosts(0.7), s.drawHosts(0.4)
	var seconds []*Host
	for _, h := range primaries {
		if second := s.tryAddSecondHost(h); second != nil {
			seconds = append(seconds, second)
		}
	}
	side = append(side, seconds...)
	s.scheduleRepair(s.Cut(side, s.ListOthers(side...)))
	for _, second := range seconds {
		second.Start()
	}
}
