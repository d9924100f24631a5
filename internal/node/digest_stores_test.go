package node

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node/digeststore"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/testing/prerequisite"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestTmpfsDirectoryMustBePrivate(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "marrow-test-")
	defer os.Remove(directory)
	if err != nil || !isOnTmpfs(directory) {
		prerequisite.Skipf(t, "/dev/shm is no writable tmpfs")
	}
	for mode, isUsable := range map[fs.FileMode]bool{0o700: true, fs.ModeSetgid | 0o700: true, 0o770: false} {
		testnet.Must(0, os.Chmod(directory, mode))
		if err := checkPrivateTmpfs(directory); (err == nil) != isUsable {
			t.Errorf("mode %v: the error is %v", mode, err)
		}
	}
}

// silentStore fails each call after digeststore.Timeout, except for the first LoadHalt after repairedAt.
type silentStore struct {
	signer.DigestStore
	repairedAt time.Time
}

func (*silentStore) CheckWrite() error {
	time.Sleep(digeststore.Timeout)
	return errors.New("no answer")
}

func (s *silentStore) LoadHalt() ([]byte, error) {
	if time.Now().Before(s.repairedAt) {
		return nil, s.CheckWrite()
	}
	s.repairedAt = time.Now().Add(time.Hour)
	return []byte("halt"), nil
}

func newStartingNode(t *testing.T) *node {
	network := testnet.New(testnet.Config{Stakes: []uint64{1}})
	return &node{
		home:    &home.Home{Directory: t.TempDir(), Genesis: network.Genesis, TransportKey: network.TransportKeys[0]},
		options: Options{FS: vfs.Default, Logger: slog.New(slog.DiscardHandler)}, loop: &eventLoop{ctx: t.Context()},
		persistentStore: digeststore.NewDirectory(t.TempDir(), types.Hash{}),
	}
}

func TestStartWithASilentStoreHasOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, startedAt := newStartingNode(t), time.Now()
		finishStart := testnet.Must(n.waitForStore(&signer.Stores{Persistent: new(silentStore)}))
		if _, err := n.persistentStore.LoadHalt(); err == nil || time.Since(startedAt) > storeBootTimeout {
			t.Errorf("the wait took %v, and the next call returned %v", time.Since(startedAt), err)
		}
		finishStart()
		testnet.Must(n.persistentStore.LoadHalt())
	})
}

func TestRestoredNodeStartsOnlyWithTheHaltRecordOfItsStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newStartingNode(t)
		testnet.Must(0, os.MkdirAll(n.home.DataDirectory(), 0o700))
		for _, path := range signer.ListRestoreMarkers(filepath.Join(n.home.DataDirectory(), replica.WatermarksFile)) {
			testnet.Must(0, os.WriteFile(path, nil, 0o600))
		}
		stores := signer.Stores{Persistent: &silentStore{repairedAt: time.Now().Add(10 * storeBootTimeout)}}
		testnet.Must(n.waitForStore(&stores))
		if record, err := stores.Persistent.LoadHalt(); string(record) != "halt" {
			t.Errorf("the start gets the record %q and the error %v, expected the halt", record, err)
		}
	})
}
