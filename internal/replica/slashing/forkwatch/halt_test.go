package forkwatch

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func newForkedPair() *cluster {
	return newCluster(testnet.Config{}, forktest.Scenarios["double votes"], 2)
}

// haltFirstNode stops the second node afterwards, so that the first cannot learn of the fork again.
func (c *cluster) haltFirstNode() {
	exchangeFinality(c.nodes[0], c.nodes[1])
	c.runForSlots(3)
	c.nodes[1].process.Stop()
}

// failOperations makes the operations of the first node's watcher fail if they pass shouldFail.
func (c *cluster) failOperations(shouldFail func(errorfs.Op) bool) {
	node := c.nodes[0]
	for index := range node.locations {
		node.locations[index].fs = errorfs.Wrap(node.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			// Without tmpfs, as after a reboot, only the disk can keep the halt.
			if shouldFail(operation) || strings.HasPrefix(operation.Path, "/shm") {
				return errorfs.ErrInjected
			}
			return nil
		}))
	}
}

func TestHaltSurvivesTheLossOfFiles(t *testing.T) {
	for name, removed := range map[string][]string{
		"restored data directory":                   {"/fork", "/fork.halted", "/shm"},
		"report alone, as earlier releases left it": {"/fork/fork-proof", "/fork.halted", "/trust", "/shm"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newForkedPair()
			c.haltFirstNode()
			node := c.nodes[0]
			for _, path := range removed {
				testnet.Must(0, node.fs.RemoveAll(path))
			}
			if halt := testnet.Must(ReadHalt(node.fs, "/fork", locateCheckpoint(node.fs), c.Genesis, c.Scheme)); halt == nil || halt.DisputedHeight != c.Height {
				t.Errorf("ReadHalt returned %+v, expected disputed height %d", halt, c.Height)
			}
			node.process.Stop()
			if node = c.startNode(0, node.fs); !node.IsHalted() || node.Report() == nil {
				t.Errorf("halted is %v after a restart, expected a halt with a report", node.IsHalted())
			}
		})
	}
}

// restoreHome replaces the first node's home with a backup from before the fork, and restarts it.
func (c *cluster) restoreHome(isRebooted bool) *testNode {
	node := c.nodes[0]
	node.process.Stop()
	for _, path := range []string{"/fork", "/fork.halted", "/trust"} {
		testnet.Must(0, node.fs.RemoveAll(path))
	}
	if isRebooted {
		testnet.Must(0, node.fs.RemoveAll("/shm"))
	}
	return c.startNode(0, node.fs)
}

func TestHaltSurvivesARestoreOfTheWholeHome(t *testing.T) {
	c := newForkedPair()
	if c.haltFirstNode(); !c.restoreHome(false).IsHalted() {
		t.Error("the restore lost the halt")
	}
}

func TestReportSurvivesARestoreOfTheWholeHome(t *testing.T) {
	c := newForkedPair()
	c.haltFirstNode()
	if report := c.restoreHome(false).Report(); report == nil || report.Height != c.Height {
		t.Errorf("report is %v, expected one of height %d", report, c.Height)
	}
}

func TestHaltSurvivesFailedWrites(t *testing.T) {
	for name, shouldFail := range map[string]func(errorfs.Op) bool{
		"full disk": func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
		},
		"read-only trust directory": func(operation errorfs.Op) bool { return strings.HasPrefix(operation.Path, "/trust") },
		"failed data disk":          func(operation errorfs.Op) bool { return strings.HasPrefix(operation.Path, "/fork") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newForkedPair()
			c.failOperations(shouldFail)
			if c.haltFirstNode(); !c.simulatePowerLoss(0).IsHalted() {
				t.Error("a restart lost the halt")
			}
		})
	}
}

func TestHaltIsStoredOnceTheDiskWorksAgain(t *testing.T) {
	c, isFailing := newForkedPair(), true
	c.failOperations(func(errorfs.Op) bool { return isFailing })
	c.haltFirstNode()
	isFailing = false
	c.runForSlots(3)
	if node := c.simulatePowerLoss(0); !node.IsHalted() || node.Report() == nil {
		t.Errorf("halted is %v after a restart, expected a halt with a report", node.IsHalted())
	}
}

func TestInterruptedWriteOfAnOldForkCausesNoHalt(t *testing.T) {
	for allowedCount := range 40 {
		c := newClusterWithShortPeriod()
		c.Sides[0].WithdrawOffenders()
		c.Sides[0].AppendSteps(make([]forktest.Step, unbondingBlocks+1)...)
		operationCount := 0
		c.failOperations(func(errorfs.Op) bool {
			operationCount++
			return operationCount > allowedCount
		})
		c.haltFirstNode()
		if halt := testnet.Must(ReadHalt(c.nodes[0].fs, "/fork", checkpointfile.File{}, c.Genesis, c.Scheme)); halt != nil {
			t.Fatalf("a crash after %d file operations leaves a halt", allowedCount)
		}
	}
}

func TestHaltDoesNotApplyToAnotherGenesis(t *testing.T) {
	c := newForkedPair()
	c.haltFirstNode()
	successor := testnet.New(testnet.Config{Edit: func(genesis *types.Genesis) { genesis.UnbondingBlocks++ }})
	if halt := testnet.Must(ReadHalt(vfs.NewMem(), "/fork", locateCheckpoint(c.nodes[0].fs), successor.Genesis, c.Scheme)); halt != nil {
		t.Errorf("halt of the successor is %+v, expected nil", halt)
	}
}

func TestOneVolatileMarkerKeepsTheHalt(t *testing.T) {
	for _, lostMarker := range []string{"/shm/home-fork.halted", "/shm/key-fork.halted"} {
		c := newForkedPair()
		c.haltFirstNode()
		if testnet.Must(0, c.nodes[0].fs.Remove(lostMarker)); !c.restoreHome(false).IsHalted() {
			t.Errorf("the restore lost the halt without %s", lostMarker)
		}
	}
}
