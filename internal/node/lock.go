package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/storage/recordlog"
)

// directoryLocks holds an exclusive lock on each of its open directories.
type directoryLocks []*os.File

// LockHome excludes a second process. It locks the home itself, so erasing or
// restoring the data directory does not release the lock. It also locks the data
// directory and its subdirectories, which links or mounts can share between homes.
func LockHome(h *home.Home) (io.Closer, error) {
	locks := new(directoryLocks)
	err := locks.lockDirectory(h.Directory, "another marrow process is running in this home")
	for _, name := range []string{"", replica.BlocksDirectory, replica.SlasherDirectory, home.HistoryDirectory} {
		path := filepath.Join(h.DataDirectory(), name)
		if err == nil {
			err = recordlog.MakeDirectory(vfs.Default, path)
		}
		if err == nil {
			err = locks.lockDirectory(path, "another marrow process is using this directory; give each home its own data directory")
		}
	}
	if err != nil {
		return nil, errors.Join(err, locks.Close())
	}
	return locks, nil
}

func (l *directoryLocks) lockDirectory(path, conflictMessage string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	*l = append(*l, directory)
	err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = errors.New(conflictMessage)
	}
	if err != nil {
		return fmt.Errorf("lock %s: %w", path, err)
	}
	return nil
}

// Close releases the locks. Closing alone would leave them to a child process that is between fork and exec.
func (l *directoryLocks) Close() (err error) {
	for _, directory := range *l {
		err = errors.Join(err, unix.Flock(int(directory.Fd()), unix.LOCK_UN), directory.Close())
	}
	return err
}
