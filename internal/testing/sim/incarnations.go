package sim

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// incarnationLog has what the simulator knows of the incarnations, apart from what the replicas conclude.
type incarnationLog struct {
	// entries has the registry of each era with incarnations, by key.
	entries map[uint64]map[types.NodeID]types.IncarnationID
	// seenAt has when a process was first seen with each ID, and confirmedAt when an operator last confirmed it.
	seenAt, confirmedAt map[types.IncarnationID]time.Duration
	// stores has each digest store that a process has identified, by its ID.
	stores map[string]*DigestStore
}

func newIncarnationLog(genesis *ledger.Registry) incarnationLog {
	log := incarnationLog{
		entries: map[uint64]map[types.NodeID]types.IncarnationID{},
		seenAt:  map[types.IncarnationID]time.Duration{}, confirmedAt: map[types.IncarnationID]time.Duration{},
		stores: map[string]*DigestStore{},
	}
	log.recordEra(genesis)
	return log
}

// recordEra keeps the first registry of an era, so that a later change within the era counts for nothing.
func (l *incarnationLog) recordEra(registry *ledger.Registry) {
	era := registry.Set.Era()
	if l.entries[era] != nil || !registry.NextVersion().Rules().HasIncarnations {
		return
	}
	l.entries[era] = map[types.NodeID]types.IncarnationID{}
	for _, validator := range registry.Set.Validators() {
		l.entries[era][validator.Index] = registry.Validators[validator.Index].Incarnation.ID
	}
}

func (c *Cluster) hasIncarnations(view types.View) bool {
	return c.incarnations.entries[view.Era()] != nil
}

// editGenesis applies the settings of config that concern incarnations.
func (config *Config) editGenesis(genesis *types.Genesis) {
	if !genesis.ProtocolVersion().Rules().HasIncarnations {
		return
	}
	if config.DisablesMassRestart {
		genesis.MassRestartPercent = new(uint64(0))
	}
	for index := range genesis.Validators {
		if !config.HasEmptyRegistry {
			copy(genesis.Validators[index].Incarnation[:], encodeFields(uint64(index+1)))
		}
	}
}

// provisionHome gives the first host of a founder the incarnation of the genesis, as `marrow devnet` does.
func (h *Host) provisionHome() {
	if c := h.cluster; !c.config.HasEmptyRegistry {
		disk, directory := h.locateData()
		path := disk.PathJoin(directory, replica.WatermarksFile)
		testnet.Must(0, signer.ProvisionIncarnation(disk, path, c.Genesis.Validators[h.Node].Incarnation))
	}
}

func (p *process) getIdentity() signer.Identity {
	return p.replica.Consensus.Signer.GetState().Identity
}

// observeIncarnation runs after a start, in each tick and after each approval. Only a fault may end an incarnation.
func (p *process) observeIncarnation() {
	c, h, state := p.cluster, p.host, p.replica.Consensus.Signer.GetState()
	isLongActive := h.HasRole(peers.RoleActive) && c.liveness.clock > p.roleAt+Slot
	if !p.isStopped && !h.isRolledBack && (!state.IsRolledBack || isLongActive) {
		h.mayShowRollback = false
	}
	if p.isStopped || state.ID.IsZero() {
		return
	}
	if _, isKnown := c.incarnations.seenAt[state.ID]; !isKnown {
		c.incarnations.seenAt[state.ID] = c.Elapsed()
	}
	if state.ID != h.incarnation {
		if !h.incarnation.IsZero() && !h.mayLoseIncarnation && !h.sharesStore() && h.isCorrect() {
			c.reportViolation(PropertyContinuity, "%v has replaced incarnation %v without a fault", h, h.incarnation)
		}
		c.recordEvent("incarnation", h, state.ID)
		h.incarnation, h.incarnationAt, p.confirmedEntry, p.confirmationAttemptedAt = state.ID, c.liveness.clock, nil, 0
	}
	if state.IsMarkedStandby {
		h.markedUntil = c.liveness.clock + tickInterval
	}
	if state.IsMarkedStandby && !h.isPaired() && h.restoreCount == 0 && h.isCorrect() {
		c.reportViolation(PropertyContinuity, "%v is marked as a standby, and its key has no other host", h)
	}
	if h.swappedIncarnation == state.ID && state.StoreErr == nil {
		h.mayLoseIncarnation = false
	}
}

// recordIncarnationFault records a fault that can end the incarnation of h, at the latest in its next swap.
func (h *Host) recordIncarnationFault() {
	h.mayLoseIncarnation, h.swappedIncarnation = true, types.IncarnationID{}
}

func (h *Host) sharesStore() bool {
	return h.PersistentStore != nil &&
		slices.ContainsFunc(h.cluster.Hosts, func(other *Host) bool {
			return other != h && other.PersistentStore == h.PersistentStore
		})
}

// checkApproval applies rules 11, 13 and 14 to an approval of a correct process, which identity has signed.
func (c *Cluster) checkApproval(h *Host, signed subject, identity signer.Identity) {
	entries, log := c.incarnations.entries[signed.view.Era()], &c.incarnations
	if entries == nil {
		return
	}
	for _, earlier := range c.signatures.linksByIncarnation[identity.ID] {
		if types.FindConflict(earlier, signed.link) != types.NoConflict && !c.untrustedKeys.Has(h.Node) {
			c.reportViolation(PropertyIncarnation, "incarnation %v of %v approved %v after %v", identity.ID, h,
				signed.link, earlier)
		}
	}
	c.signatures.linksByIncarnation[identity.ID] = append(c.signatures.linksByIncarnation[identity.ID], signed.link)
	entry := entries[h.Node]
	confirmedAt, isConfirmed := log.confirmedAt[identity.ID]
	// A process that version 4 trusts counts as confirmed at the upgrade.
	isInherited := entry.IsZero() && !c.Genesis.ProtocolVersion().Rules().HasIncarnations
	isRegistered := identity.ID == entry || isInherited || (isConfirmed && log.seenAt[entry] <= confirmedAt)
	list, isListKnown := c.signatures.candidateLists[signed.terms.CandidatesHash]
	switch {
	case !signed.isCandidate && !isRegistered:
		c.reportViolation(PropertyFence, "%v approved %v as registered with incarnation %v, and the registry has %v",
			h, signed.link, identity.ID, entry)
	case !signed.isCandidate:
	case signed.terms.Kind == types.PermitOrdinary || (isListKnown && !slices.Contains(list, identity.ID)):
		c.reportViolation(PropertyFence, "%v approved %v as a candidate, and the list lacks %v", h, signed.link,
			identity.ID)
	}
}
