package history

import (
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestDamagedTableIsReportedAndThenRebuiltWithoutARead(t *testing.T) {
	t.Parallel()
	for name, damageTable := range map[string]func(content []byte, pageCount int) []byte{
		"truncated": func(content []byte, _ int) []byte { return content[:table.PageBytes] },
		"first page and parity": func(content []byte, pageCount int) []byte {
			clear(content[:table.PageBytes])
			clear(content[pageCount*table.PageBytes:])
			return content
		},
	} {
		n := newPrunedNode(t, nil)
		n.editOptions = func(options *Options) { options.Retention = 0 }
		n.reopenIndex()
		n.advanceTo(chainLength)
		checkFiles := func() []error { return CheckFiles(t.Context(), n.disk, n.directory, n.genesis) }
		if damage := checkFiles(); len(damage) > 0 {
			t.Fatalf("the damage of an intact index is %v", damage)
		}
		segment := n.manifest.runs[familySegments][0]
		path := n.joinPath(formatTableName(segment.fileID))
		content := damageTable(testnet.Must(io.ReadAll(testnet.Must(n.disk.Open(path)))), int(segment.pageCount))
		testnet.Must(testnet.Must(n.disk.Create(path, vfs.WriteCategoryUnspecified)).Write(slices.Clone(content)))
		if damage := checkFiles(); len(damage) != 1 {
			t.Fatalf("%s: the damage is %v, expected one table", name, damage)
		}
		n.reopenIndex()
		if n.runUntilIdle(); len(checkFiles()) > 0 || !n.GetStatus().IsComplete {
			t.Errorf("%s: the damage is %v and the status %+v, expected a complete index", name, checkFiles(), n.GetStatus())
		}
	}
}
