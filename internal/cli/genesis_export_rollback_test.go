package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/cli/nodecmd"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/rollback"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/verify"
)

func TestExportRefusesAHomeThatWasRolledBack(t *testing.T) {
	t.Chdir(t.TempDir())
	b := newHomeBuilder(testchain.New(testnet.New(testnet.Config{UseRealBLS: true})))
	b.StoreTransfer("kept")
	for _, directory := range []string{"validator", "observer", "trusting", "backup"} {
		b.writeHome(directory)
	}
	b.StoreTransfer("lost")
	b.writeHome("recovered")
	checkpoint := &verify.Checkpoint{GenesisHash: b.GenesisHash, Header: &b.Tip.Header, Validators: b.Ledger.Registry().Set.Validators()}
	testnet.Must(0, os.WriteFile("validator/"+rollback.MarkerPath, nil, 0o600))
	testnet.Must(0, os.WriteFile("backup/"+rollback.BackupManifestFile, nil, 0o600))
	for _, directory := range []string{"observer", "recovered"} {
		testnet.Must(0, os.WriteFile(directory+"/"+rollback.RestoredHeightPath, []byte("1"), 0o600))
	}
	for _, directory := range []string{"trusting", "recovered"} {
		testnet.Must(0, (&home.Home{Directory: directory}).LocateCheckpoint(vfs.Default).Write(checkpoint))
	}
	for directory, expectedText := range map[string]string{
		"validator": rollback.MarkerPath, "observer": rollback.RestoredHeightPath, "trusting": "block 2 is final",
		"backup": rollback.BackupManifestFile,
	} {
		if err := runExport(t, "--height 1 --home "+directory); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("the export of %s returned %v, expected %q", directory, err, expectedText)
		}
	}
	if err := runOffline(t, nodecmd.NewAuditCommand, "trusting"); err == nil || !strings.Contains(err.Error(), "block 2 is final") {
		t.Errorf("the audit returned %v, expected the missing block 2", err)
	}
	testnet.Must(0, runExport(t, "--height 1 --home recovered"))

	// A halted node finalizes no block after its backup.
	testnet.Must(0, os.WriteFile("backup/data/fork.halted", nil, 0o600))
	if err := rollback.CheckBackup(&home.Home{Directory: "backup", Genesis: b.Genesis}, b.Scheme, 1); err != nil {
		t.Errorf("the backup of a halted node gives the error %v, expected none", err)
	}
}

// A backup of 6412435f has only its manifest as a marker, so its data equals that of a node that stopped at its height.
func TestExportRefusesTheDataOfAnEarlierReleasesBackup(t *testing.T) {
	const title = "`genesis export` accepts the `data` of an earlier release's backup."
	knownissue.ExpectFailure(t, title, "the export of the copy succeeded", func(t *testing.T) {
		t.Chdir(t.TempDir())
		b := newHomeBuilder(testchain.New(testnet.New(testnet.Config{UseRealBLS: true})))
		b.StoreTransfer("kept")
		b.writeHome("backup")
		testnet.Must(0, os.WriteFile("backup/"+rollback.BackupManifestFile, nil, 0o600))
		b.StoreTransfer("lost")
		testnet.Must(0, os.CopyFS("copy/"+home.DataSubdirectory, os.DirFS("backup/"+home.DataSubdirectory)))
		testnet.Must(0, os.Link("backup/"+home.GenesisFile, "copy/"+home.GenesisFile))
		if err := runExport(t, "--height 1 --home copy"); err == nil {
			t.Errorf("the export of the copy succeeded without block %d, expected a refusal", b.Tip.Header.Height)
		}
	})
}
