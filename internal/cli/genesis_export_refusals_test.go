package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/cli/nodecmd"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one with %q", err, expected)
	}
}

func newEmptyFork(t *testing.T) *forkFixture {
	f := newForkFixture(t)
	appendBlock(f.Sides[0])
	appendBlock(f.Sides[1])
	writeBranchHomes(t, f.Fork)
	return f
}

func TestExportRefusesEvidenceThatOnlyItsOwnHomeHas(t *testing.T) {
	f := newEmptyFork(t)
	testnet.Must(0, os.CopyFS("own", os.DirFS("side0")))
	f.writeSlasher("own", func(slasher *voteindex.Slasher) error { return slasher.AddEvidence(f.SignDoubleVote(1, 4)) })
	for _, flags := range []string{"--height 2", "--other-home side1 --fork-report fork-report.json"} {
		requireErrorText(t, runExport(t, "--home own "+flags), "only own has the evidence against the validators [4]")
	}
	testnet.Must(0, runExport(t, "--home own --other-home own --height 2 --output first"))
	testnet.Must(0, runExport(t, "--home side0 --other-home own --height 2 --output second"))
	apitest.AssertEqual(t, "hash", readExportedGenesis("first").Hash(), readExportedGenesis("second").Hash())
	apitest.AssertEqual(t, "penalty", readExportedGenesis("first").TreasuryBalance-f.Genesis.TreasuryBalance, 10_00)
}

func TestExportRefusesAHomeThatMayHaveLostItsLatestBlocks(t *testing.T) {
	f := newEmptyFork(t)
	// The snapshot shows a block that the copy of the home lacks.
	side := f.Sides[1]
	appendBlock(side, f.signRotation(f.MemberKeys[4], 1))
	snapshot := side.Ledger.Snapshot()
	testnet.Must(0, side.Store.WriteSnapshot(snapshot.Height, snapshot.Root, snapshot))
	testnet.Must(vfs.Clone(f.FS, vfs.Default, filepath.Join(side.Directory, "snapshots"), filepath.Join(nodecmd.GetStoreDirectory("side1"), "snapshots")))
	for _, homes := range []string{"--home side0 --other-home side1", "--home side1 --other-home side0"} {
		requireErrorText(t, runExport(t, homes+" --fork-report fork-report.json"), "lacks the blocks after height 2")
	}
}

func TestExportRefusesABlockWithTransfersOfAContradictedKey(t *testing.T) {
	f := newForkFixture(t)
	appendBlock(f.Sides[0])
	appendBlock(f.Sides[0], f.signPayment(f.getKey(0), newPayment("theft", 4, 1, 9)))
	appendBlock(f.Sides[1], f.signKeyChange(f.MemberKeys[4], "remove", types.Operation{RemovedKeys: f.listPublicKeys(0)}))
	writeBranchHomes(t, f.Fork)
	_, err := f.exportTip("")
	requireErrorText(t, err, `block 3 has the transfer "theft" of member-4`)
	f.requireLists(testnet.Must(f.exportBlock(0, 2, "")), "", "theft")
}

func TestSuccessorStartsAfterTheExportedBlock(t *testing.T) {
	f := newEmptyFork(t)
	blockTime := f.Genesis.SlotEnd(f.Sides[0].Tip.Header.Slot)
	apitest.AssertEqual(t, "genesis time", readExportedGenesis(testnet.Must(f.exportTip(""))).Time, blockTime.Add(time.Millisecond))
	_, err := f.exportTip("--start " + blockTime.Format(time.RFC3339Nano))
	requireErrorText(t, err, "expected a time after that of block 2")
}

func TestExportRefusesALastBlockWithoutValidCertificates(t *testing.T) {
	t.Chdir(t.TempDir())
	b := newHomeBuilder(testchain.New(testnet.New(testnet.Config{UseRealBLS: true})))
	b.StoreTransfer("first")
	b.writeHome("intact")
	block := b.AppendBlock().Block
	finality := b.SignFinality(&block.Header, b.Ledger.Registry().Set)
	finality.Certificates[1].Signature = finality.Certificates[0].Signature
	testnet.Must(0, errors.Join(b.Store.AppendBlock(block, nil), b.Store.Finalize(&finality, nil), b.Store.Sync()))
	b.writeHome("invalid")
	for _, flags := range []string{"invalid --height 1", "intact --other-home invalid --height 1", "invalid --height 2", "invalid --other-home intact --height 2"} {
		t.Run(flags, func(t *testing.T) {
			requireErrorText(t, runExport(t, "--home "+flags), "finality of the last block of invalid")
		})
	}
}
