package peers

import (
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

func TestSuspensionDoublesUpToItsMaximumUntilASuccess(t *testing.T) {
	network, nodes := connectNodes(0, 1)
	table := nodes[0].table
	expectSuspension := func(slotCount time.Duration) {
		t.Helper()
		// The second failure is that of a concurrent request.
		table.RecordFailure(1, DutyDisseminate)
		table.RecordFailure(1, DutyDisseminate)
		if network.RunFor(slotCount*slot - 1); !table.IsSuspended(1, DutyDisseminate) {
			t.Fatalf("the suspension is shorter than %d slots", slotCount)
		}
		if network.RunFor(1); table.IsSuspended(1, DutyDisseminate) {
			t.Fatalf("the suspension is longer than %d slots", slotCount)
		}
	}
	for _, slotCount := range []time.Duration{32, 64, 128, 256, 512, 1024, 2048, 2048} {
		expectSuspension(slotCount)
	}
	table.RecordSuccess(1, DutyDisseminate)
	expectSuspension(32)
}

func TestFailureCountsOnlyInItsDuty(t *testing.T) {
	for failed := range dutyCount {
		_, nodes := connectNodes(0, 1)
		table := nodes[0].table
		table.RecordFailure(1, failed)
		expectHealth(t, table, "a failure", Healthy)
		for duty := range dutyCount {
			if health := table.GetDutyHealth(1, duty); (health == Slow) != (duty == failed) {
				t.Errorf("after a failure in duty %d, the validator is %v in duty %d", failed, health, duty)
			}
		}
	}
}

func TestAtMostAThirdOfTheStakeIsSuspended(t *testing.T) {
	_, nodes := connectNodes(0)
	table := nodes[0].table
	table.RecordFailure(1, DutyLead)
	table.RecordFailure(1, DutyLead)
	table.RecordFailure(types.FirstObserverID, DutyLead)
	if table.RecordFailure(2, DutyDisseminate); table.CountFailures(1, DutyLead) != 2 {
		t.Errorf("validator 1 has %d failures as a leader, expected 2", table.CountFailures(1, DutyLead))
	}
	if table.RecordFailure(2, DutyLead); table.IsSuspended(1, DutyLead) || table.IsSuspended(2, DutyLead) {
		t.Error("a leader is suspended after two of four have failed")
	}
}

func TestDisseminatorsStaySuspendedUntilAQuorumHasFailed(t *testing.T) {
	_, nodes := connectNodes(0)
	table := nodes[0].table
	table.RecordFailure(1, DutyDisseminate)
	if table.RecordFailure(2, DutyDisseminate); !table.IsSuspended(1, DutyDisseminate) {
		t.Error("a suspension has ended after two of four disseminators have failed")
	}
	if table.RecordFailure(3, DutyDisseminate); table.IsSuspended(1, DutyDisseminate) {
		t.Error("a disseminator is suspended after three of four have failed")
	}
}
