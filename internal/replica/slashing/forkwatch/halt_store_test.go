package forkwatch

import (
	"errors"
	"testing"

	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
)

type memoryHaltStore struct {
	record []byte
	err    error
}

func (s *memoryHaltStore) LoadHalt() ([]byte, error) { return s.record, s.err }

func (s *memoryHaltStore) StoreHalt(record []byte) error {
	if s.err == nil {
		s.record = record
	}
	return s.err
}

// newPairWithHaltStore gives the first node a store.
func newPairWithHaltStore() (*cluster, *memoryHaltStore) {
	c, store := newForkedPair(), new(memoryHaltStore)
	c.haltStore = store
	c.simulatePowerLoss(0)
	return c, store
}

func (c *cluster) requireHaltWithReport(t *testing.T, node *testNode) {
	t.Helper()
	if report := node.Report(); !node.IsHalted() || report == nil || report.Height != c.Height {
		t.Fatalf(
			"halted is %t and the report %v, expected a halt with a report of height %d",
			node.IsHalted(),
			report,
			c.Height,
		)
	}
}

func TestHaltSurvivesARestoreOfTheWholeMachine(t *testing.T) {
	c, store := newPairWithHaltStore()
	if c.runForSlots(2); c.nodes[0].IsHalted() || store.record != nil {
		t.Fatal("the node has halted without a fork")
	}
	c.haltFirstNode()
	c.requireHaltWithReport(t, c.restoreHome(true))
}

func TestHaltSurvivesARestoreOfAMachineWithoutAPersistentStore(t *testing.T) {
	const title = "A restored machine without a persistent digest store forgets a fork"
	knownissue.ExpectFailure(t, title, "the restore lost the halt", func(t *testing.T) {
		c := newForkedPair()
		if c.haltFirstNode(); !c.restoreHome(true).IsHalted() {
			t.Error("the restore lost the halt")
		}
	})
}

func TestHaltSurvivesARestoreOfASnapshotWhileTheStoreIsDown(t *testing.T) {
	const title = "A restored machine without a persistent digest store forgets a fork"
	knownissue.ExpectFailure(t, title, "the node runs", func(t *testing.T) {
		c, store := newPairWithHaltStore()
		c.haltFirstNode()
		if store.err = errors.New("the store is down"); !c.restoreHome(true).IsHalted() {
			t.Error("the node runs")
		}
	})
}

func TestHaltSurvivesARestoreWhileTmpfsIsUnusable(t *testing.T) {
	const title = "A restored machine without a persistent digest store forgets a fork"
	knownissue.ExpectFailure(t, title, "the node runs", func(t *testing.T) {
		c := newForkedPair()
		c.haltFirstNode()
		testnet.Must(0, c.nodes[0].fs.Rename("/shm", "/hidden"))
		if c.isTmpFSMissing = true; !c.restoreHome(false).IsHalted() {
			t.Error("the node runs")
		}
	})
}

func TestHaltStoreThatIsDownIsRetried(t *testing.T) {
	c, store := newPairWithHaltStore()
	errDown := errors.New("the store is down")
	store.err = errDown
	c.haltFirstNode()
	store.err = nil
	c.runForSlots(haltStoreRetrySlots + 2)

	store.err = errDown
	node := c.restoreHome(true)
	c.runForSlots(2 * haltStoreRetrySlots)
	store.err = nil
	c.runForSlots(haltStoreRetrySlots + 1)
	if c.requireHaltWithReport(t, node); node.haltCount != 1 {
		t.Errorf("haltCount is %d, expected 1", node.haltCount)
	}
}

func TestHaltOnATmpfsThatWasUnusableAtTheStartIsRead(t *testing.T) {
	for _, expectsHalt := range []bool{true, false} {
		c := newForkedPair()
		if expectsHalt {
			c.haltFirstNode()
		}
		c.nodes[1].process.Stop()
		fs := c.nodes[0].fs
		testnet.Must(0, errors.Join(fs.MkdirAll("/shm", 0o700), fs.Rename("/shm", "/hidden")))
		c.isTmpFSMissing = true
		node := c.restoreHome(false)
		c.runForSlots(2 * haltStoreRetrySlots)
		testnet.Must(0, fs.Rename("/hidden", "/shm"))
		c.isTmpFSMissing = false
		if c.runForSlots(haltStoreRetrySlots + 1); node.IsHalted() != expectsHalt || (node.haltCount == 1) != expectsHalt {
			t.Errorf("halted is %t and haltCount %d, expected a halt: %t", node.IsHalted(), node.haltCount, expectsHalt)
		}
	}
}

func TestUnreadableHaltRecordHalts(t *testing.T) {
	for _, record := range [][]byte{{}, {haltRecordVersion + 1, 0, 0, 0}} {
		c, store := newPairWithHaltStore()
		if store.record = record; !c.restoreHome(true).IsHalted() {
			t.Errorf("the node runs with the record %x", record)
		}
	}
}
