package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// selectVersion4 keeps a cluster under Rules.ChecksForgottenIDs.
func selectVersion4(config Config) Config {
	config.GenesisVersion, config.MaxVersion = 4, 4
	return config
}

// emptyIDs makes a host pass every ID, as a disseminator, a leader and a voter.
type emptyIDs struct{}

func (emptyIDs) HasIDsBelow(uint64) bool { return true }

func (emptyIDs) FindUsedHeights(ids []types.IDDigest) ([]uint64, error) {
	return slices.Repeat([]uint64{math.MaxUint64}, len(ids)), nil
}

func (e emptyIDs) FindKeptIDs(_ string, ids []types.IDDigest) ([]uint64, uint64, error) {
	heights, err := e.FindUsedHeights(ids)
	return heights, math.MaxUint64, err
}

// missingIDs is a history index that has no IDs yet.
type missingIDs struct{}

func (missingIDs) HasIDsBelow(height uint64) bool { return height <= 1 }

func (missingIDs) FindUsedHeights(ids []types.IDDigest) ([]uint64, error) {
	return slices.Repeat([]uint64{1}, len(ids)), nil
}

func (missingIDs) FindKeptIDs(_ string, ids []types.IDDigest) ([]uint64, uint64, error) {
	return slices.Repeat([]uint64{math.MaxUint64}, len(ids)), 0, nil
}

// replaceIDs gives hosts another history index until undo is called.
func replaceIDs(ids loop.IDIndex, hosts ...*Host) (undo func()) {
	for _, h := range hosts {
		h.Replica().Context.IDs = ids
	}
	return func() {
		for _, h := range hosts {
			h.Replica().Context.IDs = h.process.index
		}
	}
}

func (s *Script) signInvoice(id string) *request {
	return parseRequest(s.SignTransfer(1, 2, id, 1, s.Registry().Slot))
}

// forgetInvoice settles the ID "old", and runs until execution has forgotten it, less earlySlots.
func (s *Script) forgetInvoice(earlySlots uint64) {
	s.t.Helper()
	settled := s.signInvoice("old")
	s.WaitWithin(4*Slot, "outcome", func() bool { return s.Hosts[1].submitRequest(settled) })
	s.WaitForBlocks(s.Genesis.CountSlots(s.Registry().Rules().IDRetention)+2-earlySlots, s.listHosts((*Host).IsRunning)...)
}

// The cluster reports a second outcome of an ID. The repeats begin before execution forgets it, and go on after.
func TestIDThatBypassesIngressIsNotPaidTwiceAndDelaysNothing(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]Config{"version 4": selectVersion4(Config{}), "keepers": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkIDThatBypassesIngress(t, NewScript(t, config))
		})
	}
}

func checkIDThatBypassesIngress(t *testing.T, s *Script) {
	s.forgetInvoice(10)
	const blockCount = 30
	firstView, firstHeight := s.Hosts[1].View(), s.Hosts[1].Height()
	var added []*request
	for index := range blockCount {
		s.Hosts[0].addTransaction(s.signInvoice("old"))
		added = append(added, s.signInvoice(fmt.Sprint("new-", index)))
		s.Hosts[1].submitRequest(added[index])
		s.WaitForBlocks(1, s.Hosts...)
	}
	if viewCount, heightCount := uint64(s.Hosts[1].View()-firstView), s.Hosts[1].Height()-firstHeight; viewCount != heightCount {
		t.Errorf("%d blocks took %d views", heightCount, viewCount)
	}
	s.WaitForBlocks(2, s.Hosts...)
	for index, request := range added {
		if s.history.outcomeHeights[request.id] == 0 {
			t.Errorf("transfer %d has no outcome", index)
		}
	}
}

func TestDishonestDisseminatorAndLeaderPayNoIDTwice(t *testing.T) {
	t.Parallel()
	s := NewScript(t, selectVersion4(Config{Stakes: []uint64{30, 24, 23, 23}, Byzantine: types.NewBitmap(0)}))
	s.forgetInvoice(0)
	dishonest, witness := s.Hosts[0], s.Hosts[1]
	replaceIDs(emptyIDs{}, dishonest)
	firstHeight, failedLeaders := witness.Height(), map[types.View]*Host{}
	s.runOnEachView(witness, func(view types.View) { failedLeaders[view] = s.FindLeader(view) })
	for range 60 {
		dishonest.addTransaction(s.signInvoice("old"))
		s.RunFor(Slot)
	}
	for height := firstHeight; height <= witness.Height(); height++ {
		delete(failedLeaders, testnet.Must(witness.Replica().Store.ReadHeader(height)).View)
	}
	delete(failedLeaders, witness.View())
	for view, leader := range failedLeaders {
		if leader != dishonest {
			t.Errorf("view %d of the correct leader %v finalized no block", view, leader)
		}
	}
	if len(failedLeaders) == 0 {
		t.Error("no view failed, expected refused blocks of the dishonest leader")
	}
}

func TestValidatorsWithoutTheOldIDsApproveNoPayment(t *testing.T) {
	t.Parallel()
	s := NewScript(t, selectVersion4(Config{Byzantine: types.NewBitmap(0), Exempt: []Property{PropertyLiveness}}))
	s.forgetInvoice(0)
	replaceIDs(emptyIDs{}, s.Hosts[0])
	undo := replaceIDs(missingIDs{}, s.Hosts[1:3]...)
	added, height := s.signInvoice("new"), s.Height()
	s.Hosts[3].submitRequest(added)
	for range 30 {
		s.Hosts[0].addTransaction(s.signInvoice("old"))
		s.RunFor(Slot)
	}
	if s.history.usedIDs[added.id] || s.Height() == height {
		t.Errorf("the new ID is used: %v, and the height has risen by %d, expected only empty blocks", s.history.usedIDs[added.id], s.Height()-height)
	}
	undo()
	s.WaitWithin(12*Slot, "outcome of the new ID", func() bool { return s.history.usedIDs[added.id] })
}

func TestValidatorWithoutTheOldIDsIsNotActivated(t *testing.T) {
	t.Parallel()
	s := NewScript(t, selectVersion4(Config{}))
	s.forgetInvoice(0)
	added := s.AddHost(s.registerValidator(0, s.Genesis.MinDeposit))
	added.Start()
	s.WaitWithin(Slot, "start", func() bool { return added.Replica() != nil })
	undo := replaceIDs(missingIDs{}, added)
	if s.RunFor(20 * Slot); s.Registry().Set.Find(added.Node) != nil {
		t.Fatal("the validator is active without the old IDs")
	}
	undo()
	s.WaitWithin(8*Slot, "activation", func() bool { return s.Registry().Set.Find(added.Node) != nil })
}

func TestVersion4WaitsForTheOldIDs(t *testing.T) {
	t.Parallel()
	s := NewScriptAtGenesis(t, Config{GenesisVersion: 3, Stakes: EqualStakes(5)})
	late := s.Hosts[4]
	resume := s.DropLeaderMessages()
	s.WaitForRole(peers.RoleActive, s.Hosts...)
	late.Kill()
	resume()
	s.WaitForBlocks(1, s.Hosts[:4]...)
	s.forgetInvoice(0)
	late.Start()
	s.WaitWithin(Slot, "start", func() bool { return late.Replica() != nil })
	undo := replaceIDs(missingIDs{}, late)
	s.WaitForRole(peers.RoleActive, late)
	if s.RunFor(20 * Slot); s.Registry().Version != 3 {
		t.Fatalf("version is %d, although a fifth of the stake lacks the old IDs", s.Registry().Version)
	}
	undo()
	s.WaitWithin(8*Slot, "version 4", func() bool { return s.Registry().Version >= 4 })
}

func TestConnectedQuorumWithoutTheOldIDsSettlesAPayment(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{})
	s.forgetInvoice(0)
	replaceIDs(missingIDs{}, s.Hosts[0], s.Hosts[2], s.Hosts[3])
	added := s.signInvoice("new")
	s.Hosts[3].submitRequest(added)
	s.WaitWithin(normalWait, "outcome of the new ID", func() bool { return s.history.usedIDs[added.id] })
}

// The IDs of pruned blocks have no proof, so a node takes them only from a third of the stake.
func TestPrunedIDsAreCopiedFromAQuarterOfTheStake(t *testing.T) {
	knownissue.ExpectFailure(t, "In version 4, payments wait for validators to copy old IDs.", "no copy of all IDs within", func(t *testing.T) {
		s := NewScript(t, selectVersion4(Config{SelectStorage: func(int) Storage { return Storage{Retention: 4 * Slot, PrunesUnattested: true} }}))
		s.SubmitTransfer()
		s.RunFor(80 * Slot)
		for _, h := range s.Hosts[1:] {
			h.Restore(Backup{})
			h.Start()
		}
		s.WaitWithin(finalityDeadline, "confirmation", s.Hosts[1].ConfirmRolledBackDisk)
		s.WaitForBlocks(2, s.Hosts...)
		s.WaitWithin(40*Slot, "copy of all IDs", func() bool { return s.Hosts[1].process.index.Coverage().MissingIDHeight == 0 })
	})
}
