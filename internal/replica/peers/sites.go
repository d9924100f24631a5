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

// MinSiteStakeDivisor defines a large site. One with less than 1/MinSiteStakeDivisor of the stake rarely decides a quorum.
const MinSiteStakeDivisor = 8

// Sites groups validators by their distance from the landmarks.
type Sites struct {
	component
	landmark  Landmark
	landmarks []types.NodeID
}

// GetOwnLandmark returns the landmark that the process states.
func (s *Sites) GetOwnLandmark() Landmark { return s.landmark }

// IsSameSite reports whether node is this one, or is known to be at the same site.
func (s *Sites) IsSameSite(node types.NodeID) bool {
	preferred := s.table.FindPreferredRecord(node)
	return s.table.IsSelf(node) ||
		(preferred != nil && preferred.minRoundTrip > 0 && preferred.minRoundTrip <= s.tuning.SiteRoundTrip)
}

// IsWideArea reports whether a quorum needs validators at other sites.
func (s *Sites) IsWideArea() bool {
	return s.table.Timing.TypicalPropagation() > s.tuning.SiteRoundTrip
}

// SetLandmarks sets the list that all nodes share.
func (s *Sites) SetLandmarks(landmarks []types.NodeID) {
	s.landmarks = landmarks[:min(len(landmarks), MaxLandmarks)]
}

func (s *Sites) selectLandmark() {
	s.landmark = Landmark(slices.IndexFunc(s.landmarks, s.IsSameSite) + 1)
}

// ListNeededLandmarks returns the shared list up to its first near validator, or to its fourth that is not observed.
func (s *Sites) ListNeededLandmarks() []types.NodeID {
	const maxUnobservedCount = 4
	unobservedCount := 0
	for index, node := range s.landmarks {
		if !s.table.Coverage.IsObserved(node) {
			unobservedCount++
		}
		if s.IsSameSite(node) || unobservedCount == maxUnobservedCount {
			return s.landmarks[:index+1]
		}
	}
	return s.landmarks
}

// UpdateLandmark sets the own landmark, and probes those that could replace it:
// a few without a sample, and a random one, whose samples may all have included queueing,
// or whose route may have changed.
func (s *Sites) UpdateLandmark() {
	const maxFirstProbes = 8
	landmarks := s.landmarks
	if s.selectLandmark(); s.landmark != NoLandmark {
		landmarks = landmarks[:s.landmark]
	}
	if len(landmarks) == 0 {
		return
	}
	unsampled := s.table.Probes.listUnmeasured(landmarks)
	s.table.Probes.Probe(append(unsampled[:min(len(unsampled), maxFirstProbes)], landmarks[s.ctx.Random().IntN(len(landmarks))])...)
}

// GetLandmark returns the landmark that node last stated, and whether it has stated one or answered a probe.
func (s *Sites) GetLandmark(node types.NodeID) (landmark Landmark, isKnown bool) {
	if preferred := s.table.FindPreferredRecord(node); preferred != nil && !s.table.IsSelf(node) {
		return preferred.Landmark, preferred.roundTrip > 0 || preferred.Landmark != NoLandmark
	}
	return s.landmark, s.table.IsSelf(node)
}

// ListRemoteSites returns the largest healthy validator of each of up to count large sites
// besides the own. It is accurate after ProbeValidators.
func (s *Sites) ListRemoteSites(count int) []types.NodeID {
	t := s.table
	var stakes [MaxLandmarks + 1]uint64
	var largest []types.NodeID
	for _, node := range t.byStake {
		landmark, isKnown := s.GetLandmark(node)
		if !isKnown || landmark == NoLandmark || landmark == s.landmark ||
			s.IsSameSite(node) || t.Detector.GetHealth(node) != Healthy {
			continue
		}
		if stakes[landmark] == 0 {
			largest = append(largest, node)
		}
		stakes[landmark] += t.set.Find(node).Stake
	}
	largest = slices.DeleteFunc(largest, func(node types.NodeID) bool {
		return stakes[t.FindPreferredRecord(node).Landmark] < t.set.TotalStake()/MinSiteStakeDivisor
	})
	return largest[:min(len(largest), count)]
}

// SampleSite returns up to count other connected validators at the site of node, or none if that is the own site.
func (s *Sites) SampleSite(node types.NodeID, count int) []types.NodeID {
	site, _ := s.GetLandmark(node)
	if site == NoLandmark || site == s.landmark || s.IsSameSite(node) {
		return nil
	}
	sample := s.table.ListConnectedValidators(func(other *Record) bool {
		return other.Landmark == site && other.Peer.Node != node
	})
	s.ctx.Random().Shuffle(len(sample), func(left, right int) {
		sample[left], sample[right] = sample[right], sample[left]
	})
	return sample[:min(len(sample), count)]
}
