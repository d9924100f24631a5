package forkwatch

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/operator/audit"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/resolver/resolvertest"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// testNode is a watcher on one side of a fork. It is its own Chain and Scheme.
type testNode struct {
	*Watcher
	bls.Scheme
	side                  *forktest.Side
	process               *looptest.Node
	fs                    *vfs.MemFS
	evidence              []types.Evidence
	haltCount, checkCount int
}

func (n *testNode) Finality() *types.Justification { return &n.side.Tip }

func (n *testNode) Registry() *ledger.Registry { return n.side.Ledger.Registry() }

func (n *testNode) Subscribe(func(*ledger.Finalized)) {}

func (n *testNode) Verify(checks ...bls.Check) bool {
	n.checkCount += len(checks)
	return n.Scheme.Verify(checks...)
}

type cluster struct {
	*forktest.Fork
	network *looptest.Network
	// nodes with an even index are on the first side.
	nodes []*testNode
	// haltStore, unless nil, is that of the first node from its next start on.
	haltStore      HaltStore
	isTmpFSMissing bool
}

func newCluster(config testnet.Config, scenario forktest.Scenario, nodeCount int) *cluster {
	c := &cluster{Fork: forktest.New(config, scenario)}
	c.network = looptest.NewNetwork(1, c.Genesis, c.Scheme)
	for id := range types.NodeID(nodeCount) {
		c.nodes = append(c.nodes, c.startNode(id, vfs.NewCrashableMem()))
	}
	return c
}

func (c *cluster) startNode(id types.NodeID, fs *vfs.MemFS) *testNode {
	n := &testNode{Scheme: c.Scheme, side: c.Sides[id%2], process: c.network.AddNode(id), fs: fs}
	n.process.Context.Scheme = n
	fetcher, _ := resolvertest.New(n.process)
	n.Watcher = testnet.Must(Open(n.process.Context, fs, "/fork", Dependencies{
		HaltStore: c.haltStore, IsTmpFSMissing: func() bool { return c.isTmpFSMissing },
		Chain: n, Peers: n.process, Resolver: fetcher, Store: n.side.Prover, OnHalt: func() { n.haltCount++ },
		TmpFS: fs, TmpPaths: []string{"/shm/home", "/shm/key"}, Checkpoint: locateCheckpoint(fs), OnEvidence: func(records []types.Evidence) { n.evidence = append(n.evidence, records...) },
	}))
	n.ctx.RunEvery(n.ctx.Slot, n.ContinueHalt)
	return n
}

func locateCheckpoint(fs vfs.FS) checkpointfile.File {
	return checkpointfile.File{FS: fs, Path: "/trust/checkpoint.json"}
}

func (c *cluster) simulatePowerLoss(id types.NodeID) *testNode {
	c.nodes[id].process.Stop()
	c.nodes[id] = c.startNode(id, c.nodes[id].fs.CrashClone(vfs.CrashCloneCfg{}))
	return c.nodes[id]
}

func (c *cluster) runForSlots(count time.Duration) {
	c.network.RunFor(count * c.Genesis.SlotDuration())
}

// exchangeFinality does what consensus and block sync do with a peer's status.
func exchangeFinality(receiver, sender *testNode) {
	receiver.ObserveFinality(sender.process.Peer, sender.Finality())
	if sender.Finality().Header.Height > receiver.Finality().Header.Height {
		receiver.Investigate(sender.process.Peer)
	}
}

func TestOneContactHaltsEveryNodeWithTheAuditsReport(t *testing.T) {
	for name, scenario := range forktest.Scenarios {
		for receiver := range 2 {
			t.Run(fmt.Sprint(name, "/side ", receiver), func(t *testing.T) {
				c := newCluster(testnet.Config{}, scenario, 20)
				auditor := audit.Auditor{FS: c.FS, Genesis: c.Genesis, Scheme: c.Scheme}
				expected := testnet.Must(auditor.CompareDirectories(c.Sides[0].Directory, c.Sides[1].Directory))
				exchangeFinality(c.nodes[receiver], c.nodes[1-receiver])
				c.runForSlots(4)
				for id, node := range c.nodes {
					if node.haltCount != 1 || node.Report() == nil || !reflect.DeepEqual(node.Report(), expected) {
						t.Fatalf("node %d halted %d times with report %+v, expected once with %+v", id, node.haltCount, node.Report(), expected)
					}
				}
				if restarted := c.simulatePowerLoss(0); !restarted.IsHalted() || !slices.Equal(restarted.Report().Offenders, forktest.Offenders) {
					t.Fatal("a restart lost the halt or the report")
				}
			})
		}
	}
}

func TestProofAloneGivesAReportAndTheEvidenceFollowsAfterARestart(t *testing.T) {
	c := newCluster(testnet.Config{}, forktest.Scenarios["double votes"], 2)
	c.nodes[0].process.Stop()
	exchangeFinality(c.nodes[1], c.nodes[0])
	c.runForSlots(1)
	if node := c.simulatePowerLoss(1); !node.IsHalted() || node.Report() == nil || node.Report().FindDisputedHeight() != 1 {
		t.Fatalf("halted is %v and the report is %v, expected a halt and a report that disputes all heights", node.IsHalted(), node.Report())
	}
	c.simulatePowerLoss(0)
	c.runForSlots(3)
	if report := c.nodes[1].Report(); report.FindDisputedHeight() != c.Height || len(report.Evidence) == 0 || !c.nodes[0].IsHalted() {
		t.Fatal("expected a report with evidence at the fork's height, and a halt of the peer that came back")
	}
}

func TestDamagedFileKeepsTheHalt(t *testing.T) {
	c := newCluster(testnet.Config{}, forktest.Scenarios["surround votes only"], 2)
	exchangeFinality(c.nodes[0], c.nodes[1])
	for _, name := range []string{ReportFileName, forkFileName} {
		c.runForSlots(3)
		testnet.Must(0, testnet.Must(c.nodes[0].fs.Create("/fork/"+name, vfs.WriteCategoryUnspecified)).Close())
		c.nodes[0].process.Stop()
		c.nodes[0] = c.startNode(0, c.nodes[0].fs)
		wasHalted := c.nodes[0].IsHalted()
		if c.runForSlots(3); !wasHalted || c.nodes[0].Report() == nil {
			t.Fatalf("an empty %s lost the halt or the report", name)
		}
	}
}

func TestLaggingPeerIsNoFork(t *testing.T) {
	c := newCluster(testnet.Config{}, forktest.Scenario{Common: make([]forktest.Step, 3), Second: make([]forktest.Step, 30)}, 2)
	exchangeFinality(c.nodes[0], c.nodes[1])
	exchangeFinality(c.nodes[1], c.nodes[0])
	c.runForSlots(3)
	for id, node := range c.nodes {
		if node.IsHalted() || node.checkCount > 0 {
			t.Fatalf("node %d: halted is %v after %d signature checks, expected false and 0", id, node.IsHalted(), node.checkCount)
		}
	}
}

func TestByzantinePeerCannotHaltANodeOrUseItsCPU(t *testing.T) {
	const slotCount = 100
	for name, forgeVotes := range map[string]func(*types.Aggregate){
		"no quorum":         func(*types.Aggregate) {},
		"forged signer set": func(votes *types.Aggregate) { votes.Signers.Add(3) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(testnet.Config{}, forktest.Scenarios["double votes at height 1"], 1)
			victim, byzantinePeer, forged := c.nodes[0], c.network.AddNode(1), new(voteindex.Branch)
			forged.Proof.Header = c.Sides[1].Tip.Header
			for index := range types.MaxCertificatesPerBlock {
				link := forged.Proof.NextLink(forged.Proof.Header.View + types.View(index))
				if index == types.MaxCertificatesPerBlock-1 {
					link = types.NewFinalizingLink(link.Source)
				}
				forged.Proof.Certificates = append(forged.Proof.Certificates, c.SignVotes(link, forktest.Offenders...))
				forgeVotes(&forged.Proof.Certificates[index])
			}
			loop.Serve(byzantinePeer.Context, wire.KindForkRequest, func(_ wire.Peer, query *request, respond func(codec.Value)) {
				answer := &response{tipHeight: 1 << 62, hashes: slices.Repeat([]types.Hash{{1}}, len(query.heights))}
				if query.branchHeight > 0 {
					answer.branch = forged
				}
				respond(&resolver.Envelope{Body: codec.Encode(answer)})
			})
			for range 10 * slotCount {
				victim.ObserveFinality(byzantinePeer.Peer, &forged.Proof.Justification)
				c.network.RunFor(c.Genesis.SlotDuration() / 10)
			}
			if victim.IsHalted() || victim.states[1].failureCount == 0 || victim.checkCount > slotCount/4 {
				t.Fatalf("halted is %v after %d signature checks in %d slots", victim.IsHalted(), victim.checkCount, slotCount)
			}
		})
	}
}

const unbondingBlocks = 4

// newClusterWithShortPeriod leaves the first side at genesis. The second has one block, which ends its era.
func newClusterWithShortPeriod() *cluster {
	config := testnet.Config{Edit: func(genesis *types.Genesis) { genesis.UnbondingBlocks = unbondingBlocks }}
	return newCluster(config, forktest.Scenario{Second: []forktest.Step{{EndsEra: true}}}, 2)
}

func TestForkOfAnUnbondedEraIsReportedWithoutAHalt(t *testing.T) {
	for blocksAfterEra, expectedHalt := range map[int]bool{unbondingBlocks: true, unbondingBlocks + 1: false} {
		c := newClusterWithShortPeriod()
		c.Sides[0].WithdrawOffenders()
		c.Sides[0].AppendSteps(make([]forktest.Step, blocksAfterEra)...)
		exchangeFinality(c.nodes[0], c.nodes[1])
		c.runForSlots(5)
		if node := c.simulatePowerLoss(0); node.IsHalted() != expectedHalt || node.Report() == nil {
			t.Errorf("%d blocks after the era, halted is %v and the report is %v", blocksAfterEra, node.IsHalted(), node.Report())
		}
	}
}

func FuzzPeerMessages(f *testing.F) {
	scenario := forktest.Scenarios["surround vote in an ancestor"]
	fork := forktest.New(testnet.Config{}, scenario)
	branch := testnet.Must(voteindex.ReadBranch(fork.Sides[1].Store, fork.Height))
	f.Add(codec.Encode(branch))
	f.Add(codec.Encode(&response{tipHeight: 3, hashes: []types.Hash{{1}}, branch: branch}))
	f.Add(codec.Encode(&storedFork{isHalted: true, conflict: branch}))
	f.Add(codec.Append(make([]byte, 8), &request{heights: []uint64{1, 1 << 63}, branchHeight: 2}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, _ = codec.Decode(payload, new(response)), codec.Decode(payload, new(storedFork))
		c := &cluster{Fork: fork, network: looptest.NewNetwork(1, fork.Genesis, fork.Scheme)}
		node := c.startNode(0, vfs.NewMem())
		for _, kind := range []wire.Kind{wire.KindForkNotice, wire.KindForkRequest} {
			_ = node.ctx.Dispatch(wire.Peer{Node: 1}, kind, payload)
		}
		c.runForSlots(1)
		if report := node.Report(); report != nil && !slices.Equal(report.Offenders, forktest.Offenders) {
			t.Fatalf("report names %v, expected %v", report.Offenders, forktest.Offenders)
		}
	})
}
