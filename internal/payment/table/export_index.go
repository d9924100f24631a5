package table

import "slices"

// maxUnindexedRows is the number of rows with one key above which an exportIndex groups them by their digests.
const maxUnindexedRows = 16

// exportRow is the unpaid export at index.
type exportRow struct {
	*export
	index int
}

// exportIndex finds the rows of one payee and amount that a settled export matches, without comparing each pair.
type exportIndex struct {
	// scope is the result of formatScope.
	scope     string
	rowsByKey map[exportKey][]exportRow
	// partitions are built on demand for the keys with over maxUnindexedRows.
	partitions map[partitionKey]rowPartition
}

// partitionKey has everything of a settled export on which export.selectComparable depends.
type partitionKey struct {
	key       exportKey
	masks     groupMasks
	hasFields bool
}

// rowPartition groups rows by their comparable fields, and then by the digests of those.
type rowPartition map[groupMasks]map[[groupCount]fieldDigest][]exportRow

func newExportIndex(scope string) *exportIndex {
	return &exportIndex{scope: scope, rowsByKey: map[exportKey][]exportRow{}}
}

func (x *exportIndex) addRow(row exportRow, keys []exportKey) {
	for _, key := range keys {
		x.rowsByKey[key] = append(x.rowsByKey[key], row)
	}
}

func (x *exportIndex) partitionRows(key exportKey, paid *export) rowPartition {
	cacheKey, rows := partitionKey{key, key.selectCompared(paid.Masks), paid.fieldsByGroup != nil}, x.rowsByKey[key]
	if partition := x.partitions[cacheKey]; partition != nil || len(rows) == 0 {
		return partition
	}
	partition := rowPartition{}
	for _, row := range rows {
		masks := key.selectCompared(row.selectComparable(paid))
		if partition[masks] == nil {
			partition[masks] = map[[groupCount]fieldDigest][]exportRow{}
		}
		digests := row.computeDigests(masks, x.scope)
		partition[masks][digests] = append(partition[masks][digests], row)
	}
	if len(rows) > maxUnindexedRows {
		if x.partitions == nil {
			x.partitions = map[partitionKey]rowPartition{}
		}
		x.partitions[cacheKey] = partition
	}
	return partition
}

// visitMatches passes to visit the index of each row that has key, and is not known to differ from paid.
// If visit returns true, later calls may omit that row.
func (x *exportIndex) visitMatches(key exportKey, paid *export, visit func(index int) bool) {
	for masks, rowsByDigests := range x.partitionRows(key, paid) {
		if digests := paid.computeDigests(masks, x.scope); len(rowsByDigests[digests]) > 0 {
			rowsByDigests[digests] = slices.DeleteFunc(rowsByDigests[digests], func(row exportRow) bool { return visit(row.index) })
		}
	}
}
