package recordlog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const testPath = "log"

var testFormat = Format{Name: "test", Version: 1}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openAndScan(t testing.TB, fs vfs.FS) (log *Log, payloads []string) {
	t.Helper()
	log, err := Open(fs, testPath, testFormat, func(_ Location, payload []byte) error {
		payloads = append(payloads, string(payload))
		return nil
	})
	requireNoError(t, err)
	return log, payloads
}

func appendPayloads(t testing.TB, log *Log, payloads ...string) (last Location) {
	t.Helper()
	for _, payload := range payloads {
		var err error
		last, err = log.Append([]byte(payload))
		requireNoError(t, err)
	}
	return last
}

func encodeFile(t testing.TB, payloads ...string) []byte {
	fs := vfs.NewMem()
	log, _ := openAndScan(t, fs)
	appendPayloads(t, log, payloads...)
	content, err := fs.UnsafeGetFileDataBuffer(testPath)
	requireNoError(t, err)
	return content
}

func newFileSystem(t testing.TB, content []byte) vfs.FS {
	fs := vfs.NewMem()
	file, err := fs.Create(testPath, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt(content, 0)
	requireNoError(t, err)
	return fs
}

// scanAndExtend returns the records in content, and checks that a record appended
// after them is found on the next scan.
func scanAndExtend(t *testing.T, content []byte) []string {
	t.Helper()
	fs := newFileSystem(t, content)
	log, before := openAndScan(t, fs)
	appendPayloads(t, log, "appended")
	if _, after := openAndScan(t, fs); !slices.Contains(after, "appended") {
		t.Fatalf("records after an append are %q; before it they were %q", after, before)
	}
	return before
}

func TestDamageLosesOnlyTheAffectedRecords(t *testing.T) {
	payloads := []string{"first", "", "third record", "fourth"}
	content := encodeFile(t, payloads...)
	for offset := range content {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 0x10
		var expectedAfterFlip, expectedAfterTruncation []string
		start := FirstOffset
		for _, payload := range payloads {
			end := start + FrameBytes + len(payload)
			if offset < start || offset >= end {
				expectedAfterFlip = append(expectedAfterFlip, payload)
			}
			if start = end; end <= offset {
				expectedAfterTruncation = append(expectedAfterTruncation, payload)
			}
		}
		if actual := scanAndExtend(t, flipped); !slices.Equal(actual, expectedAfterFlip) {
			t.Errorf("flip at offset %d: records are %q, expected %q", offset, actual, expectedAfterFlip)
		}
		if actual := scanAndExtend(t, content[:offset]); !slices.Equal(actual, expectedAfterTruncation) {
			t.Errorf("truncation at offset %d: records are %q, expected %q", offset, actual, expectedAfterTruncation)
		}
	}
}

func TestRecordThatCompletesATornOneIsFound(t *testing.T) {
	for missingBytes := 1; missingBytes < markerBytes; missingBytes++ {
		fs := vfs.NewMem()
		log, _ := openAndScan(t, fs)
		appendPayloads(t, log, "torn"+string(log.marker[:missingBytes]))
		content, err := fs.UnsafeGetFileDataBuffer(testPath)
		requireNoError(t, err)
		scanAndExtend(t, content[:len(content)-missingBytes])
	}
}

func TestScanFindsMarkerAcrossSearchWindows(t *testing.T) {
	for length := markerSearchBytes - 2*FrameBytes; length < markerSearchBytes; length++ {
		content := encodeFile(t, strings.Repeat("x", length), "next")
		content[FirstOffset]++
		if actual := scanAndExtend(t, content); !slices.Equal(actual, []string{"next"}) {
			t.Fatalf("found %d records after a damaged one of %d bytes, expected 1", len(actual), length)
		}
	}
}

func TestPayloadCannotImitateRecord(t *testing.T) {
	forged, _ := encodeRecord(nil, marker{1}, FirstOffset+FrameBytes, []byte("forged"))
	content := encodeFile(t, string(forged))
	content[FirstOffset+checksumOffset]++
	if actual := scanAndExtend(t, content); len(actual) > 0 {
		t.Fatalf("scan returned %q from inside a damaged record", actual)
	}
}

func TestPowerLossKeepsSyncedRecords(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log, _ := openAndScan(t, fs)
	unsynced := strings.Repeat("u", 3*pageBytes)
	appendPayloads(t, log, "synced")
	requireNoError(t, log.Sync())
	appendPayloads(t, log, unsynced, unsynced, unsynced)
	for percent := range 101 {
		_, actual := openAndScan(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, uint64(percent)))}))
		if actual = slices.DeleteFunc(actual, func(payload string) bool { return payload == unsynced }); !slices.Equal(actual, []string{"synced"}) {
			t.Fatalf("with %d%% of the unsynced pages, the other records are %q", percent, actual)
		}
	}
}

func TestWriteFileIsAtomicAndDurable(t *testing.T) {
	const path = "parent/child/file"
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	checkCrash := func(expected ...string) {
		for _, percent := range []int{0, 50, 100} {
			payload, err := ReadFile(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), path, testFormat)
			if err != nil || !slices.Contains(expected, string(payload)) {
				t.Fatalf("ReadFile returned %q, %v; expected one of %q", payload, err, expected)
			}
		}
	}
	requireNoError(t, MakeDirectory(fs, fs.PathDir(path)))
	if _, err := ReadFile(fs, path, testFormat); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("ReadFile of an absent file returned %v", err)
	}
	requireNoError(t, WriteFile(fs, path, testFormat, []byte("old")))
	requireNoError(t, WriteFile(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		checkCrash("old", "new")
		return nil
	})), path, testFormat, []byte("new")))
	checkCrash("new")
}

func TestSyncErrorIsSticky(t *testing.T) {
	var injected error
	log, _ := openAndScan(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return injected })))
	appendPayloads(t, log, "record")
	injected = syscall.EIO
	firstErr := log.Sync()
	injected = nil
	_, appendErr := log.Append(nil)
	for _, err := range []error{firstErr, appendErr, log.Sync()} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("error is %v, expected EIO", err)
		}
	}
}

func TestOtherFormatIsRefused(t *testing.T) {
	for _, format := range []Format{{Name: "other", Version: 1}, {Name: "test", Version: 2}} {
		if _, err := Open(newFileSystem(t, encodeFile(t)), testPath, format, nil); err == nil || errors.Is(err, ErrDamaged) {
			t.Errorf("Open with format %v returned %v, expected a format error", format, err)
		}
	}
}

func TestStaleLocationDoesNotMatchNewRecord(t *testing.T) {
	oldLog, _ := openAndScan(t, vfs.NewMem())
	recreatedLog, _ := openAndScan(t, vfs.NewMem())
	appendPayloads(t, recreatedLog, "new")
	if payload, err := recreatedLog.Read(appendPayloads(t, oldLog, "old")); !errors.Is(err, ErrDamaged) {
		t.Fatalf("Read returned %q, %v; expected ErrDamaged", payload, err)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(encodeFile(f, "first", "second"))
	f.Add(make([]byte, 100))
	f.Fuzz(func(t *testing.T, content []byte) { scanAndExtend(t, content) })
}
