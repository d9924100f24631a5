package forkwatch

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// A change to these bytes needs a new version of forkFormat, with a migration.
func TestStoredBytes(t *testing.T) {
	branch := &voteindex.Branch{Certificates: []types.Aggregate{{Multisignature: types.Multisignature{Signers: types.NewBitmap(1)}}}}
	branch.Proof.Header.Height = 7
	f := files{fs: vfs.NewMem(), directory: "/fork"}
	testnet.Must(0, f.writeFork(&storedFork{isHalted: true, conflict: branch}, nil))
	stored := testnet.Must(recordlog.ReadFile(f.fs, "/fork/fork-proof", recordlog.Format{Name: "fork-proof", Version: 1}))
	emptyList := make([]byte, 4)
	expected := slices.Concat([]byte{1, 0, 1}, emptyList, codec.Encode(&branch.Proof.Header), emptyList, []byte{0, 0, 0, 1}, codec.Encode(&branch.Certificates[0]))
	if !bytes.Equal(stored, expected) {
		t.Errorf("fork file has %x, expected %x", stored, expected)
	}
}

func TestStoredReportIsVerified(t *testing.T) {
	c := newCluster(testnet.Config{}, forktest.Scenarios["double votes"], 2)
	f := files{fs: c.nodes[0].fs, directory: "/fork"}
	readHalt := func() *Halt {
		return testnet.Must(ReadHalt(f.fs, f.directory, checkpointfile.File{}, c.Genesis, c.Scheme))
	}
	if halt := readHalt(); halt != nil {
		t.Fatalf("halt before the fork is %+v, expected nil", halt)
	}
	exchangeFinality(c.nodes[0], c.nodes[1])
	c.runForSlots(3)
	halt := readHalt()
	if halt.DisputedHeight != c.Height {
		t.Fatalf("disputed height is %d, expected %d", halt.DisputedHeight, c.Height)
	}
	halt.Report.Branches[0].Certificates[0].Signature[0] ^= 1
	testnet.Must(0, f.writeReport(halt.Report))
	if halt := readHalt(); *halt != (Halt{DisputedHeight: 1}) {
		t.Errorf("halt with an invalid report is %+v, expected disputed height 1 and no report", halt)
	}
}
