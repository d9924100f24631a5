package table

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
)

const testFileID = 7

func compareRecords(a, b Record) int {
	return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value))
}

func generateRecords(count int, keyMask uint64) []Record {
	random, records := rand.New(rand.NewPCG(uint64(count), keyMask)), make([]Record, count)
	for index := range records {
		records[index] = Record{random.Uint64() & keyMask, uint64(index + 1)}
	}
	return records
}

func writeFile(t testing.TB, write func(*Writer)) []byte {
	fs := vfs.NewMem()
	file, createErr := fs.Create("table", vfs.WriteCategoryUnspecified)
	writer := NewWriter(file, testFileID, func() error { return nil })
	write(writer)
	_, flushErr := writer.Flush()
	file, openErr := fs.Open("table")
	data, readErr := io.ReadAll(file)
	if err := errors.Join(createErr, flushErr, openErr, readErr); err != nil {
		t.Fatal(err)
	}
	return data
}

func newReader(data []byte) Reader { return Reader{File: bytes.NewReader(data), FileID: testFileID} }

func writeHashed(t *testing.T, merge Merge) (reader Reader, hashed Hashed, filter Filter) {
	var writeErr error
	reader = newReader(writeFile(t, func(w *Writer) {
		w.WriteBytes([]byte("preceding extent"))
		hashed, writeErr = w.WriteHashed(merge)
	}))
	filter, readErr := reader.ReadBytes(hashed.Filter)
	if err := errors.Join(writeErr, readErr); err != nil {
		t.Fatal(err)
	}
	return reader, hashed, filter
}

func TestMergeKeepsEveryRecordFindable(t *testing.T) {
	for _, count := range []int{0, 1, recordsPerPage, 700, 180_001} {
		// The repeated extreme keys overflow the first and the last bucket.
		records := generateRecords(count, math.MaxUint64)
		for index := range min(count/2, 200) {
			records[index].Key = -uint64(index % 2)
		}
		memories := make([]Memory, 1+count%3)
		for index, record := range records {
			memories[index%len(memories)].Insert([]Record{record})
		}
		merge := Merge{RecordCount: uint64(count)}
		for index := range memories {
			merge.Inputs = append(merge.Inputs, memories[index].NewInput())
		}
		reader, hashed, filter := writeHashed(t, merge)
		keys := []uint64{12345}
		for _, record := range records {
			keys = append(keys, record.Key)
		}
		slices.Sort(keys)
		keys = slices.Compact(keys)
		expected := slices.SortedFunc(slices.Values(records), compareRecords)
		for _, resident := range []Filter{nil, filter} {
			var found []Record
			err := reader.FindHashed(hashed, resident, keys, func(keyIndex int, value uint64) { found = append(found, Record{keys[keyIndex], value}) })
			slices.SortFunc(found, compareRecords)
			if err != nil || !slices.Equal(found, expected) || hashed.RecordCount != uint64(len(expected)) {
				t.Fatalf("found %d of %d written records with error %v, expected %d", len(found), hashed.RecordCount, err, len(expected))
			}
		}
	}
}

func TestSortStable(t *testing.T) {
	var sorter Sorter
	for _, count := range []int{0, 5, maxInsertionSortRecords + 1, 5000} {
		for _, keyMask := range []uint64{0, 0x3f00, 0x8000_00f0_0000_0100, math.MaxUint64 &^ 0xff} {
			records := generateRecords(count, keyMask)
			expected := slices.SortedFunc(slices.Values(records), compareRecords)
			if !slices.Equal(sorter.SortStable(records, 8), expected) {
				t.Fatalf("%d records with key mask %x are not in stable key order", count, keyMask)
			}
		}
	}
}

func TestFilterExcludesMostKeys(t *testing.T) {
	records, passedCount := generateRecords(40_000, math.MaxUint64), 0
	var memory Memory
	memory.Insert(records[:20_000])
	_, _, filter := writeHashed(t, Merge{Inputs: []Input{memory.NewInput()}, RecordCount: memory.Len()})
	for _, record := range records[20_000:] {
		if isCandidate, _ := new(Cursor).mayContain(Extent{}, filter, record.Key); isCandidate {
			passedCount++
		}
	}
	if passedCount > 400 {
		t.Fatalf("%d of 20000 absent keys pass the filter, expected at most 400", passedCount)
	}
}

func TestEveryChangedByteIsDetected(t *testing.T) {
	var extent Extent
	data := writeFile(t, func(w *Writer) { extent = w.WriteBytes(make([]byte, 2*payloadBytes+1)) })
	readers := []Reader{{File: bytes.NewReader(data), FileID: testFileID + 1}, newReader(slices.Concat(data[pageBytes:2*pageBytes], data[pageBytes:]))}
	for offset := range data {
		changed := slices.Clone(data)
		changed[offset]++
		readers = append(readers, newReader(changed), newReader(data[:offset]))
	}
	for index, reader := range readers {
		if _, err := reader.ReadBytes(extent); !errors.Is(err, recordlog.ErrDamaged) {
			t.Fatalf("reader %d returned error %v, expected ErrDamaged", index, err)
		}
	}
}

// FuzzReader reads arbitrary bytes both as a file and as the payload of valid pages.
func FuzzReader(f *testing.F) {
	f.Add(writeFile(f, func(w *Writer) { w.appendRecords(generateRecords(40, 0)); w.EndExtent() }), uint64(0))
	f.Add([]byte("not a multiple of the record size"), uint64(math.MaxUint64))
	f.Fuzz(func(t *testing.T, data []byte, key uint64) {
		var extent Extent
		sealed := newReader(writeFile(t, func(w *Writer) { extent = w.WriteBytes(data) }))
		if payload, err := sealed.ReadBytes(extent); err != nil || !bytes.Equal(payload, data) {
			t.Fatalf("read %d bytes with error %v, expected the %d written bytes", len(payload), err, len(data))
		}
		for _, reader := range []Reader{sealed, newReader(data)} {
			reader.NewTreeCursor(Tree{extent, 2}).Seek(key, 0)
			records, err := reader.NewCursor(extent).appendRange(nil, key, key)
			if (err != nil && !errors.Is(err, recordlog.ErrDamaged)) || slices.ContainsFunc(records, func(r Record) bool { return r.Key != key }) {
				t.Fatalf("key %d: found %v with error %v", key, records, err)
			}
		}
	})
}
