package fencing

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var entry = types.IncarnationID{1}

// network has validators with the given stakes, each with entry in the registry.
type network struct {
	*testnet.Network
	*Roster
	registry  *ledger.Registry
	instances map[types.NodeID]peers.Instance
}

func newNetwork(stakes ...uint64) *network {
	n := &network{instances: map[types.NodeID]peers.Instance{}}
	n.Network = testnet.New(testnet.Config{Stakes: stakes, Edit: func(genesis *types.Genesis) {
		for index := range genesis.Validators {
			genesis.Validators[index].Incarnation = entry
		}
	}})
	n.Roster, n.registry = NewRoster(n), testnet.Must(ledger.New(n.Genesis, n.Scheme)).Registry()
	return n
}

func (n *network) FindInstance(node types.NodeID) (peers.Instance, bool) {
	instance, isReachable := n.instances[node]
	return instance, isReachable
}

func (n *network) IsConnected(wire.Peer) bool { return true }

func (n *network) IsSuspended(wire.Peer) bool { return false }

// connect makes process the preferred instance of node.
func (n *network) connect(node types.NodeID, process Process) {
	process.Peer.Node = node
	n.instances[node] = process.Instance
	n.AddNotice(process.Peer, process.Notice)
}

func newProcess(role peers.Role, instance uint64, id types.IncarnationID) Process {
	return Process{
		Instance: peers.Instance{Peer: wire.Peer{Instance: instance}, Role: role, HasAnswered: true},
		Notice:   &Notice{Identity: signer.Identity{ID: id}},
	}
}

func newRegistered() Process { return newProcess(peers.RoleActive, 1, entry) }

func newCandidate(instance uint64) Process {
	return newProcess(peers.RoleRecovering, instance, types.IncarnationID{2, byte(instance)})
}

func markStandby(process Process) Process {
	process.Notice.IsMarkedStandby = true
	return process
}

func impair(process Process) Process {
	process.Notice.IsImpaired = true
	return process
}

// takeCensus has a registered validator, a candidate, a marked standby and an absent validator with the given stakes.
func takeCensus(stakes ...uint64) *Census {
	n := newNetwork(stakes...)
	for node, process := range []Process{newRegistered(), newCandidate(2), markStandby(newCandidate(3))} {
		n.connect(types.NodeID(node), process)
	}
	return n.TakeCensus(n.registry, Process{})
}

func TestLeaderChoosesTheFirstKindThatItCanComplete(t *testing.T) {
	for _, test := range []struct {
		stakes          []uint64
		failedViewCount int
		kind            types.PermitKind
		isPossible      bool
	}{
		{[]uint64{67, 31, 1, 1}, 0, types.PermitOrdinary, true},
		{[]uint64{67, 31, 1, 1}, 1, types.PermitMajority, true},
		{[]uint64{51, 1, 15, 33}, 0, types.PermitMajority, true},
		{[]uint64{50, 45, 1, 4}, 0, types.PermitMassRestart, true},
		{[]uint64{50, 44, 5, 1}, 0, types.PermitMajority, false},
		{[]uint64{51, 47, 1, 1}, 3, types.PermitMajority, true},
		{[]uint64{51, 47, 1, 1}, 4, types.PermitMassRestart, true},
		{[]uint64{60, 38, 1, 1}, 4, types.PermitMajority, true},
	} {
		census := takeCensus(test.stakes...)
		if kind, isPossible := census.ChooseKind(1, test.failedViewCount); kind != test.kind || isPossible != test.isPossible || len(census.List) != 2 {
			t.Errorf("%+v: the kind is %v, possible %t, with %d candidates", test, kind, isPossible, len(census.List))
		}
	}
}

func TestWaitNamesBothRemedies(t *testing.T) {
	var report Report
	takeCensus(40, 30, 20, 10).FillReport(&report, []types.NodeID{0, 1, 2, 3})
	expected := &Wait{
		Absent: []types.NodeID{3}, Candidates: []types.NodeID{1, 2}, HalfPairs: []types.NodeID{2},
		MissingRegisteredStake: 11, CanMassRestart: true, MissingMassRestartStake: 25,
	}
	if !reflect.DeepEqual(report.Wait, expected) {
		t.Errorf("the wait is %+v, expected %+v", report.Wait, expected)
	}
	report = Report{}
	if takeCensus(30, 20, 10, 40).FillReport(&report, nil); report.Wait != nil {
		t.Errorf("without a quorum, the wait is %+v, expected none", report.Wait)
	}
}

func TestLeaderIncludesOnlyAuthenticRegistrationsOfPreferredInstances(t *testing.T) {
	n := newNetwork(10, 10, 10, 10, 10)
	newRequester := func(validator types.NodeID) Process {
		process := newCandidate(2)
		process.Notice.Registration = n.SignTransaction(n.TransportKeys[validator], types.Transaction{
			Member: testnet.FormatMemberName(int(validator)), Expiry: n.Genesis.Time,
			Operation: types.NewIncarnationRegistration(validator, types.Incarnation{ID: process.Notice.ID}, 0),
		})
		return process
	}
	valid, forged, transfer := newRequester(0), newRequester(3), newCandidate(2)
	forged.Notice.Registration[len(forged.Notice.Registration)-2] ^= 1
	transfer.Notice.Registration = n.SignTransfer(4, 0, "transfer", 1, 1)
	for node, process := range []Process{valid, newRequester(1), newRequester(1), forged, transfer} {
		n.connect(types.NodeID(node), process)
	}
	n.connect(1, newRegistered())
	if batch := n.SelectRegistrations(n.GenesisHash, n.registry, Process{}, nil); !bytes.Equal(batch, valid.Notice.Registration) {
		t.Errorf("the batch has %d bytes, expected only the %d of validator 0", len(batch), len(valid.Notice.Registration))
	}
}

func TestPeersPreferTheRegisteredInstanceUnlessItIsImpaired(t *testing.T) {
	standby := newProcess(peers.RoleStandby, 2, types.IncarnationID{2})
	ordered := []Process{newRegistered(), newCandidate(2), markStandby(newCandidate(2)), impair(newRegistered()), standby}
	for index := range ordered[1:] {
		if ordered[index].GetRank(entry) >= ordered[index+1].GetRank(entry) {
			t.Errorf("process %d is not preferred to the next", index)
		}
	}
}

func TestWhenAnUnregisteredProcessYields(t *testing.T) {
	unprobed := newRegistered()
	unprobed.HasAnswered = false
	for name, test := range map[string]struct {
		self, other Process
		hasQuorum   bool
		expected    Decision
	}{
		"registered":             {newCandidate(5), newRegistered(), true, Decision{MustYield: true, MarksStandby: true}},
		"not_probed_yet":         {newCandidate(5), unprobed, true, Decision{MustYield: true}},
		"impaired":               {newCandidate(5), impair(newRegistered()), true, Decision{}},
		"impaired_but_no_better": {newCandidate(5), impair(newRegistered()), false, Decision{MustYield: true}},
		"lower_candidate":        {newCandidate(5), newCandidate(4), true, Decision{MustYield: true}},
		"higher_candidate":       {newCandidate(5), newCandidate(6), true, Decision{}},
		"unmarked_candidate":     {markStandby(newCandidate(5)), newCandidate(6), true, Decision{MustYield: true}},
		"self_registered":        {newRegistered(), newCandidate(0), true, Decision{}},
	} {
		if decision := Decide(test.self, []Process{test.other}, entry, test.hasQuorum); decision != test.expected {
			t.Errorf("%s: the decision is %+v, expected %+v", name, decision, test.expected)
		}
	}
}

func TestCatchUpWaitsForAQuorumAndForProvenBlocks(t *testing.T) {
	const slot, height = time.Second, 10
	set := newNetwork(10, 10, 10).registry.Set
	for name, test := range map[string]struct {
		in              CatchUpInput
		isQuorumReached bool
		maxHeight       uint64
		// expected is IsDone at the start, and after each further slot.
		expected []bool
	}{
		"level":                 {CatchUpInput{}, true, height, []bool{true}},
		"no_quorum":             {CatchUpInput{}, false, height, []bool{false, false, false}},
		"registered_no_quorum":  {CatchUpInput{IsRegistered: true}, false, height, []bool{false, false, false}},
		"registered_but_behind": {CatchUpInput{IsRegistered: true}, false, height + 1, []bool{false, false, false}},
		"unproven_claim":        {CatchUpInput{}, true, height + 1, []bool{false, true}},
		"proven_claim":          {CatchUpInput{ProvenHeight: height + 1}, true, height + 1, []bool{false, false, false}},
		"lost_block":            {CatchUpInput{IsRegistered: true, StoredHeight: height + 1}, true, height, []bool{false, false, false}},
	} {
		var catchUp CatchUp
		var results []bool
		in := test.in
		stake := map[bool]uint64{true: 20, false: 19}[test.isQuorumReached]
		in.Height, in.ReadClaims = height, func() Claims {
			return Claims{Stake: stake, EstimatedStake: stake, Set: set, MaxHeight: test.maxHeight}
		}
		for range test.expected {
			catchUp.Advance(in, &tuning.NewDefaults(slot).Fencing)
			results, in.Now = append(results, catchUp.IsDone), in.Now+slot
		}
		if !slices.Equal(results, test.expected) {
			t.Errorf("%s: IsDone is %v, expected %v", name, results, test.expected)
		}
	}
}

func TestCatchUpDiscardsAClaimOnlyAfterASlotWithoutAProof(t *testing.T) {
	const slot = time.Second
	type step struct{ era, height, provenHeight uint64 }
	set := newNetwork(10, 10, 10).registry.Set
	// The steps are half a slot apart, and only the last one ends the catch-up.
	for name, steps := range map[string][]step{
		"no_proof":     {{0, 10, 0}, {0, 10, 0}, {0, 10, 0}},
		"live_network": {{0, 10, 0}, {0, 10, 0}, {0, 10, 11}, {0, 11, 0}, {0, 12, 0}},
		"slow_import":  {{0, 10, 11}, {0, 10, 11}, {0, 10, 11}, {0, 11, 0}, {0, 11, 0}, {0, 11, 0}},
		"short_eras":   {{0, 10, 0}, {0, 10, 0}, {1, 11, 0}, {1, 11, 0}, {2, 12, 0}, {2, 12, 0}, {2, 12, 0}},
		"long_era":     {{0, 10, 0}, {0, 10, 0}, {0, 20, 0}, {0, 20, 0}, {0, 30, 0}, {0, 100, 0}},
	} {
		var catchUp CatchUp
		for index, next := range steps {
			catchUp.Advance(CatchUpInput{
				Now: time.Duration(index) * slot / 2, View: types.FirstView(next.era), Height: next.height, ProvenHeight: next.provenHeight,
				ReadClaims: func() Claims { return Claims{Stake: 20, EstimatedStake: 20, Set: set, MaxHeight: 100} },
			}, &tuning.NewDefaults(slot).Fencing)
			if expected := index == len(steps)-1; catchUp.IsDone != expected {
				t.Errorf("%s: IsDone is %t at index %d", name, catchUp.IsDone, index)
			}
		}
	}
}

func TestEstimateNeedsHalfOrAThirdAndALaterViewChange(t *testing.T) {
	set := newNetwork(100, 100, 100).registry.Set
	for _, test := range []struct {
		stake, estimatedStake uint64
		followsTimeouts       bool
		// expected is IsDone in the first view, and in the next.
		expected []bool
	}{
		{10, 151, false, []bool{true, true}},
		{10, 150, false, []bool{false, false}},
		{10, 101, true, []bool{false, true}},
		{10, 100, true, []bool{false, false}},
		{199, 199, true, []bool{false, false}},
	} {
		var catchUp CatchUp
		for index, expected := range test.expected {
			catchUp.Advance(CatchUpInput{
				View: types.View(5 + index), FollowsTimeouts: test.followsTimeouts,
				ReadClaims: func() Claims { return Claims{Stake: test.stake, EstimatedStake: test.estimatedStake, Set: set} },
			}, &tuning.NewDefaults(time.Second).Fencing)
			if catchUp.IsDone != expected {
				t.Errorf("%+v: IsDone is %t at index %d", test, catchUp.IsDone, index)
			}
		}
	}
}
