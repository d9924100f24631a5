package blockstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/testing/testnet"
)

const testStatePath = "data/state"

func mustOpenStateFile(t testing.TB, fs vfs.FS, expected []byte) *StateFile {
	t.Helper()
	file, latest, err := OpenStateFile(fs, testStatePath)
	if err != nil || !bytes.Equal(latest, expected) || (latest == nil) != (expected == nil) {
		t.Fatalf("OpenStateFile returned %d bytes and %v, expected %d bytes", len(latest), err, len(expected))
	}
	return file
}

func TestStateFileSurvivesPowerLossAtEveryOperation(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(4, 4))
	var saved, saving []byte
	intercepted := interceptOperations(fs, func(errorfs.Op) error {
		for _, crashed := range listCrashes(fs, random) {
			_, latest, err := OpenStateFile(crashed, testStatePath)
			if err != nil || (!bytes.Equal(latest, saved) && !bytes.Equal(latest, saving)) {
				t.Fatalf("recovered %d bytes and %v, expected %d or %d bytes", len(latest), err, len(saved), len(saving))
			}
		}
		return nil
	})
	var file *StateFile
	for version := range 100 {
		if version%10 == 0 {
			file = mustOpenStateFile(t, intercepted, saved)
		}
		saving = bytes.Repeat([]byte{byte(version)}, random.IntN(4*statePageBytes))
		requireNoError(t, file.Save(saving))
		saved = saving
		mustOpenStateFile(t, fs.CrashClone(vfs.CrashCloneCfg{}), saved)
	}
}

func TestSaveCostsOneWriteAndOneSync(t *testing.T) {
	var operations []errorfs.OpKind
	file := mustOpenStateFile(t, interceptOperations(vfs.NewMem(), func(operation errorfs.Op) error {
		operations = append(operations, operation.Kind)
		return nil
	}), nil)
	requireNoError(t, file.Save([]byte("first")))
	operations = nil
	requireNoError(t, file.Save([]byte("second")))
	if expected := []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData}; !slices.Equal(operations, expected) {
		t.Fatalf("operations are %v, expected %v", operations, expected)
	}
}

// Kusama: nodes voted although their state could not be written.
func TestStateFileErrorIsSticky(t *testing.T) {
	for kind, injected := range map[errorfs.OpKind]error{errorfs.OpOpen: syscall.EMFILE, errorfs.OpFileWriteAt: syscall.ENOSPC, errorfs.OpFileSyncData: syscall.EIO} {
		pendingErr := injected
		file := mustOpenStateFile(t, interceptOperations(vfs.NewMem(), func(operation errorfs.Op) (err error) {
			if operation.Kind == kind {
				err, pendingErr = pendingErr, nil
			}
			return err
		}), nil)
		requireError(t, file.Save([]byte("first")), injected)
		requireError(t, file.Save([]byte("second")), injected)
	}
}

// tmkms, Teku: a torn or empty record must not read as "never signed".
func FuzzDamagedStateFileIsNeverNew(f *testing.F) {
	fs := vfs.NewMem()
	requireNoError(f, mustOpenStateFile(f, fs, nil).Save([]byte("record")))
	content := testnet.Must(fs.UnsafeGetFileDataBuffer(testStatePath))
	for _, seed := range [][]byte{content, {}, content[:20], content[:len(content)-1], make([]byte, len(content)), bytes.Replace(content, []byte("record"), []byte("rec0rd"), 1)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		fs := vfs.NewMem()
		writeFile(t, fs, testStatePath, content)
		file, latest, err := OpenStateFile(fs, testStatePath)
		if string(latest) != "record" && !errors.Is(err, ErrDamaged) {
			t.Fatalf("OpenStateFile returned %q and %v", latest, err)
		}
		requireNoError(t, file.Save([]byte("next")))
		mustOpenStateFile(t, fs, []byte("next"))
	})
}
