package cli

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/nodecmd"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/usedids"
	"marlowe.example/marrow/internal/testing/agedchain"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// homeBuilder stores blocks in memory, and copies them to homes.
type homeBuilder struct {
	agedchain.Builder
	fs vfs.FS
}

func newHomeBuilder(chain *testchain.Chain) *homeBuilder {
	fs := vfs.NewMem()
	return &homeBuilder{agedchain.Builder{Chain: chain, Store: testnet.Must(blockstore.Open(fs, "blocks", chain.Genesis))}, fs}
}

func (b *homeBuilder) writeHome(directory string) {
	testnet.Must(0, errors.Join(b.Err, b.Store.WriteCheckpoint()))
	testnet.Must(vfs.Clone(b.fs, vfs.Default, "blocks", nodecmd.GetStoreDirectory(directory)))
	testnet.Must(0, app.OutputFile{Path: filepath.Join(directory, home.GenesisFile)}.WriteJSON(b.Genesis))
}

func TestExportFromAnArchiveEqualsThatOfAFullHome(t *testing.T) {
	const prunedHeight = 2047
	t.Chdir(t.TempDir())
	b, archiveFS := newHomeBuilder(testchain.New(testnet.New(testnet.Config{UseRealBLS: true}))), vfs.NewMem()
	blocks := archive.New(archive.NewDirectoryBucket(archiveFS, "/"), b.GenesisHash)
	b.OnStored = func(finalized *ledger.Finalized) { testnet.Must(0, blocks.StoreBlock(t.Context(), finalized.Block)) }
	// The export executes no block below a snapshot, so their certificates can be fake.
	scheme, signers, fake := b.Scheme, b.Signers, testnet.New(testnet.Config{})
	b.Scheme, b.Signers = fake.Scheme, fake.Signers
	for b.StoreTransfer("archived"); b.Tip.Header.Height <= prunedHeight; {
		b.StoreBlock()
	}
	b.Scheme, b.Signers = scheme, signers
	b.StoreBlock()
	snapshot := b.Ledger.Snapshot()
	b.StoreBlock()
	testnet.Must(0, b.Store.WriteSnapshot(snapshot.Height, snapshot.Root, snapshot))
	b.writeHome("full")
	testnet.Must(0, b.Store.Prune(prunedHeight))
	b.writeHome("pruned")
	const flags = " --height 2049 --output "
	if err := runExport(t, "--home pruned"+flags+"actual"); err == nil || !strings.Contains(err.Error(), "or its archive") {
		t.Fatalf("error without an archive is %v, expected one that names the archive", err)
	}
	// Either home can supply the blocks that the other has pruned.
	testnet.Must(0, runExport(t, "--home pruned --other-home full"+flags+"with-full"))
	config := home.NewConfig()
	config.Archive = "archive"
	testnet.Must(vfs.Clone(archiveFS, vfs.Default, "/", "pruned/archive"))
	testnet.Must(0, errors.Join(home.WriteConfig("pruned", config), runExport(t, "--home pruned"+flags+"actual"), runExport(t, "--home full"+flags+"expected")))
	for _, name := range []string{home.GenesisFile, types.GenesisBalancesFile, types.GenesisIDsFile} {
		for _, directory := range []string{"actual/", "with-full/"} {
			if !bytes.Equal(testnet.Must(os.ReadFile(directory+name)), testnet.Must(os.ReadFile("expected/"+name))) {
				t.Errorf("%s%s of the pruned home differs from that of the full one", directory, name)
			}
		}
	}
}

func TestExportFromASuccessorKeepsTheIDsOfBothNetworks(t *testing.T) {
	t.Chdir(t.TempDir())
	network := testnet.New(testnet.Config{UseRealBLS: true})
	chain := testchain.New(network)
	for _, step := range []struct{ home, output string }{{"first", "second"}, {"second", "third"}} {
		b := newHomeBuilder(chain)
		b.StoreTransfer(step.home)
		b.writeHome(step.home)
		testnet.Must(0, runExport(t, "--height 1 --home "+step.home+" --output "+step.output))
		network.Genesis = testnet.Must(app.ReadVerifiedGenesis(filepath.Join(step.output, home.GenesisFile)))
		network.GenesisHash = network.Genesis.Hash()
		state := testnet.Must(ledger.Open(network.Genesis, network.Scheme, os.DirFS(step.output), nil))
		chain = &testchain.Chain{Network: network, Ledger: state, Tip: types.Justification{Header: network.Genesis.Header()}}
	}
	if balances, _, _ := chain.Ledger.BalanceRange(testnet.FormatMemberName(1), 0, 1); balances[0] != testnet.DefaultBalance+2 {
		t.Errorf("the recipient has %d, expected %d and two transfers of 1", balances[0], testnet.DefaultBalance)
	}
	used := testnet.Must(usedids.Open(vfs.Default, "third/"+types.GenesisIDsFile, network.Genesis.Predecessor.IDsHash))
	defer used.Close()
	var ids []types.IDDigest
	for _, id := range []string{"first", "second", "unused"} {
		ids = append(ids, types.NewIDDigest(testnet.FormatMemberName(0), id))
	}
	if indexes := testnet.Must(used.FindUsed(ids)); !slices.Equal(indexes, []int{0, 1}) {
		t.Errorf("the IDs at indexes %v are used, expected 0 and 1", indexes)
	}
}

func TestExportSkipsADamagedSnapshot(t *testing.T) {
	writeForkedHomes(t)
	testnet.Must(0, runExport(t, "--home side0 --other-home side1 --fork-report fork-report.json --output intact"))
	path := testnet.Must(filepath.Glob(filepath.Join(nodecmd.GetStoreDirectory("side1"), "snapshots", "*.snapshot")))[0]
	content := testnet.Must(os.ReadFile(path))
	content[200] ^= 1
	testnet.Must(0, os.WriteFile(path, content, 0o600))
	if hash, expected := exportFromBothHomes(t, "").Hash(), testnet.Must(home.ReadGenesis("intact/genesis.json")).Hash(); hash != expected {
		t.Errorf("the genesis has the hash %v, expected %v", hash, expected)
	}
	if !bytes.Equal(testnet.Must(os.ReadFile(path)), content) {
		t.Error("the export has changed the snapshot")
	}
}
