package table

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/testing/testnet"
)

func TestParityRepairsLocalDamageAndNeverInventsAPage(t *testing.T) {
	const pageCount = stripePages + 40
	content := make([]byte, pageCount*payloadBytes-7)
	testnet.Must(rand.NewChaCha8([32]byte{}).Read(content))
	for name, test := range map[string]struct {
		zeroedPages  []int
		isRepairable bool
	}{
		"one sector":            {[]int{8, 9, 10, 11, 12, 13, 14, 15}, true},
		"one page per stripe":   {[]int{0, stripePages, pageCount - 1}, true},
		"two of one parity":     {[]int{1, 1 + parityPages}, false},
		"a page and its parity": {[]int{0, pageCount}, false},
	} {
		t.Run(name, func(t *testing.T) {
			var extent Extent
			options := FileOptions{FS: vfs.NewMem(), Path: "table", FileID: testFileID, OnRepair: func(uint64, error) {}}
			options.PageCount = testnet.Must(WriteFile(options.FS, options.Path, testFileID, t.Context().Err, func(w *Writer) error {
				extent = w.WriteBytes(content)
				return nil
			}))
			stored := testnet.Must(options.FS.(*vfs.MemFS).UnsafeGetFileDataBuffer(options.Path))
			intact := slices.Clone(stored)
			for _, pageNumber := range test.zeroedPages {
				clear(stored[pageNumber*pageBytes:][:pageBytes])
			}
			read, err := testnet.Must(OpenFile(options)).ReadBytes(extent)
			if (err == nil) != test.isRepairable || (err == nil && (!bytes.Equal(read, content) || !bytes.Equal(stored, intact))) {
				t.Fatalf("the read has error %v, expected the original content and file: %v", err, test.isRepairable)
			}
		})
	}
}

// offsetFile keeps only the bytes from firstOffset on.
type offsetFile struct {
	vfs.File
	firstOffset int64
}

func (f offsetFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.File.WriteAt(data, offset-f.firstOffset)
}

func (f offsetFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.File.ReadAt(data, offset-f.firstOffset)
}

func TestTableWorksAtTheEndOfTheLargestFile(t *testing.T) {
	const firstPage = MaxFilePages - 100
	file := offsetFile{testnet.Must(vfs.NewMem().Create("table", vfs.WriteCategoryUnspecified)), firstPage * pageBytes}
	writer, reader := NewWriter(file, testFileID, t.Context().Err), Reader{File: file, FileID: testFileID}
	writer.pageNumber, writer.extentStart = firstPage, firstPage
	var memory Memory
	var rows []Row
	treeWriter := writer.NewTreeWriter()
	for number := range uint64(2000) {
		rows = append(rows, Row{number << 53, 0, number})
		treeWriter.Append(rows[number])
		memory.Insert([]Record{{rows[number].Key, number}})
	}
	tree, hashed := treeWriter.Finish(), testnet.Must(writer.WriteHashed(memory.NewMerge()))
	testnet.Must(writer.Flush())
	checkTree(t, reader.NewTreeCursor(tree), rows)
	var found uint64
	if err := reader.FindHashed(&hashed, rows[1999].Key, false, func(value uint64) { found = value }); err != nil || found != 1999 {
		t.Fatalf("found value %d with error %v, expected 1999", found, err)
	}
}
