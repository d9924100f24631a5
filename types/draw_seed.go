package types

// lastDrawSeedVersion is the highest genesis version whose whole layout is in the draw seed.
const lastDrawSeedVersion = 4

// ComputeDrawSeed returns the seed of the draws of leaders and disseminators (rule 5): the hash of the
// genesis in the layout of at most version 4. Later fields, such as random incarnations, select no schedule.
func (g *Genesis) ComputeDrawSeed() Hash {
	founding := *g
	founding.Version = min(g.Version, lastDrawSeedVersion)
	return founding.Hash()
}
