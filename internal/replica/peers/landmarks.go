package peers

import (
	"slices"

	"marlowe.example/marrow/types"
)

// Landmark names a node's site: it is one plus the position of the first near validator
// in a list that all nodes share. So sites need no configuration, and few probes.
type Landmark uint8

// NoLandmark is that of a node near none of the MaxLandmarks validators.
const NoLandmark Landmark = 0

// MaxLandmarks bounds the shared list.
const MaxLandmarks = 32

// IsSameSite reports whether node is this one, or is known to be at the same site.
func (t *Table) IsSameSite(node types.NodeID) bool {
	preferred := t.findPreferred(node)
	return t.IsSelf(node) ||
		(preferred != nil && preferred.minRoundTrip > 0 && preferred.minRoundTrip <= t.tuning.SiteRoundTrip)
}

// IsWideArea reports whether a quorum needs validators at other sites.
func (t *Table) IsWideArea() bool { return t.TypicalPropagation() > t.tuning.SiteRoundTrip }

// SetLandmarks sets the list that all nodes share.
func (t *Table) SetLandmarks(landmarks []types.NodeID) {
	t.landmarks = landmarks[:min(len(landmarks), MaxLandmarks)]
}

func (t *Table) selectLandmark() {
	t.landmark = Landmark(slices.IndexFunc(t.landmarks, t.IsSameSite) + 1)
}

// ListNeededLandmarks returns the shared list up to its first near validator, or to its fourth that is not observed.
func (t *Table) ListNeededLandmarks() []types.NodeID {
	const maxUnobservedCount = 4
	unobservedCount := 0
	for index, node := range t.landmarks {
		if !t.IsObserved(node) {
			unobservedCount++
		}
		if t.IsSameSite(node) || unobservedCount == maxUnobservedCount {
			return t.landmarks[:index+1]
		}
	}
	return t.landmarks
}

// UpdateLandmark sets the own landmark, and probes those that could replace it:
// a few without a sample, and a random one, whose samples may all have included queueing,
// or whose route may have changed.
func (t *Table) UpdateLandmark() {
	const maxFirstProbes = 8
	landmarks := t.landmarks
	if t.selectLandmark(); t.landmark != NoLandmark {
		landmarks = landmarks[:t.landmark]
	}
	if len(landmarks) == 0 {
		return
	}
	unsampled := t.listUnmeasured(landmarks)
	t.Probe(append(unsampled[:min(len(unsampled), maxFirstProbes)], landmarks[t.ctx.Random().IntN(len(landmarks))])...)
}

// GetLandmark returns the landmark that node last stated, and whether it has stated one or answered a probe.
func (t *Table) GetLandmark(node types.NodeID) (landmark Landmark, isKnown bool) {
	if preferred := t.findPreferred(node); preferred != nil && !t.IsSelf(node) {
		return preferred.landmark, preferred.roundTrip > 0 || preferred.landmark != NoLandmark
	}
	return t.landmark, t.IsSelf(node)
}

// ProbeUnmeasured probes the validators whose site is not known yet. A short round trip of the
// transport is conclusive, but a long one may have included queueing.
func (t *Table) ProbeUnmeasured() {
	t.Probe(slices.DeleteFunc(t.listUnmeasured(t.byStake), t.IsSameSite)...)
}

func (t *Table) listUnmeasured(nodes []types.NodeID) []types.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node types.NodeID) bool {
		preferred := t.findPreferred(node)
		return preferred == nil || preferred.roundTrip > 0 || preferred.isProbed
	})
}

// A site with less than 1/minSiteStakeDivisor of the stake rarely decides a quorum.
const minSiteStakeDivisor = 8

// ListRemoteSites returns the largest healthy validator of each of up to count large sites
// besides the own. It is accurate after ProbeValidators.
func (t *Table) ListRemoteSites(count int) []types.NodeID {
	var stakes [MaxLandmarks + 1]uint64
	var largest []types.NodeID
	for _, node := range t.byStake {
		landmark, isKnown := t.GetLandmark(node)
		if !isKnown || landmark == NoLandmark || landmark == t.landmark ||
			t.IsSameSite(node) || t.GetHealth(node) != Healthy {
			continue
		}
		if stakes[landmark] == 0 {
			largest = append(largest, node)
		}
		stakes[landmark] += t.set.Find(node).Stake
	}
	largest = slices.DeleteFunc(largest, func(node types.NodeID) bool {
		return stakes[t.findPreferred(node).landmark] < t.set.TotalStake()/minSiteStakeDivisor
	})
	return largest[:min(len(largest), count)]
}

// SampleSite returns up to count other connected validators at the site of node, or none if that is the own site.
func (t *Table) SampleSite(node types.NodeID, count int) []types.NodeID {
	site, _ := t.GetLandmark(node)
	if site == NoLandmark || site == t.landmark || t.IsSameSite(node) {
		return nil
	}
	sample := t.listConnectedValidators(func(other *instance) bool {
		return other.landmark == site && other.peer.Node != node
	})
	t.ctx.Random().Shuffle(len(sample), func(left, right int) {
		sample[left], sample[right] = sample[right], sample[left]
	})
	return sample[:min(len(sample), count)]
}
