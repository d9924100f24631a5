package recordlog

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/testing/testnet"
)

var (
	version1 = Format{Name: "example", Version: 1}
	version2 = Format{Name: "example", Version: 2, Migrations: map[uint32]Migration{1: nil}}
	version3 = Format{Name: "example", Version: 3, Migrations: map[uint32]Migration{
		1: nil,
		2: func(payload []byte) ([]byte, error) { return append(payload, '!'), nil },
	}}
)

func requirePayload(t *testing.T, fs vfs.FS, format Format, expected string) {
	t.Helper()
	if payload, err := ReadFile(fs, "file", format); err != nil || string(payload) != expected {
		t.Fatalf("version %d reads %q with error %v, expected %q", format.Version, payload, err, expected)
	}
}

func TestRecordHasGoldenBytes(t *testing.T) {
	const expected = "01020304050607080000002004eff9596578616d706c6500000000000000000000000000000000000000000000000001"
	record, _ := encodeRecord(nil, marker{1, 2, 3, 4, 5, 6, 7, 8}, 0, version1.encode())
	if actual := hex.EncodeToString(record); actual != expected {
		t.Fatalf("format record is %s, expected %s", actual, expected)
	}
}

func TestReadingMigratesWithoutChangingTheFile(t *testing.T) {
	fs := vfs.NewMem()
	testnet.Must(0, WriteFile(fs, "file", version1, []byte("a")))
	requirePayload(t, fs, version3, "a!")
	requirePayload(t, fs, version1, "a")
}

func TestOlderVersionRefusesAMigratedFile(t *testing.T) {
	fs := vfs.NewMem()
	location := testnet.Must(testnet.Must(Open(fs, "file", version1, nil)).Append([]byte("a")))
	if payload := testnet.Must(testnet.Must(Open(fs, "file", version2, nil)).Read(location)); string(payload) != "a" {
		t.Fatalf("payload at the version 1 location is %q, expected a", payload)
	}
	if _, err := Open(fs, "file", version1, nil); !errors.Is(err, ErrFormatMismatch) {
		t.Fatalf("error is %v, expected %v", err, ErrFormatMismatch)
	}
}

func TestPowerLossDuringMigrationConvertsEachRecordOnce(t *testing.T) {
	fs := vfs.NewCrashableMem()
	testnet.Must(0, WriteFile(fs, "file", version1, []byte("a")))
	disks := []*vfs.MemFS{fs}
	testnet.Must(Open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		disks = append(disks, fs.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	})), "file", version3, nil))
	for _, disk := range disks {
		testnet.Must(Open(disk, "file", version3, nil))
		requirePayload(t, disk, version3, "a!")
	}
}

// vfs.File.SyncTo is an fdatasync outside ext4, which would block the voting path.
func TestWritebackNeverSyncs(t *testing.T) {
	log := testnet.Must(Open(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if slices.Contains([]errorfs.OpKind{errorfs.OpFileSyncTo, errorfs.OpFileSyncData}, operation.Kind) {
			t.Errorf("writeback called sync operation %v", operation.Kind)
		}
		return nil
	})), t.TempDir()+"/file", version1, nil))
	defer log.Close()
	log.file = fullSyncFile{log.file}
	testnet.Must(log.Append(bytes.Repeat([]byte{1}, 2*writebackBytes)))
	testnet.Must(0, log.StartWriteback(WritebackAsync))
}

// fullSyncFile is a file outside ext4.
type fullSyncFile struct{ vfs.File }

func (f fullSyncFile) SyncTo(int64) (bool, error) { return true, f.SyncData() }
