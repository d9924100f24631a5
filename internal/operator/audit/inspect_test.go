package audit

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
)

// overwriteBytes overwrites 8 bytes at each of percents of the size of the file at path.
func overwriteBytes(fs vfs.FS, path string, percents ...int64) {
	sizeBytes, file := testnet.Must(fs.Stat(path)).Size(), testnet.Must(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	for _, percent := range percents {
		testnet.Must(file.WriteAt([]byte("damaged!"), sizeBytes*percent/100))
	}
	testnet.Must(0, file.Close())
}

func TestInspectionNamesDamagedBlocksAndEraProofs(t *testing.T) {
	auditor, side := newHistory()
	testnet.Must(0, side.Store.WriteCheckpoint())
	inspectStore := func() *Findings {
		store := testnet.Must(blockstore.OpenReadOnly(auditor.FS, side.Directory, auditor.Genesis))
		return testnet.Must(InspectStore(t.Context(), store))
	}
	if findings := inspectStore(); len(findings.Damage)+len(findings.Gaps) > 0 {
		t.Fatalf("findings are %+v, expected none", findings)
	}
	// The index has 24 entries of equal size.
	overwriteBytes(auditor.FS, side.Directory+"/blocks/000000000000.index", 50, 55, 75)
	overwriteBytes(auditor.FS, side.Directory+"/blocks/000000000000.era-index", 0)
	expected := []string{"3 blocks are damaged, of the heights 12 to 13, 18", "1 era proofs are damaged, of the eras 0"}
	if findings := inspectStore(); !slices.Equal(findings.Damage, expected) || len(findings.Gaps) > 0 {
		t.Fatalf("findings are %+v, expected the damage %q", findings, expected)
	}
	if _, err := auditor.CheckDirectory(t.Context(), side.Directory); err == nil ||
		!strings.HasSuffix(err.Error(), strings.Join(expected, "\n")) {
		t.Errorf("audit returned %v, expected %q", err, expected)
	}

	// The node lists what it fails to read as missing.
	_, _ = side.Store.ReadBlock(18)
	testnet.Must(0, side.Store.WriteCheckpoint())
	if gaps := inspectStore().Gaps; !slices.Equal(gaps, []string{"the node has yet to fetch 1 blocks, of the heights 18"}) {
		t.Errorf("gaps are %q, expected block 18", gaps)
	}
}

// checkDamagedCopies requires that the audit reads the retained blocks and the snapshots of the stopped node.
func (n *prunedNode) checkDamagedCopies(t *testing.T) {
	const journalPath = "blocks/blocks/000000000002.journal"
	store := testnet.Must(blockstore.OpenReadOnly(n.fs, "blocks", n.Genesis))
	snapshotPath := func(height string) string { return "blocks/snapshots/00000000" + height + ".snapshot" }
	for expectedText, damageStore := range map[string]func(fs vfs.FS){
		"of the heights 2100": func(fs vfs.FS) {
			batch, file := testnet.Must(store.ReadBatch(2100, 0)), testnet.Must(fs.OpenReadWrite(journalPath, vfs.WriteCategoryUnspecified))
			content := make([]byte, testnet.Must(file.Stat()).Size())
			testnet.Must(file.ReadAt(content, 0))
			testnet.Must(file.WriteAt([]byte("damaged!"), int64(strings.Index(string(content), string(batch[len(batch)-16:])))))
		},
		"the snapshot of height 3300 is damaged": func(fs vfs.FS) { overwriteBytes(fs, snapshotPath("3300"), 50) },
		"there is no snapshot": func(fs vfs.FS) {
			testnet.Must(0, errors.Join(fs.Remove(snapshotPath("2200")), fs.Remove(snapshotPath("3300"))))
		},
	} {
		fs := vfs.NewMem()
		testnet.Must(vfs.Clone(n.fs, fs, "blocks", "blocks"))
		damageStore(fs)
		_, err := (&Auditor{FS: fs, Genesis: n.Genesis, Scheme: n.Scheme}).CheckDirectory(t.Context(), "blocks")
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("audit returned %v, expected %q", err, expectedText)
		}
	}
}
