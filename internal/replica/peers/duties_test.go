package peers_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/peers/peerstest"
	"marlowe.example/marrow/types"
)

func TestSuspensionDoublesUpToItsMaximumUntilASuccess(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1)
	table := nodes[0].Table
	expectSuspension := func(slotCount time.Duration) {
		t.Helper()
		// The second failure is that of a concurrent request.
		table.Duties.RecordFailure(1, peers.DutyDisseminate)
		table.Duties.RecordFailure(1, peers.DutyDisseminate)
		if network.RunFor(slotCount*slot - 1); !table.Duties.IsSuspended(1, peers.DutyDisseminate) {
			t.Fatalf("the suspension is shorter than %d slots", slotCount)
		}
		if network.RunFor(1); table.Duties.IsSuspended(1, peers.DutyDisseminate) {
			t.Fatalf("the suspension is longer than %d slots", slotCount)
		}
	}
	for _, slotCount := range []time.Duration{32, 64, 128, 256, 512, 1024, 2048, 2048} {
		expectSuspension(slotCount)
	}
	table.Duties.RecordSuccess(1, peers.DutyDisseminate)
	expectSuspension(32)
}

func TestFailureCountsOnlyInItsDuty(t *testing.T) {
	for failed := range peers.DutyCount {
		_, nodes := peerstest.ConnectNodes(0, 1)
		table := nodes[0].Table
		table.Duties.RecordFailure(1, failed)
		peerstest.ExpectHealth(t, table, "a failure", peers.Healthy)
		for duty := range peers.DutyCount {
			if health := table.Duties.GetDutyHealth(1, duty); (health == peers.Slow) != (duty == failed) {
				t.Errorf("after a failure in duty %d, the validator is %v in duty %d", failed, health, duty)
			}
		}
	}
}

func TestAtMostAThirdOfTheStakeIsSuspended(t *testing.T) {
	_, nodes := peerstest.ConnectNodes(0)
	table := nodes[0].Table
	table.Duties.RecordFailure(1, peers.DutyLead)
	table.Duties.RecordFailure(1, peers.DutyLead)
	table.Duties.RecordFailure(types.FirstObserverID, peers.DutyLead)
	if table.Duties.RecordFailure(2, peers.DutyDisseminate); table.Duties.CountFailures(1, peers.DutyLead) != 2 {
		t.Errorf("validator 1 has %d failures as a leader, expected 2", table.Duties.CountFailures(1, peers.DutyLead))
	}
	if table.Duties.RecordFailure(2, peers.DutyLead); table.Duties.IsSuspended(1, peers.DutyLead) || table.Duties.IsSuspended(2, peers.DutyLead) {
		t.Error("a leader is suspended after two of four have failed")
	}
}

func TestDisseminatorsStaySuspendedUntilAQuorumHasFailed(t *testing.T) {
	_, nodes := peerstest.ConnectNodes(0)
	table := nodes[0].Table
	table.Duties.RecordFailure(1, peers.DutyDisseminate)
	if table.Duties.RecordFailure(2, peers.DutyDisseminate); !table.Duties.IsSuspended(1, peers.DutyDisseminate) {
		t.Error("a suspension has ended after two of four disseminators have failed")
	}
	if table.Duties.RecordFailure(3, peers.DutyDisseminate); table.Duties.IsSuspended(1, peers.DutyDisseminate) {
		t.Error("a disseminator is suspended after three of four have failed")
	}
}
