package digeststore

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"marlowe.example/marrow/internal/node/digeststore/postgrestest"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch"
	"marlowe.example/marrow/internal/testing/prerequisite"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var (
	firstID, secondID = types.IncarnationID{1}, types.IncarnationID{2}
	noDigest          types.Hash
)

// openStore returns a new client of one store, as another process or host has.
type openStore func(scope byte) signer.DigestStore

// storeKinds create an empty store.
var storeKinds = map[string]func(testing.TB) openStore{
	"tmpfs": func(t testing.TB) openStore {
		directory, err := os.MkdirTemp("/dev/shm", "marrow-test-")
		if err != nil {
			prerequisite.Skipf(t, "%v", err)
		}
		t.Cleanup(func() { os.RemoveAll(directory) })
		return func(scope byte) signer.DigestStore {
			return NewVolatile(filepath.Join(directory, types.Hash{scope}.String()), func() error { return nil })
		}
	},
	"directory": func(t testing.TB) openStore {
		directory := t.TempDir()
		return func(scope byte) signer.DigestStore { return NewDirectory(directory, types.Hash{scope}) }
	},
	"PostgreSQL": func(t testing.TB) openStore {
		server := postgrestest.StartServer(t)
		return func(scope byte) signer.DigestStore { return connectStore(t, server.URL, scope) }
	},
}

func requireSwap(t testing.TB, store signer.DigestStore, id types.IncarnationID, from, to types.Hash, expected error) {
	t.Helper()
	if err := store.SwapDigest(id, from, to); !errors.Is(err, expected) {
		t.Fatalf("swap from %.4s to %.4s returned %v, expected %v", from, to, err, expected)
	}
}

func requireDigest(t testing.TB, store signer.DigestStore, id types.IncarnationID, expected types.Hash) {
	t.Helper()
	if actual, err := store.LoadDigest(id); err != nil || actual != expected {
		t.Fatalf("digest is %.4s with error %v, expected %.4s", actual, err, expected)
	}
}

func requireError(t testing.TB, err error, expectedText string) {
	t.Helper()
	if err == nil || errors.Is(err, signer.ErrDigestMismatch) || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected a failure with %q", err, expectedText)
	}
}

func TestStoresKeepTheContract(t *testing.T) {
	for kind, createStore := range storeKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			open := createStore(t)
			if isPersistent := open(0).IsPersistent(); isPersistent == (kind == "tmpfs") {
				t.Errorf("IsPersistent is %t", isPersistent)
			}
			t.Run("one winner", func(t *testing.T) { checkConcurrentSwaps(t, open) })
			t.Run("swaps", func(t *testing.T) { checkSwaps(t, open) })
			t.Run("revocation", func(t *testing.T) { checkRevocation(t, open) })
			t.Run("halt", func(t *testing.T) { checkHalt(t, open) })
		})
	}
}

func checkSwaps(t *testing.T, open openStore) {
	store, first, second := open(1), types.Hash{1}, types.Hash{2}
	requireDigest(t, store, firstID, noDigest)
	requireSwap(t, store, firstID, first, second, signer.ErrDigestMismatch)
	requireSwap(t, store, firstID, noDigest, first, nil)
	for _, next := range []types.Hash{noDigest, first, second} {
		requireSwap(t, store, firstID, noDigest, next, signer.ErrDigestMismatch)
		requireSwap(t, store, firstID, second, next, signer.ErrDigestMismatch)
	}
	requireSwap(t, store, secondID, first, second, signer.ErrDigestMismatch)
	requireSwap(t, store, secondID, noDigest, noDigest, nil)
	requireDigest(t, store, secondID, noDigest)
	requireDigest(t, open(2), firstID, noDigest)
	requireSwap(t, open(1), firstID, first, second, nil)
	// A copy of the home has decided on the same record.
	requireSwap(t, store, firstID, first, second, signer.ErrDigestMismatch)
	requireSwap(t, store, firstID, second, second, nil)
	if store.IsPersistent() {
		requireSwap(t, store, secondID, noDigest, first, nil)
	}
	requireDigest(t, open(1), firstID, second)
	requireSwap(t, store, firstID, second, noDigest, nil)
	requireDigest(t, store, firstID, noDigest)
	requireSwap(t, store, firstID, second, first, signer.ErrDigestMismatch)
}

// All processes start together, so that they also race to create the tables or the file.
func checkConcurrentSwaps(t *testing.T, open openStore) {
	var stores []signer.DigestStore
	for range 8 {
		stores = append(stores, open(3))
	}
	var current types.Hash
	for round := range byte(30) {
		var winnerCount atomic.Int64
		var processes sync.WaitGroup
		next := types.Hash{round + 1}
		for _, store := range stores {
			processes.Go(func() {
				if err := store.SwapDigest(firstID, current, next); err == nil {
					winnerCount.Add(1)
				} else if !errors.Is(err, signer.ErrDigestMismatch) {
					t.Error(err)
				}
			})
		}
		if processes.Wait(); winnerCount.Load() != 1 {
			t.Fatalf("%d swaps have succeeded in round %d, expected 1", winnerCount.Load(), round)
		}
		current = next
	}
}

func checkRevocation(t *testing.T, open openStore) {
	store, otherScope, digest := open(6), open(7), types.Hash{1}
	name := testnet.Must(store.Identify())
	requireSwap(t, otherScope, firstID, noDigest, digest, nil)
	requireSwap(t, store, firstID, noDigest, digest, nil)
	testnet.Must(0, store.CheckWrite())
	testnet.Must(0, store.RevokeEntries(name, firstID))
	requireDigest(t, store, firstID, digest)
	testnet.Must(0, store.RevokeEntries(name, secondID))
	requireDigest(t, store, firstID, noDigest)
	requireDigest(t, otherScope, firstID, digest)
	if later := testnet.Must(open(6).Identify()); later != name || strings.Contains(name.Address, postgrestest.User) {
		t.Errorf("the names are %+v and %+v, expected equal ones without a user", name, later)
	}
	if !store.IsPersistent() { // The home has moved within its machine.
		testnet.Must(0, store.RevokeEntries(testnet.Must(otherScope.Identify()), firstID))
		requireDigest(t, otherScope, firstID, noDigest)
	}
}

func TestOtherDirectoryAtTheSamePathHasAnotherID(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "store")
	store, ids := NewDirectory(directory, types.Hash{}), map[string]bool{}
	for _, suffix := range []string{"-first", "-second"} {
		testnet.Must(0, os.Mkdir(directory, 0o700))
		ids[testnet.Must(store.Identify()).ID] = true
		testnet.Must(0, os.Rename(directory, directory+suffix))
	}
	if len(ids) != 2 {
		t.Errorf("the IDs are %v, expected 2", ids)
	}
}

func TestVolatileStoreRecreatesItsDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "removed")
	store := NewVolatile(filepath.Join(directory, "digest"), func() error { return os.MkdirAll(directory, 0o700) })
	requireDigest(t, store, firstID, noDigest)
	testnet.Must(0, store.CheckWrite())
	requireSwap(t, store, firstID, noDigest, types.Hash{1}, nil)
}

func TestFailCallsEndsWithResume(t *testing.T) {
	store := NewDirectory(t.TempDir(), types.Hash{})
	resume := store.FailCalls(errors.New("an earlier timeout"))
	requireError(t, store.CheckWrite(), "an earlier timeout")
	resume()
	testnet.Must(0, store.CheckWrite())
}

func checkHalt(t *testing.T, open openStore) {
	for _, record := range [][]byte{[]byte("first"), bytes.Repeat([]byte{0, 0xff}, forkwatch.MaxHaltRecordBytes/2)} {
		testnet.Must(0, open(4).StoreHalt(record))
		if actual := testnet.Must(open(4).LoadHalt()); !bytes.Equal(actual, record) {
			t.Errorf("the record has %d bytes, expected the %d stored ones", len(actual), len(record))
		}
	}
	if record := testnet.Must(open(5).LoadHalt()); record != nil {
		t.Errorf("another scope has a record of %d bytes, expected nil", len(record))
	}
}

func TestVolumeThatIsNotMountedIsAnError(t *testing.T) {
	store := NewDirectory(filepath.Join(t.TempDir(), "missing"), types.Hash{})
	_, digestErr := store.LoadDigest(firstID)
	_, haltErr := store.LoadHalt()
	for _, err := range []error{
		store.CheckWrite(), store.RevokeEntries(signer.StoreName{}, firstID),
		digestErr, haltErr, store.StoreHalt([]byte{1}),
		store.SwapDigest(firstID, noDigest, types.Hash{1}), store.SwapDigest(firstID, types.Hash{1}, types.Hash{2}),
	} {
		requireError(t, err, "no such file or directory")
	}
}

func TestDamageLosesADigestButKeepsAHalt(t *testing.T) {
	directory := t.TempDir()
	store := NewDirectory(directory, types.Hash{})
	requireSwap(t, store, firstID, noDigest, types.Hash{1}, nil)
	testnet.Must(0, store.StoreHalt([]byte("halt")))
	for _, content := range [][]byte{nil, {entryVersion}, bytes.Repeat([]byte{0xee}, 100)} {
		for _, entry := range testnet.Must(os.ReadDir(directory)) {
			testnet.Must(0, os.WriteFile(filepath.Join(directory, entry.Name()), content, 0o600))
		}
		requireDigest(t, store, firstID, noDigest)
		if record, err := store.LoadHalt(); record == nil && err == nil {
			t.Errorf("the halt is lost after its file became %x", content)
		}
	}
}

// Opening a FIFO blocks, as a call to a hung volume does.
func TestHungVolumeTimesOutAndRecovers(t *testing.T) {
	directory := t.TempDir()
	store := NewDirectory(directory, types.Hash{})
	store.timeout = 150 * time.Millisecond
	path := filepath.Join(directory, store.backend.(*fileStore).nameEntry(secondID))
	testnet.Must(0, unix.Mkfifo(path, 0o600))
	_, err := store.LoadDigest(secondID)
	requireError(t, err, "has not answered within 150ms")
	requireError(t, store.SwapDigest(firstID, noDigest, types.Hash{1}), "has not answered")
	testnet.Must(0, testnet.Must(os.OpenFile(path, os.O_WRONLY, 0)).Close())
	store.timeout = Timeout
	requireDigest(t, store, firstID, noDigest)
}

func TestCallBehindASilentOneFailsWithIt(t *testing.T) {
	for _, isCancelable := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store, startedAt := newPersistent(nil), time.Now()
			waitForEnd := func(ctx context.Context) error {
				<-map[bool]context.Context{false: t.Context(), true: ctx}[isCancelable].Done()
				return nil
			}
			go func() { _ = store.writeBackend(waitForEnd) }() // It times out too.
			time.Sleep(Timeout * 3 / 4)
			requireError(t, store.writeBackend(waitForEnd), "has not answered")
			if duration := time.Since(startedAt); duration > Timeout*11/10 {
				t.Errorf("the second call has failed after %v, expected %v", duration, Timeout)
			}
		})
	}
}

// BenchmarkSwap measures what each store adds to a signature.
func BenchmarkSwap(b *testing.B) {
	for _, kind := range []string{"tmpfs", "directory", "PostgreSQL"} {
		b.Run(kind, func(b *testing.B) {
			store, digest := storeKinds[kind](b)(0), types.Hash{1}
			requireSwap(b, store, firstID, noDigest, digest, nil)
			var durations []time.Duration
			for b.Loop() {
				next, startedAt := types.Hash{1, digest[1] + 1}, time.Now()
				requireSwap(b, store, firstID, digest, next, nil)
				digest, durations = next, append(durations, time.Since(startedAt))
			}
			slices.Sort(durations)
			b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-µs")
		})
	}
}

func TestEntriesAreOpenToTheUsersThatCanReplaceThem(t *testing.T) {
	for directoryMode, expected := range map[os.FileMode]os.FileMode{
		0o700: 0o600, 0o755: 0o600, 0o775: 0o660, 0o777: 0o666, 0o777 | os.ModeSticky: 0o600,
	} {
		directory := t.TempDir()
		testnet.Must(0, os.Chmod(directory, directoryMode))
		store := NewDirectory(directory, types.Hash{1})
		testnet.Must(store.Identify())
		requireSwap(t, store, firstID, noDigest, types.Hash{1}, nil)
		var modes []os.FileMode
		for _, file := range testnet.Must(os.ReadDir(directory)) {
			modes = append(modes, testnet.Must(file.Info()).Mode())
		}
		if !slices.Equal(modes, []os.FileMode{expected, expected}) {
			t.Errorf("directory mode %v: the entries have modes %v, expected %v for both", directoryMode, modes, expected)
		}
	}
}
