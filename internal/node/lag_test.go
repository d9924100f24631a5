package node

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
)

func TestLagMonitorWeighsClaimsByStake(t *testing.T) {
	const stake, ownHeight = 1000_00, 10
	set := testnet.New(testnet.Config{Stakes: []uint64{stake, stake, stake, stake}}).Genesis.ValidatorSet()
	now := time.Now()
	for name, test := range map[string]struct {
		heights               []uint64
		provenHeight          uint64
		pause                 time.Duration
		isBehind, isConfirmed bool
	}{
		"stall":                {heights: []uint64{10, 10}, isConfirmed: true},
		"one false claim":      {heights: []uint64{10, 10, 1000}, isConfirmed: true},
		"cut off":              {heights: []uint64{10}},
		"late block":           {heights: []uint64{10, 12, 12, 12}},
		"behind":               {heights: []uint64{10, 10, 60, 60}, isBehind: true, isConfirmed: true},
		"recent proof":         {heights: []uint64{10, 10, 10, 10}, provenHeight: 11},
		"later proof":          {heights: []uint64{10, 10, 10, 10}, provenHeight: 60, isBehind: true},
		"claims above a proof": {heights: []uint64{10, 10, 60, 60}, provenHeight: 11, isBehind: true},
		"after a pause":        {heights: []uint64{10, 10, 10, 10}, pause: time.Minute},
	} {
		var claims []heightClaim
		for _, height := range test.heights {
			claims = append(claims, heightClaim{height, stake, true})
		}
		monitor := lagMonitor{updatedAt: now.Add(-test.pause)}
		isBehind, confirmedUntil := monitor.assessClaims(now, time.Second, ownHeight, set, raiseClaims(claims, test.provenHeight))
		if isBehind != test.isBehind || confirmedUntil.After(now) != test.isConfirmed {
			t.Errorf("%s: isBehind is %v and confirmedUntil %v, expected %+v", name, isBehind, confirmedUntil, test)
		}
	}
}
