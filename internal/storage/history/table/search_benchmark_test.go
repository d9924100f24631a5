package table

import (
	"math/rand/v2"
	"testing"
)

// BenchmarkAbsentKeys fills a memtable, and looks for one bundle's keys in the memtables and resident filters of a busy node.
func BenchmarkAbsentKeys(b *testing.B) {
	const keyCount, recordCount, tableCount = 500, 1 << 19, 12
	random, keys, records := rand.New(rand.NewPCG(1, 2)), make([]uint64, keyCount), make([]Record, recordCount)
	memories, filters := make([]Memory, tableCount), make([]*ResidentFilter, tableCount)
	for index := range tableCount {
		filters[index] = newResidentFilter(Prefix{}, recordCount, PreciseBitsPerKey)
		clear(filters[index].blocks)
		for position := range records {
			records[position].Key = random.Uint64()
		}
		memories[index].Reserve(recordCount)
		memories[index].Insert(records)
	}
	b.Run("insert", func(b *testing.B) {
		for b.Loop() {
			memories[0] = Memory{}
			memories[0].Reserve(recordCount)
			memories[0].Insert(records)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*recordCount), "ns/record")
	})
	for name, search := range map[string]func(tableIndex int){
		"memory": func(index int) { memories[index].Find(keys, func(int, uint64) {}) },
		"filter": func(index int) { filters[index].AppendCandidates(nil, records[:keyCount]) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for index := range keys {
					keys[index] = random.Uint64()
					records[index].Key = keys[index]
				}
				for index := range tableCount {
					search(index)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*keyCount*tableCount), "ns/lookup")
		})
	}
}
