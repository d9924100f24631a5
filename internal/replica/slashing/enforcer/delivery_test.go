package enforcer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// submitAs returns the verdicts for votes that client shows to a node.
func (c *cluster) submitAs(client string, id int, votes []types.Aggregate) (verdicts []Verdict) {
	c.t.Helper()
	c.nodes[id].Submit(client, votes, nil, func(received []Verdict) { verdicts = received })
	if !c.network.RunUntil(8*c.Genesis.SlotDuration(), func() bool { return verdicts != nil }) {
		c.t.Fatal("Submit did not finish within 8 slots")
	}
	return verdicts
}

func (c *cluster) eraseDisk(id types.NodeID) {
	c.nodes[id].process.Stop()
	c.nodes[id] = c.startNode(id, vfs.NewCrashableMem())
}

// detachLastNode stops giving the last node views and blocks, while it stays connected.
func (c *cluster) detachLastNode() *testNode {
	detached := c.nodes[len(c.nodes)-1]
	c.nodes = c.nodes[:len(c.nodes)-1]
	c.runViews(4)
	c.nodes[0].process.Height = c.Tip.Header.Height
	return detached
}

func TestHalvesOfAQuorumMeet(t *testing.T) {
	for _, path := range []string{"client", "consensus message"} {
		t.Run(path, func(t *testing.T) {
			c, signers := newCluster(t, 16), listRange(5, 16)
			c.runViews(1)
			for _, id := range []int{0, 14} {
				// These links surround no certificate.
				half := c.SignVotes(types.Link{Source: types.Checkpoint{Round: 5000 + uint64(id)}, Target: types.Checkpoint{Round: 6000}}, signers...)
				if path == "client" {
					c.nodes[id].Submit("test", []types.Aggregate{half}, nil, func([]Verdict) {})
				} else {
					c.nodes[id].ObserveUnverified(wire.Peer{Node: 15}, half)
				}
			}
			c.runViews(4)
			c.requirePenalties(signers...)
		})
	}
}

func TestAnswerSurvivesAnImmediateRestore(t *testing.T) {
	t.Run("convicted", func(t *testing.T) {
		c := newCluster(t, 16)
		c.runViews(1)
		c.requireStatus(StatusConvicted, 0, nil, c.SignDoubleVote(1000, 15))
		c.eraseDisk(0)
		c.runViews(3)
		c.requirePenalties(15)
	})
	t.Run("stored", func(t *testing.T) {
		c := newCluster(t, 16)
		c.runViews(1)
		c.requireStatus(StatusStored, 0, c.signVote(5000, 6000, 15))
		c.eraseDisk(0)
		c.submitAs("test", 14, c.signVote(5001, 6000, 15))
		c.runViews(4)
		c.requirePenalties(15)
	})
}

func TestStoredVoteSurvivesTheRestoreOfEachHolder(t *testing.T) {
	c := newCluster(t, 16)
	c.runViews(1)
	c.requireStatus(StatusStored, 0, c.signVote(5000, 6000, 15))
	for id := range types.NodeID(14) {
		c.eraseDisk(id)
	}
	c.submitAs("test", 14, c.signVote(5001, 6000, 15))
	c.runViews(4)
	c.requirePenalties(15)
}

func TestIsolatedNodePromisesNothingAndStillDelivers(t *testing.T) {
	c := newCluster(t, 16)
	c.runViews(1)
	c.network.Filter = func(message *looptest.Message) bool { return message.From.Node != 0 }
	offense := c.SignDoubleVote(1000, 15)
	// The repeat is answered without a signature check, and needs a copy too.
	for range 2 {
		if verdict := c.submitAs("test", 0, []types.Aggregate{offense.First, offense.Second})[1]; verdict.Status != StatusUnreplicated {
			t.Fatalf("verdict is %+v, expected status %q", verdict, StatusUnreplicated)
		}
	}
	c.network.Filter = nil
	c.runViews(3)
	c.requirePenalties(15)
}

func TestSoleValidatorNeedsNoCopy(t *testing.T) {
	c := newCluster(t, 1)
	c.requireStatus(StatusStored, 0, c.signVote(5000, 6000, 0))
}

// The detached node has answered while it had no connection, so no peer has a copy.
func TestDetachedNodeDeliversItsVotes(t *testing.T) {
	for _, isHalted := range []bool{false, true} {
		t.Run(fmt.Sprint("halted ", isHalted), func(t *testing.T) {
			c := newCluster(t, 16)
			detached := c.detachLastNode()
			if isHalted {
				c.nodes[0].process.Height = 0
				detached.Halt()
			}
			c.network.Filter = func(message *looptest.Message) bool { return message.From != detached.process.Peer }
			detached.Submit("test", c.signVote(5000, 6000, 3), nil, func([]Verdict) {})
			c.runViews(3)
			c.network.Filter = nil
			c.requireStatus(StatusStored, 0, c.signVote(5001, 6000, 3))
			c.runViews(4)
			c.requirePenalties(3)
		})
	}
}

func TestDetachedNodeFindsAHalfThatABlockRecordsLater(t *testing.T) {
	c := newCluster(t, 16)
	detached := c.detachLastNode()
	// As in a flood, no peer takes the detached node's vote.
	c.network.Filter = func(message *looptest.Message) bool {
		return message.From != detached.process.Peer || filterStrayVotes(message)
	}
	detached.Submit("test", c.signVote(5000, 6000, 3), nil, func([]Verdict) {})
	c.runViews(3)
	c.requireStatus(StatusStored, 0, c.signVote(5001, 6000, 3))
	c.runViews(5)
	c.requirePenalties(3)
}

func TestVotesBeyondTheQuotasConvict(t *testing.T) {
	for name, secondNode := range map[string]int{"at one node": 0, "at two nodes": 14} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 16)
			c.floodNode(0, 15, "test")
			c.floodNode(14, 15, "test")
			c.runForSlots(2)
			c.requireStatus(StatusQuotaExceeded, 0, c.signVote(5000, 6000, 15))
			c.submitAs("test", secondNode, c.signVote(5001, 6000, 15))
			c.runViews(4)
			c.requirePenalties(15)
		})
	}
}

func TestRestartKeepsTheCheckOfVotesBeyondTheQuotas(t *testing.T) {
	c := newCluster(t, 16)
	for index, id := range []int{0, 14} {
		c.floodNode(id, 15, "test")
		c.runForSlots(2)
		c.requireStatus(StatusQuotaExceeded, id, c.signVote(5000+uint64(index), 6000, 15))
		c.simulatePowerLoss(types.NodeID(id))
	}
	c.runViews(12)
	c.requirePenalties(15)
}

func TestCheckLogKeepsOnlyRunningChecks(t *testing.T) {
	c := newCluster(t, 4)
	c.floodNode(0, 2, "test")
	c.floodNode(0, 3, "test")
	c.runForSlots(2)
	for index, key := range []types.NodeID{2, 3, 2} {
		c.requireStatus(StatusQuotaExceeded, 0, c.signVote(5000+uint64(index), 6000+uint64(index), key))
	}
	for _, step := range []struct {
		offender            types.NodeID
		expectedRecordCount int
	}{{2, 1}, {3, 0}} {
		c.nodes[0].ObserveEvidence([]types.Evidence{c.SignDoubleVote(1000, step.offender)})
		c.runViews(4)
		if c.simulatePowerLoss(0); c.nodes[0].checkLog.recordCount != step.expectedRecordCount {
			t.Fatalf("recordCount is %d after the penalty of key %d, expected %d", c.nodes[0].checkLog.recordCount, step.offender, step.expectedRecordCount)
		}
	}
}

func TestManyVotesOfOnePeerAreAllChecked(t *testing.T) {
	c := newCluster(t, 4)
	offense := c.SignDoubleVote(1000, 3)
	for _, votes := range append(slices.Repeat(c.signVote(5000, 6000, 3), maxDeferredVotesPerPeer), offense.First, offense.Second) {
		c.nodes[0].ObserveUnverified(wire.Peer{Node: 3}, votes)
	}
	c.runViews(3)
	c.requirePenalties(3)
}

func TestVotesOfAKeyAreCheckedOnceItIsRegistered(t *testing.T) {
	const added = 4
	c := newCluster(t, added)
	registration := c.SignOperation(3, 1, c.NewRegistration("join", 5_00))
	offense := c.SignDoubleVote(1000, added)
	c.nodes[0].ObserveUnverified(wire.Peer{Node: 3}, offense.First)
	c.nodes[0].ObserveUnverified(wire.Peer{Node: 3}, offense.Second)
	c.runForSlots(1)
	c.publishBlock(c.AppendBlock(registration))
	c.runViews(3)
	c.requirePenalties(added)
}

func TestEvidenceOfAForkLeadsToAPenalty(t *testing.T) {
	c := newCluster(t, 4)
	c.nodes[0].ObserveEvidence([]types.Evidence{c.SignDoubleVote(1000, 3)})
	c.runViews(2)
	c.requirePenalties(3)
}

func TestHalvesMeetWithoutAConnectionBetweenTheirHolders(t *testing.T) {
	const offender = 15
	for _, hasForgedClaims := range []bool{false, true} {
		t.Run(fmt.Sprint("forged claims ", hasForgedClaims), func(t *testing.T) {
			c := newCluster(t, 16)
			// As behind a flood, no block records the halves.
			c.network.Filter = func(message *looptest.Message) bool {
				from, to := message.From.Node, message.To.Node
				return filterStrayVotes(message) && (min(from, to) != 0 || max(from, to) != 14)
			}
			if hasForgedClaims {
				forged := c.signVote(5000, 6000, offender)
				forged[0].Signature = c.signVote(1, 2, offender)[0].Signature
				for _, node := range c.nodes[:offender] {
					node.serveVoteCheck(c.nodes[offender].process.Peer, new(voteCheckRequest(forged)), func(codec.Value) {})
				}
			}
			c.submitAs("test", 0, c.signVote(5000, 6000, offender))
			c.submitAs("test", 14, c.signVote(5001, 6000, offender))
			c.runViews(6)
			c.requirePenalties(offender)
			if c.nodes[1].isBlocked(sender{node: 0}) || c.nodes[1].isBlocked(sender{node: 14}) {
				t.Error("a holder of a valid vote is blocked")
			}
		})
	}
}

func TestForgedClaimsConvictNobody(t *testing.T) {
	c := newCluster(t, 4)
	valid, forged := c.signVote(5000, 6000, 1), c.signVote(5001, 6000, 1)
	forged[0].Signature = valid[0].Signature
	for holder, votes := range []voteCheckRequest{2: forged, 3: valid} {
		c.nodes[0].serveVoteCheck(wire.Peer{Node: types.NodeID(holder)}, &votes, func(codec.Value) {})
	}
	c.runViews(4)
	c.requirePenalties()
	if !c.nodes[0].isBlocked(sender{node: 2}) || c.nodes[0].isBlocked(sender{node: 3}) {
		t.Error("expected only the holder of the forged claim to be blocked")
	}
}

func TestShownVoteForALinkWithAPermitIsRecorded(t *testing.T) {
	for _, isPermitFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("permit first ", isPermitFirst), func(t *testing.T) {
			c := newCluster(t, 16)
			late := c.signVote(5000, 6000, 15)
			observeCertificate := func() {
				for _, node := range c.nodes {
					node.ObserveVerified(c.SignVotes(late[0].Link, listRange(0, 12)...))
				}
			}
			if isPermitFirst {
				observeCertificate()
			}
			c.network.Filter = filterStrayVotes
			c.requireStatus(StatusStored, 0, late)
			observeCertificate()
			c.runForSlots(1)
			c.simulatePowerLoss(0)
			c.network.Filter = nil
			c.runViews(3)
			c.nodes[0].process.Stop()
			c.requireStatus(StatusConvicted, 14, c.signVote(5001, 6000, 15))
		})
	}
}

func TestVoteInAConsensusMessageMeetsAnEarlierVoteCheck(t *testing.T) {
	c := newCluster(t, 4)
	late := c.signVote(5000, 6000, 3)[0]
	c.nodes[0].ObserveVerified(c.SignVotes(late.Link, 0, 1, 2))
	c.nodes[0].serveVoteCheck(wire.Peer{Node: 1}, new(voteCheckRequest(c.signVote(5001, 6000, 3))), func(codec.Value) {})
	c.runViews(1)
	c.nodes[0].ObserveUnverified(wire.Peer{Node: 3}, late)
	c.runViews(3)
	c.requirePenalties(3)
}

func TestOnlyAQuorumIsPresumedToBeACertificate(t *testing.T) {
	c := newCluster(t, 16)
	c.runForSlots(2 * catchUpSlots)
	for signerCount, expected := range map[int]bool{10: false, 11: true} {
		votes := c.SignVotes(types.Link{Target: types.Checkpoint{Round: 6000}}, listRange(0, types.NodeID(signerCount))...)
		if actual := c.nodes[0].isPresumedCertificate(&submission{votes: &votes, isObserved: true}); actual != expected {
			t.Errorf("isPresumedCertificate is %t for %d of 16 signers, expected %t", actual, signerCount, expected)
		}
	}
}

func TestConvictionSurvivesACommonPowerLossAndARestore(t *testing.T) {
	// The last count needs two messages.
	for _, offenderCount := range []types.NodeID{1, maxEvidencePerMessage + 1} {
		t.Run(fmt.Sprint(offenderCount), func(t *testing.T) {
			c, offenders := newCluster(t, 4+int(offenderCount)), listRange(4, 4+offenderCount)
			c.runViews(1)
			c.network.Latency, c.network.JobDuration = time.Millisecond, 20*time.Millisecond
			var records []types.Evidence
			for _, offender := range offenders {
				records = append(records, c.SignDoubleVote(1000, offender))
			}
			// Only the copy delivers the records.
			c.network.Filter = func(message *looptest.Message) bool {
				return message.Kind != wire.KindEvidence || len(message.Payload) > 200
			}
			c.requireStatus(StatusConvicted, 0, nil, records...)
			c.eraseDisk(0)
			var held types.Bitmap
			for id := range types.NodeID(4) {
				c.simulatePowerLoss(id)
				held = held.Union(c.nodes[id].Pending().Offenders)
			}
			if held.Count() != len(offenders) {
				t.Errorf("the disks have evidence against %d keys, expected %d", held.Count(), len(offenders))
			}
		})
	}
}
