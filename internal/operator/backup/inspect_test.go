package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/rollback"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestBackupNamesDamagedKeysAndGenesisFiles(t *testing.T) {
	// swapSecret leaves a valid key file whose secret is another.
	swapSecret := func(f *fixture, name string) {
		content := testnet.Must(os.ReadFile(f.home.ResolvePath(name)))
		secret := testnet.Must(home.ParseKeyFile(content)).SecretKey
		f.writeFile(name, string(bytes.Replace(content, []byte(secret), []byte("01"+secret[2:62]+"01"), 1)))
	}
	removeFile := func(f *fixture, name string) { f.requireNoError(os.Remove(f.home.ResolvePath(name))) }
	for expectedText, editHome := range map[string]func(*fixture){
		"not a key file":           func(f *fixture) { f.writeFile(home.ValidatorKeyFile, "\x00\x00") },
		"validator.key is missing": func(f *fixture) { removeFile(f, home.ValidatorKeyFile) },
		"transport.key is missing": func(f *fixture) { removeFile(f, home.TransportKeyFile) },
		"does not match public":    func(f *fixture) { swapSecret(f, home.TransportKeyFile) },
		"trusted checkpoint":       func(f *fixture) { f.writeFile(home.CheckpointFile, "{") },
	} {
		t.Run(expectedText, func(t *testing.T) {
			f := newFixture(t)
			editHome(f)
			if damage := f.createBackup().Damage; len(damage) != 1 || !strings.Contains(damage[0], expectedText) {
				t.Errorf("the damage is %q, expected %q", damage, expectedText)
			}
		})
	}
	f := createFixture(t)
	f.writeFile(types.GenesisBalancesFile, "intact")
	f.writeFile(types.GenesisIDsFile, "damaged")
	manifest := f.createBackup()
	f.home.Genesis.Predecessor = new(types.Predecessor)
	for _, file := range manifest.Files {
		if file.Path == types.GenesisBalancesFile {
			f.home.Genesis.Predecessor.BalancesHash = file.SHA256
		}
	}
	f.requireNoError(manifest.inspectCopy(t.Context(), f.home))
	if len(manifest.Damage) != 1 || !strings.Contains(manifest.Damage[0], types.GenesisIDsFile) {
		t.Errorf("the damage is %q, expected only %s", manifest.Damage, types.GenesisIDsFile)
	}
}

func TestDataOfABackupIsMarkedWithoutItsManifest(t *testing.T) {
	f := newFixture(t)
	store := testnet.Must(blockstore.Open(vfs.Default, filepath.Join(f.home.Directory, blocksDirectory), f.home.Genesis))
	f.requireNoError(store.Close())
	f.writeFile(rollback.BackupHeightPath, "99")
	f.createBackup()
	testnet.Must(Verify(t.Context(), f.backupDirectory, nil, nil))
	copied, scheme := &home.Home{Directory: t.TempDir(), Genesis: f.home.Genesis}, bls.NewScheme()
	f.requireNoError(os.CopyFS(copied.DataDirectory(), os.DirFS(filepath.Join(f.backupDirectory, home.DataSubdirectory))))
	f.requireError(rollback.CheckBackup(copied, scheme, 0), rollback.BackupHeightPath)
	f.requireNoError(rollback.CheckBackup(copied, scheme, 1))
	f.restoreBackup()
	f.requireNoError(rollback.CheckBackup(f.home, scheme, 0))
}

func TestObserverWithAnEncryptedKeyIsIntactAndItsRestoreIsRecorded(t *testing.T) {
	f := newFixture(t)
	key := testnet.New(testnet.Config{}).DeriveKey("observer", 0)
	for _, name := range []string{home.ValidatorKeyFile, home.TransportKeyFile} {
		f.requireNoError(os.Remove(f.home.ResolvePath(name)))
	}
	f.requireNoError(home.WriteSigningKey(f.home.ResolvePath(home.TransportKeyFile), key, "passphrase"))
	store := testnet.Must(blockstore.Open(vfs.Default, filepath.Join(f.home.Directory, blocksDirectory), f.home.Genesis))
	f.requireNoError(store.Close())
	f.writeFile(rollback.RestoredHeightPath, "99")
	if manifest := f.createBackup(); len(manifest.Damage)+len(manifest.Gaps) > 0 {
		t.Fatalf("the damage is %q and the gaps are %q, expected none", manifest.Damage, manifest.Gaps)
	}
	f.restoreBackup()
	f.requireError(rollback.CheckRestore(f.home, 0), "shows a restore")
	f.requireNoError(rollback.CheckRestore(f.home, 1))
}
