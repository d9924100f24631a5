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
	"marlowe.example/marrow/internal/testing/testnet"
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

func writeHashed(t *testing.T, merge Merge) (reader Reader, hashed Hashed) {
	var err error
	reader = newReader(writeFile(t, func(w *Writer) {
		w.WriteBytes([]byte("preceding extent"))
		hashed, err = w.WriteHashed(merge)
	}))
	if err != nil {
		t.Fatal(err)
	}
	return reader, hashed
}

func newMerge(records []Record) Merge {
	var memory Memory
	memory.Insert(records)
	return memory.NewMerge()
}

// checkHashed requires that hashed has exactly the distinct records.
func checkHashed(t *testing.T, reader Reader, hashed *Hashed, records []Record) {
	t.Helper()
	expected := slices.Compact(slices.SortedFunc(slices.Values(records), compareRecords))
	keys := []uint64{hashed.Prefix.FirstKey + 12345}
	for _, record := range expected {
		keys = append(keys, record.Key)
	}
	keys = slices.Compact(keys)
	resident := testnet.Must(reader.BuildResidentFilter(hashed, PreciseBitsPerKey, func() error { return nil }))
	for _, usesFilter := range []bool{false, true} {
		var found []Record
		for _, key := range keys {
			err := reader.FindHashed(hashed, key, usesFilter, func(value uint64) {
				if resident.MayContain(key) {
					found = append(found, Record{key, value})
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		slices.SortFunc(found, compareRecords)
		if !slices.Equal(found, expected) || hashed.RecordCount != uint64(len(expected)) {
			t.Fatalf("found %d of %d written records, expected %d", len(found), hashed.RecordCount, len(expected))
		}
	}
}

func TestMergeKeepsEveryRecordFindable(t *testing.T) {
	for _, count := range []int{0, 1, 31, 700, 180_001} {
		// The repeated extreme keys overflow the first and the last bucket.
		records := generateRecords(count, math.MaxUint64)
		for index := range min(count/2, 200) {
			records[index].Key = -uint64(index % 2)
		}
		if count == 700 {
			records[count-1].Value = math.MaxUint64
		}
		// The two inputs share a third of the records.
		merge, other := newMerge(records[:2*count/3]), newMerge(records[count/3:])
		merge.Inputs, merge.Values = append(merge.Inputs, other.Inputs...), merge.Values.Extend(other.Values)
		merge.RecordCount, merge.HasFilter = merge.RecordCount+other.RecordCount, true
		reader, hashed := writeHashed(t, merge)
		checkHashed(t, reader, &hashed, records)

		prefix := Prefix{FirstKey: 5 << 61, Bits: 3}
		partReader, part := writeHashed(t, Merge{
			Inputs: []Input{reader.NewHashedInput(&hashed, prefix.FirstKey)}, Prefix: prefix,
			RecordCount: hashed.RecordCount / 8, Values: hashed.Values, HasFilter: true,
		})
		isOutside := func(record Record) bool { return !prefix.Keys().Contains(record.Key) }
		checkHashed(t, partReader, &part, slices.DeleteFunc(records, isOutside))
	}
}

func TestValueOutsideTheBoundsFailsTheWrite(t *testing.T) {
	merge := newMerge(generateRecords(10, math.MaxUint64))
	merge.Values.MaxLow--
	file := testnet.Must(vfs.NewMem().Create("table", vfs.WriteCategoryUnspecified))
	if _, err := NewWriter(file, testFileID, t.Context().Err).WriteHashed(merge); err == nil {
		t.Fatal("the write has succeeded, expected an error")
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

func TestFiltersExcludeMostKeys(t *testing.T) {
	records := generateRecords(120_000, math.MaxUint64)
	merge := newMerge(records[:20_000])
	merge.HasFilter = true
	reader, hashed := writeHashed(t, merge)
	resident, cursor := testnet.Must(reader.BuildResidentFilter(&hashed, PreciseBitsPerKey, func() error { return nil })), Cursor{reader: reader}
	storedCount, residentCount := 0, 0
	for _, record := range records[20_000:] {
		if testnet.Must(cursor.mayContain(&hashed, record.Key)) {
			storedCount++
		}
		if resident.MayContain(record.Key) {
			residentCount++
		}
	}
	if storedCount > 2000 || residentCount > 20 {
		t.Fatalf("of 100000 absent keys, %d pass the stored filter and %d the resident one, expected at most 2000 and 20",
			storedCount, residentCount)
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
	f.Add(writeFile(f, func(w *Writer) { testnet.Must(w.WriteHashed(newMerge(generateRecords(40, 0)))) }), uint64(0))
	f.Add([]byte("not a multiple of the record size"), uint64(math.MaxUint64))
	f.Fuzz(func(t *testing.T, data []byte, key uint64) {
		var extent Extent
		sealed := newReader(writeFile(t, func(w *Writer) { extent = w.WriteBytes(data) }))
		if payload, err := sealed.ReadBytes(extent); err != nil || !bytes.Equal(payload, data) {
			t.Fatalf("read %d bytes with error %v, expected the %d written bytes", len(payload), err, len(data))
		}
		for _, reader := range []Reader{sealed, newReader(data)} {
			reader.NewTreeCursor(Tree{extent, 2}).Seek(key, 0)
			hashed := Hashed{Extent: extent, RecordBytes: uint8(len(data) % 17)}
			records, err := reader.NewHashedInput(&hashed, key).AppendThrough(nil, key)
			if (err != nil && !errors.Is(err, recordlog.ErrDamaged)) || slices.ContainsFunc(records, func(r Record) bool { return r.Key != key }) {
				t.Fatalf("key %d: found %v with error %v", key, records, err)
			}
		}
	})
}
