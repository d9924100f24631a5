package history

import (
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
)

// syntheticItemsPerBlock gives the positions of synthetic IDs a realistic size.
const syntheticItemsPerBlock = 8000

// SyntheticIDs adds IDs that no block has to an index, for tests and benchmarks. They cost lookups
// and merges what real ones do. The index must get a block before it is opened again.
type SyntheticIDs struct {
	Index *Index
	// IsOwnMember selects the own member's IDs instead of those of all members.
	IsOwnMember bool
}

func (s SyntheticIDs) getFamily() family {
	if s.IsOwnMember {
		s.Index.followMember()
		return familyMemberIDs
	}
	return familyIDs
}

// Generate writes idCount IDs into shards whose upper runs are at various stages between two merges.
func (s SyntheticIDs) Generate(idCount uint64) error {
	x, kind, limits := s.Index, s.getFamily(), &s.Index.options.limits
	var prefixBits uint8
	for idCount>>prefixBits > max(limits.shardIDs, idCount/minShardCount) {
		prefixBits++
	}
	values := table.ValueBounds{MinHigh: 1, MaxHigh: idCount/syntheticItemsPerBlock + 1, MaxLow: syntheticItemsPerBlock - 1}
	passIDs := max(limits.residentIDs, idCount/idsPerResidentID)
	maxUpperShare := min(0.7*math.Sqrt(2*float64(passIDs)/float64(idCount)), 0.5)
	runs, writes := make([]*run, 2<<prefixBits), new(errgroup.Group)
	if writes.SetLimit(runtime.GOMAXPROCS(0)); x.options.Random != nil {
		writes.SetLimit(1) // Options.Random is not safe for concurrent use.
	}
	for index := range runs {
		prefix, level := table.Prefix{FirstKey: uint64(index/2) << (64 - prefixBits), Bits: prefixBits}, levelUpper
		share := maxUpperShare * float64(index/2+1) / float64(len(runs)/2)
		if index%2 == 1 {
			share, level = 1-share, levelLower
		}
		merge := table.Merge{Prefix: prefix, RecordCount: uint64(share * float64(idCount>>prefixBits)), Values: values}
		merge.Inputs, merge.HasFilter = []table.Input{newRandomInput(&merge)}, x.needsStoredFilter(kind, level)
		writes.Go(func() (err error) {
			runs[index], err = x.writeRun(interval.New(1, 1), x.yield, newIDMerge(merge, level))
			return err
		})
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	return s.insertRuns(runs)
}

// Link adds the shards of the same family of source as hard links. Under another index's hash
// function, all their IDs are synthetic.
func (s SyntheticIDs) Link(source *Index) error {
	source.commitMutex.Lock() // It keeps the files from being removed.
	defer source.commitMutex.Unlock()
	var runs []*run
	kind := s.getFamily()
	source.mutex.RLock()
	for _, shard := range filterRuns(source.manifest.runs[kind], (*run).isShard) {
		runs = append(runs, &run{
			heights: interval.New(1, 1), fileID: shard.fileID, pageCount: shard.pageCount, hasParity: shard.hasParity,
			hashedIDs: shard.hashedIDs, level: shard.level, firstKey: shard.firstKey,
		})
	}
	source.mutex.RUnlock()
	for _, linked := range runs {
		name := formatTableName(linked.fileID)
		linkErr := source.fs.Link(source.joinPath(name), s.Index.joinPath(name))
		if err := errors.Join(linkErr, s.Index.openRun(linked)); err != nil {
			return err
		}
	}
	return s.insertRuns(runs)
}

func (s SyntheticIDs) insertRuns(runs []*run) (err error) {
	x, kind := s.Index, s.getFamily()
	x.editManifest(func() {
		if slices.ContainsFunc(x.manifest.runs[kind], func(r *run) bool { return r.isShard() || r.isMerging }) {
			err = errors.New("synthetic IDs need an index without shards")
			return
		}
		for _, inserted := range runs {
			x.insertRun(kind, inserted)
		}
	})
	if err != nil {
		x.removeUnlisted(runs...)
		return err
	}
	return x.commitManifest()
}

// randomInput is a table.Input of uniformly distributed records.
type randomInput struct {
	source         *rand.PCG
	values         table.ValueBounds
	nextKey        uint64
	recordsPerKey  float64
	pendingRecords float64
}

func newRandomInput(merge *table.Merge) *randomInput {
	return &randomInput{
		source: rand.NewPCG(merge.Prefix.FirstKey, merge.RecordCount),
		values: merge.Values, nextKey: merge.Prefix.FirstKey,
		recordsPerKey: math.Ldexp(float64(merge.RecordCount), int(merge.Prefix.Bits)-64),
	}
}

// AppendThrough requires a maxKey that ends a table.Prefix which starts at nextKey.
func (r *randomInput) AppendThrough(records []table.Record, maxKey uint64) ([]table.Record, error) {
	mask := maxKey - r.nextKey
	for r.pendingRecords += r.recordsPerKey * float64(mask); r.pendingRecords >= 1; r.pendingRecords-- {
		bits := r.source.Uint64()
		itemIndex := uint64(uint32(bits)) * syntheticItemsPerBlock >> 32
		position := Position{1 + (bits>>32)*r.values.MaxHigh>>32, uint32(itemIndex)}
		records = append(records, table.Record{Key: r.nextKey | r.source.Uint64()&mask, Value: position.pack()})
	}
	r.nextKey = maxKey + 1
	return records, nil
}
