package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const (
	// defaultMemberCount is the cooperative's size, also with fewer validators.
	defaultMemberCount = 640
	maxRandomFaults    = 10_000
	maxDuration        = 7 * 24 * time.Hour
)

// Plan is a scenario with every choice made.
type Plan struct {
	*Scenario
	Spec devnet.Spec
	// ClientNodes are the nodes of Network.Clients, and FallbackNodes those of Network.Fallbacks.
	ClientNodes, FallbackNodes []int
	// WindowNodes has the nodes of each window's Clients.
	WindowNodes [][]int
	// Steps are sorted by At, and ties keep the file's order.
	Steps []*Step
}

// Step is a fault on known nodes. At+For is at most the scenario's duration.
type Step struct {
	Fault
	// TargetNodes and PeerNodes are ascending indexes in devnet.json's nodes.
	TargetNodes, PeerNodes []int
}

// BuildPlan validates the scenario and resolves it.
func (s *Scenario) BuildPlan() (*Plan, error) {
	_, redefinesAll := s.Groups[allGroup]
	switch {
	case s.Version != Version:
		return nil, fmt.Errorf("version is %d, expected %d", s.Version, Version)
	case s.Duration.Duration <= 0 || s.Duration.Duration > maxDuration:
		return nil, fmt.Errorf("duration is %v, expected a positive value up to %v", s.Duration, maxDuration)
	case redefinesAll:
		return nil, fmt.Errorf("group %q is predefined", allGroup)
	}
	if err := s.Load.Validate(); err != nil {
		return nil, fmt.Errorf("load: %w", err)
	}
	plan := &Plan{Scenario: s}
	r, err := plan.resolveNetwork()
	if err != nil {
		return nil, err
	}
	if plan.ClientNodes, err = r.resolveNodes(s.Network.Clients); err != nil {
		return nil, fmt.Errorf("network: clients: %w", err)
	}
	if len(s.Network.Fallbacks) > 0 {
		if plan.FallbackNodes, err = r.resolveNodes(s.Network.Fallbacks); err != nil {
			return nil, fmt.Errorf("network: fallbacks: %w", err)
		}
	}
	for index, fault := range s.Faults {
		if err := plan.addStep(r, fault); err != nil {
			return nil, fmt.Errorf("faults[%d]: %w", index, err)
		}
	}
	if s.Random != nil {
		if err := plan.drawSteps(r); err != nil {
			return nil, fmt.Errorf("random: %w", err)
		}
	}
	slices.SortStableFunc(plan.Steps, func(left, right *Step) int { return cmp.Compare(left.At.Duration, right.At.Duration) })
	return plan, errors.Join(plan.checkRestores(), plan.checkStoreFaults(), plan.resolveWindows(r))
}

func (p *Plan) resolveNetwork() (*resolver, error) {
	network := &p.Network
	spec := devnet.Spec{
		ValidatorCount: network.ValidatorCount, AccountCount: network.AccountCount,
		MemberCount: cmp.Or(network.MemberCount, max(defaultMemberCount, network.ValidatorCount, len(network.Stakes))),
		Slot:        network.Slot.Duration, Unbonding: network.Unbonding.Duration, DigestStore: network.DigestStore,
	}
	if network.Retention.Duration < 0 || network.EarlierTransferCount < 0 {
		return nil, fmt.Errorf("network: retention is %v and earlier_transfers %d, expected neither below 0",
			network.Retention, network.EarlierTransferCount)
	} else if network.EarlierIDCount > 0 && network.EarlierTransferCount == 0 {
		return nil, fmt.Errorf("network: earlier_ids is %d, which needs earlier_transfers above 0", network.EarlierIDCount)
	} else if network.EarlierTransferCount > 0 && network.GroupBlocks > 0 {
		return nil, errors.New("network: group_blocks cannot change the groups of a chain with earlier_transfers")
	}
	for _, weight := range network.Stakes {
		spec.Stakes = append(spec.Stakes, strconv.FormatUint(weight, 10))
	}
	var err error
	if p.Spec, err = spec.Complete(); err != nil {
		return nil, fmt.Errorf("network: %w", err)
	}
	deposits, err := devnet.ComputeDeposits(p.Spec.Stakes)
	if err != nil {
		return nil, err
	}
	r := newResolver(p.Groups, deposits, p.Seed)
	if _, isRedefined := p.Groups[archiveGroup]; isRedefined {
		return nil, fmt.Errorf("group %q is predefined", archiveGroup)
	}
	// Each validator of a devnet has a member of its own, so the default list has the largest.
	archiveCount := cmp.Or(network.ArchiveNodeCount, min(len(deposits), types.DefaultArchiveNodeCount))
	archiveSelector := &Selector{Count: archiveCount, Order: "largest"}
	if len(network.ArchiveNodeIndexes) > 0 {
		archiveSelector = &Selector{Indexes: network.ArchiveNodeIndexes}
	}
	if r.resolved[archiveGroup], err = r.selectValidators(archiveSelector, r.resolved[allGroup]); err != nil {
		return nil, fmt.Errorf("network: archive_nodes: %w", err)
	} else if network.ArchiveNodeCount != 0 || len(network.ArchiveNodeIndexes) > 0 {
		for _, index := range slices.Sorted(slices.Values(r.resolved[archiveGroup])) {
			p.Spec.ArchiveNodes = append(p.Spec.ArchiveNodes, types.NodeID(index))
		}
	}
	if p.Links != nil {
		if err := p.Links.defineSites(r); err != nil {
			return nil, fmt.Errorf("links: %w", err)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(p.Groups)) {
		if _, err := r.resolveGroup(name); err != nil {
			return nil, err
		}
	}
	if network.Pairs == "" {
		return r, nil
	}
	validators, err := r.resolveGroup(network.Pairs)
	for _, index := range validators {
		r.pairs = append(r.pairs, types.NodeID(index))
	}
	p.Spec.Pairs = r.pairs
	return r, err
}

func (p *Plan) addStep(r *resolver, fault Fault) (err error) {
	if err := fault.Validate(); err != nil {
		return err
	}
	remaining := p.Duration.Duration - fault.At.Duration
	if fault.At.Duration < 0 || remaining <= 0 || fault.For.Duration > remaining {
		return fmt.Errorf("at %v and for %v do not fit in duration %v", fault.At, fault.For, p.Duration)
	}
	if fault.For.Duration == 0 && fault.Action.IsLasting() {
		fault.For.Duration = remaining
	}
	step := &Step{Fault: fault}
	if step.TargetNodes, err = r.resolveNodes(fault.Target); err == nil && fault.Pick != nil {
		step.TargetNodes, err = r.pickNodes(fault.Pick, step.TargetNodes)
	}
	if err == nil && (fault.Action.ImpairsLinks() || fault.Action.SendsRequests()) && fault.Action != record.ActionConfirm {
		err = step.resolvePeers(r)
	}
	p.Steps = append(p.Steps, step)
	return err
}

func (s *Step) resolvePeers(r *resolver) (err error) {
	if s.PeerNodes, err = r.resolveNodes(s.Peers); err != nil {
		return err
	}
	if len(s.Peers) == 0 || s.Action.ImpairsLinks() {
		s.PeerNodes = subtractIndexes(s.PeerNodes, s.TargetNodes)
	}
	if len(s.PeerNodes) == 0 {
		return errors.New("peers has no node outside target")
	}
	return nil
}

func (p *Plan) drawSteps(r *resolver) error {
	from, until, gap := p.Random.From.Duration, cmp.Or(p.Random.Until, p.Duration).Duration, p.Random.MeanGap.Duration
	if len(p.Random.Faults) == 0 || from < 0 || until <= from || until > p.Duration.Duration || gap <= (until-from)/maxRandomFaults || gap > maxDuration {
		return fmt.Errorf("expected at least one fault, from < until <= duration, and a mean_gap that gives fewer than %d faults", maxRandomFaults)
	}
	for index, fault := range p.Random.Faults {
		if err := fault.Validate(); err != nil {
			return fmt.Errorf("faults[%d]: %w", index, err)
		} else if fault.At.Duration != 0 || (fault.For.Duration == 0 && fault.Action.IsLasting()) {
			return fmt.Errorf("faults[%d]: a random fault has no key at, and a lasting one needs the key for", index)
		}
	}
	vary := func(mean time.Duration) time.Duration {
		return time.Duration(float64(min(mean, maxDuration)) * (0.5 + r.random.Float64()))
	}
	// Drawing without replacement makes every listed fault occur, also in a short run.
	var order []int
	for at := from; at < until; at += max(1, vary(gap)) {
		if len(order) == 0 {
			order = r.random.Perm(len(p.Random.Faults))
		}
		fault := p.Random.Faults[order[0]]
		fault.At.Duration, fault.For.Duration = at, min(vary(fault.For.Duration), until-at)
		if err := p.addStep(r, fault); err != nil {
			return fmt.Errorf("faults[%d]: %w", order[0], err)
		}
		order = order[1:]
	}
	return nil
}

func (p *Plan) checkRestores() error {
	hasSnapshot := map[int]bool{}
	for _, step := range p.Steps {
		for _, node := range step.TargetNodes {
			if step.Action == record.ActionRestore && !hasSnapshot[node] {
				return fmt.Errorf("restore at %v: node %d has no earlier snapshot", step.At, node)
			}
			hasSnapshot[node] = hasSnapshot[node] || step.Action == record.ActionSnapshot
		}
	}
	return nil
}

func (p *Plan) resolveWindows(r *resolver) error {
	for index, window := range cmp.Or(p.Limits, new(Limits)).Windows {
		from, until := window.From.Duration, cmp.Or(window.Until, p.Duration).Duration
		if from < 0 || until <= from || until > p.Duration.Duration {
			return fmt.Errorf("limits: windows[%d]: from %v and until %v do not fit in duration %v",
				index, from, until, p.Duration)
		}
		nodes, err := r.resolveNodes(window.Clients)
		if err != nil {
			return fmt.Errorf("limits: windows[%d]: clients: %w", index, err)
		}
		p.WindowNodes = append(p.WindowNodes, nodes)
	}
	return nil
}

// checkStoreFaults refuses a fault of a persistent digest store in a network that has none.
func (p *Plan) checkStoreFaults() error {
	failsStore := slices.ContainsFunc(p.Steps, func(step *Step) bool { return step.Action == record.ActionFailStore })
	if failsStore && !p.HasPersistentStores() {
		return fmt.Errorf("action %s needs a persistent network.digest_store", record.ActionFailStore)
	}
	return nil
}

// HasPersistentStores reports whether the nodes' digest stores survive a reboot.
func (p *Plan) HasPersistentStores() bool {
	return p.Spec.DigestStore != "" && p.Spec.DigestStore != string(apitypes.DigestStoreTmpfs)
}
