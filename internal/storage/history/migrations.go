package history

import (
	"cmp"
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

// manifestVersion3 decodes the parts of a version 3 manifest that remain valid.
type manifestVersion3 struct{ manifest }

func (m *manifestVersion3) Code(c *codec.Coder) {
	const fileIDBytes, segmentContentBytes = 8, 8 + 8 + 8 + 1
	m.genesisHash.Code(c)
	m.hasher.Code(c)
	codec.SliceFunc(c, new([]string), types.MaxMembers+1, func(name *string) { c.String(name, types.MaxMemberNameBytes) })
	codec.SliceFunc(c, new([]interval.Range), math.MaxInt32, func(heights *interval.Range) {
		c.Fixed(make([]byte, fileIDBytes))
		heights.Code(c)
		c.Fixed(make([]byte, segmentContentBytes))
		m.idHeights = m.idHeights.Add(*heights)
	})
	codec.SliceFunc(c, &m.runs[familyIDs], math.MaxInt32, func(listed **run) {
		r := new(run)
		c.Uint64(&r.fileID)
		r.heights.Code(c)
		ids := &r.hashedIDs
		for _, field := range []*uint64{&ids.Extent.FirstPage, &ids.Extent.PageCount, &ids.Filter.FirstPage, &ids.Filter.PageCount, &ids.BucketCount} {
			var narrow uint32
			c.Uint32(&narrow)
			*field = uint64(narrow)
		}
		c.Uint64(&ids.RecordCount)
		r.pageCount, *listed = ids.Extent.FirstPage+ids.Extent.PageCount, r
	})
}

// migrateManifestVersion3 keeps the ID runs, so that new IDs can be checked at once.
// They get parity when they are next merged. The segments are rebuilt from the blocks.
func migrateManifestVersion3(payload []byte) ([]byte, error) {
	var decoded manifestVersion3
	err := codec.Decode(payload, &decoded)
	slices.SortFunc(decoded.runs[familyIDs], func(left, right *run) int { return cmp.Compare(left.heights.First, right.heights.First) })
	return codec.Encode(&manifestVersion4{decoded.manifest}), err
}

// manifestVersion4 has no familyMemberEntries, and only unpacked ID runs of all keys.
type manifestVersion4 struct{ manifest }

func (m *manifestVersion4) Code(c *codec.Coder) {
	families := []family{familySegments, familyIDs, familyMemberIDs, familyIDLists, familyArchived}
	m.codeFamilies(c, families, func(r *run) {
		r.codeSegment(c)
		r.hashedIDs.CodeUnpacked(c)
	})
}

// migrateManifestVersion4 keeps every file. Merges later pack the ID runs, and move them into shards.
func migrateManifestVersion4(payload []byte) ([]byte, error) {
	var decoded manifestVersion4
	err := codec.Decode(payload, &decoded)
	for _, r := range slices.Concat(decoded.runs[familyIDs], decoded.runs[familyMemberIDs]) {
		r.hashedIDs.Values = table.ValueBounds{
			MinHigh: r.heights.First, MaxHigh: r.heights.Last, MaxLow: types.MaxItemsPerBlock - 1,
		}
		if r.hashedIDs.RecordCount >= defaultLimits.residentIDs {
			r.level = levelTiered
		}
	}
	return codec.Encode(&decoded.manifest), err
}
