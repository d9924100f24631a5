package sim

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/knownissue"
)

var powerCutValidatorCount = flag.Int("power-cut-validators", 32, "validators in the tests of power cuts")

// powerCut has the stakes of `marrow devnet`, which fall by a factor of 100. Validators with 3% are permanently down.
type powerCut struct {
	*Script
	// largest are 200 of 640, and present all but those that are down.
	largest, present []*Host
}

func startPowerCut(t *testing.T, hasPersistentStores bool) *powerCut {
	count := *powerCutValidatorCount
	config := Config{Latency: 10 * time.Millisecond}
	for index := range count {
		config.Stakes = append(config.Stakes, uint64(1000*math.Pow(100, float64(count-1-index)/float64(count-1))))
	}
	if hasPersistentStores {
		config.PersistentKeys = listKeys(count)
	}
	p := &powerCut{Script: startScript(t, config)}
	p.largest = p.Hosts[:count*200/640]
	absent := p.selectStake(p.Hosts[len(p.largest):], 0.031)
	if share := p.computeShare(absent); share < 0.028 {
		t.Fatalf("the absent validators hold %.3f of the stake, expected 0.03", share)
	}
	applyToHosts(absent, (*Host).CutPower)
	p.present = p.ListOthers(absent...)
	p.WaitForBlocks(2, p.present...)
	return p
}

func (p *powerCut) computeShare(hosts []*Host) (share float64) {
	for _, h := range hosts {
		share += float64(p.config.Stakes[h.Node]) / float64(p.Registry().Set.TotalStake())
	}
	return share
}

// selectStake takes each of hosts that keeps the selected share at or below maxShare.
func (p *powerCut) selectStake(hosts []*Host, maxShare float64) (selected []*Host) {
	for _, h := range hosts {
		if extended := append(slices.Clip(selected), h); p.computeShare(extended) <= maxShare {
			selected = extended
		}
	}
	return selected
}

// cutPower stops hosts for 4 slots, and starts those that are not destroyed. The restored ones lose 3 blocks.
func (p *powerCut) cutPower(hosts, restored, destroyed []*Host) {
	p.t.Helper()
	var backups []Backup
	for _, h := range restored {
		backups = append(backups, h.TakeBackup())
	}
	p.WaitForBlocks(3, p.present...)
	applyToHosts(hosts, (*Host).CutPower)
	for index, h := range restored {
		h.Restore(backups[index])
	}
	p.RunFor(4 * Slot)
	p.present = slices.DeleteFunc(slices.Clone(p.present), func(h *Host) bool { return slices.Contains(destroyed, h) })
	applyToHosts(p.present, (*Host).Start)
}

func (p *powerCut) requireRecovery() {
	p.t.Helper()
	startedAt := p.Elapsed()
	p.requireFinalityWithin(finalityTarget)
	p.t.Logf("finality resumed after %v", p.Elapsed()-startedAt)
	p.requireActiveWithin(finalityDeadline, p.present)
}

func TestPowerCutOfTheLargestNeedsNoOperator(t *testing.T) {
	p := startPowerCut(t, false)
	var restored []*Host
	for index := 0; index < len(p.largest); index += 2 {
		restored = append(restored, p.largest[index])
	}
	p.cutPower(p.largest, restored, nil)
	if p.requireRecovery(); p.Counters["permit_mass_restart"] == 0 {
		t.Error("no mass-restart permit was needed")
	}
}

func TestPowerCutOfAllNeedsOneConfirmation(t *testing.T) {
	p := startPowerCut(t, false)
	p.cutPower(p.present, nil, nil)
	confirmed := p.present[len(p.present)-1]
	p.runEvery(tickInterval, confirmed.attemptConfirmation)
	p.requireRecovery()
}

func TestPowerCutWithPersistentStoresNeedsOnly70Percent(t *testing.T) {
	for name, isTotal := range map[string]bool{"largest": false, "all": true} {
		t.Run(name, func(t *testing.T) {
			p := startPowerCut(t, true)
			destroyed := p.selectStake(p.largest, 0.275)
			restored := p.selectStake(p.ListOthers(slices.Concat(destroyed, p.Hosts[len(p.largest):])...), 0.19)
			hosts := p.largest
			if isTotal {
				hosts = p.present
			}
			p.cutPower(hosts, restored, destroyed)
			if present := p.computeShare(p.present); present > 0.72 || present-p.computeShare(restored) > 0.6 {
				t.Fatalf("%.3f of the stake is back and %.3f restored, expected 0.70 and 0.18", present,
					p.computeShare(restored))
			}
			p.requireRecovery()
		})
	}
}

// Over a third is lost and over a twentieth absent, so only a majority permit is possible.
func TestRebootOfUnderHalfNeedsOnlyAQuorum(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{30, 21, 19, 30}})
	s.Hosts[3].CutPower()
	rebootHosts(s.Hosts[2:3])
	s.requireActiveWithin(finalityTarget, s.Hosts[:3])
}

// Exactly half is registered, so another half could be too.
func TestRebootOfHalfWaitsForTheAbsentValidators(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{50, 44, 6}})
	s.Hosts[2].CutPower()
	s.RunFor(Slot / 2)
	rebootHosts(s.Hosts[1:2])
	s.requireNoPermitFor(12 * Slot)
	s.requireWaitingReason(s.Hosts[0], "largest absent: [2]")
	s.Hosts[2].Start()
	s.requireActiveWithin(finalityTarget, s.Hosts)
}

// Promise 5 asks for finality here. The two nodes cannot tell this run from one in which they were
// restored and the others hold later blocks, where promise 1 forbids it.
func TestRebootedQuorumFinalizesWithoutTheOtherValidators(t *testing.T) {
	knownissue.ExpectFailure(t, "Without enough registered stake, finality waits.", "no finality within",
		func(t *testing.T) {
			s := startScript(t, Config{Stakes: []uint64{45, 40, 5, 5, 5}})
			applyToHosts(s.Hosts, (*Host).CutPower)
			rebootHosts(s.Hosts[:2])
			s.requireFinalityWithin(finalityDeadline)
		})
}

func TestRebootedQuorumResumesAloneWithPersistentStoresOrConfirmations(t *testing.T) {
	for name, persistentKeyCount := range map[string]int{"persistent stores": 2, "confirmations": 0} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: []uint64{45, 40, 5, 5, 5}, PersistentKeys: listKeys(persistentKeyCount)})
			applyToHosts(s.Hosts, (*Host).CutPower)
			rebootHosts(s.Hosts[:2])
			for _, h := range s.Hosts[persistentKeyCount:2] {
				s.requireNoPermitFor(finalityDeadline)
				s.confirmDisks(h)
			}
			s.requireFinalityWithin(finalityTarget)
		})
	}
}
