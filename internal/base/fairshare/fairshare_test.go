package fairshare

import "testing"

func TestFullCounterAdmitsOnlyMembersBelowTheirShare(t *testing.T) {
	const limit = 90
	var counter Counter
	for _, step := range []struct {
		member         string
		expectedAmount int
	}{{"first", limit}, {"second", limit / 3}, {"third", limit / 4}} {
		for counter.HasCapacity(step.member, limit) {
			counter.AddAmount(step.member, 1)
		}
		if amount := counter.GetAmount(step.member); amount != step.expectedAmount {
			t.Errorf("member %s has the amount %d, expected %d", step.member, amount, step.expectedAmount)
		}
	}
	counter.AddAmount("first", -limit)
	actual := [...]int{counter.CountMembers(), counter.GetTotal(), counter.FindMaxAmount()}
	if expected := [...]int{2, limit/3 + limit/4, limit / 3}; actual != expected {
		t.Errorf("member count, total and largest amount are %v, expected %v", actual, expected)
	}
}
