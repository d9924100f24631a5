package broadcast

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

const (
	// maxSites bounds the size of a route and the signer's copies.
	maxSites = 8
	// Below minSiteValidators, a tree of its own saves no copy between sites.
	minSiteValidators = 3
	noSite            = -1
)

// siteList has groups of validators that are near each other.
type siteList []types.Bitmap

func (l siteList) findSite(node types.NodeID) int {
	return slices.IndexFunc(l, func(site types.Bitmap) bool { return site.Has(node) })
}

// listMembers returns those of validators for which findSite gives site.
func (l siteList) listMembers(validators types.Bitmap, site int) types.Bitmap {
	for index, members := range l {
		if index == site {
			return validators.Intersect(members)
		}
		validators = validators.Subtract(members)
	}
	return validators
}

// refreshSites runs on a leader, which probes every validator. The others take the
// sites from its segments. So does a new leader until most have answered.
func (b *Broadcaster) refreshSites() {
	byLandmark := make(siteList, peers.MaxLandmarks+1)
	validators, answerCount := b.turn.Set.Validators(), 0
	for position := range validators {
		if landmark, isKnown := b.peers.Sites.GetLandmark(validators[position].Index); isKnown {
			byLandmark[landmark].Add(validators[position].Index)
			answerCount++
		}
	}
	if 10*answerCount < 9*b.listHealthy().Count() {
		return
	}
	sites := slices.DeleteFunc(byLandmark[peers.NoLandmark+1:], func(site types.Bitmap) bool { return site.Count() < minSiteValidators })
	slices.SortStableFunc(sites, func(left, right types.Bitmap) int { return cmp.Compare(right.Count(), left.Count()) })
	if b.sites = sites[:min(len(sites), maxSites)]; !b.peers.Sites.IsWideArea() {
		b.sites = nil
	}
}
