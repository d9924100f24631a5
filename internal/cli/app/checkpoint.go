package app

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica/trust"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func readCheckpoint(genesis *types.Genesis, path string) (*verify.Checkpoint, error) {
	return home.ParseFile(path, func(data []byte) (*verify.Checkpoint, error) { return verify.ParseCheckpoint(genesis, data) })
}

func (a *App) LoadVerifier(genesis *types.Genesis) (*verify.Verifier, error) {
	return a.StartLoadingVerifier()(genesis)
}

// StartLoadingVerifier decodes --checkpoint while the caller reads the genesis. The
// result returns the verifier of that checkpoint, or else of genesis.
func (a *App) StartLoadingVerifier() func(genesis *types.Genesis) (*verify.Verifier, error) {
	if a.CheckpointPath == "" {
		return func(genesis *types.Genesis) (*verify.Verifier, error) { return verify.New(genesis), nil }
	}
	var group errgroup.Group
	var checkpoint *verify.Checkpoint
	group.Go(func() (err error) {
		checkpoint, err = home.ParseFile(a.CheckpointPath, verify.DecodeCheckpoint)
		return err
	})
	return func(genesis *types.Genesis) (*verify.Verifier, error) {
		if err := group.Wait(); err != nil {
			return nil, err
		}
		verifier, err := verify.NewFromCheckpoint(genesis, checkpoint)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", a.CheckpointPath, err)
		}
		return verifier, nil
	}
}

// locateUserCheckpoint returns the file in which client commands keep the newest
// checkpoint of the network of genesis.
func locateUserCheckpoint(genesis *types.Genesis) (checkpointfile.File, error) {
	directory := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(directory) {
		userHome, err := os.UserHomeDir()
		if err != nil {
			return checkpointfile.File{}, err
		}
		directory = filepath.Join(userHome, ".local", "state")
	}
	return checkpointfile.File{FS: vfs.Default, Path: filepath.Join(directory, "marrow", fmt.Sprintf("checkpoint-%v.json", genesis.Hash()))}, nil
}

// ReadUserCheckpoint returns nil if the user has no accessible state directory, which
// saveUserCheckpoint reports.
func ReadUserCheckpoint(genesis *types.Genesis) (*verify.Checkpoint, error) {
	if file, err := locateUserCheckpoint(genesis); err == nil {
		if _, err := os.Stat(file.Path); err == nil {
			return file.Read(genesis)
		}
	}
	return nil, nil
}

// saveUserCheckpoint does nothing if the stored checkpoint is as new, or if another
// command is saving one.
func saveUserCheckpoint(genesis *types.Genesis, checkpoint *verify.Checkpoint) error {
	file, err := locateUserCheckpoint(genesis)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(file.Path), 0o700)
	}
	if err != nil {
		return err
	}
	lock, err := file.FS.Lock(file.Path + ".lock")
	if _, isOpenError := errors.AsType[*fs.PathError](err); isOpenError {
		return err
	} else if lock == nil {
		return nil
	}
	defer lock.Close()
	if stored, err := file.Read(genesis); err != nil || (stored != nil && stored.Era >= checkpoint.Era) {
		return err
	}
	return file.Write(checkpoint)
}

// configureTrust makes c verify from --checkpoint, or else from the user's own
// checkpoint, which it keeps current.
func (a *App) configureTrust(c *Connection) (err error) {
	genesis := c.Config.Genesis
	c.Config.OnCheckpoint = func(checkpoint *verify.Checkpoint) {
		c.ResetTimeout()
		if a.CheckpointPath != "" {
			return // One command's choice of trust does not bind later commands.
		}
		if err := saveUserCheckpoint(genesis, checkpoint); err != nil {
			a.PrintNote("Cannot save the trusted checkpoint; set XDG_STATE_HOME to a writable directory: %v", err)
		}
	}
	if c.DocumentVerifier, err = a.LoadVerifier(genesis); err != nil {
		return err
	}
	if c.Config.Verifier = c.DocumentVerifier; a.CheckpointPath != "" {
		return nil
	}
	stored, err := ReadUserCheckpoint(genesis)
	if stored != nil {
		c.Config.Verifier, err = verify.NewFromCheckpoint(genesis, stored)
	}
	return err
}

// StartPrefetch verifies the validator sets while a submission waits for its block.
func (c *Connection) StartPrefetch(ctx context.Context, writesReceipt bool) (stop func()) {
	var verifier *verify.Verifier
	if writesReceipt {
		verifier = c.DocumentVerifier
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	if c.Status.Finalized.Era > 0 {
		group.Go(func() { c.PrefetchSteps(ctx, verifier) })
	}
	return func() {
		cancel()
		group.Wait()
	}
}

// InstallCheckpoint makes the file at path the trusted checkpoint of h, unless h has
// a newer one. It returns the file that the node must use, which is in memory if h is
// read-only.
func InstallCheckpoint(h *home.Home, path string) (checkpointfile.File, error) {
	file := h.LocateCheckpoint(vfs.Default)
	given, err := ReadNodeCheckpoint(h.Genesis, path)
	if err != nil {
		return file, err
	}
	stored, err := file.Read(h.Genesis)
	if err == nil && stored != nil && stored.Header != nil {
		if err := types.CheckSameChain(stored.Header, given.Header); err != nil {
			return file, fmt.Errorf("%s contradicts %s: %w", path, file.Path, err)
		}
		if stored.Header.Height >= given.Header.Height {
			return file, nil
		}
	}
	if file.Write(given) == nil {
		return file, nil
	}
	file.FS = vfs.NewMem()
	return file, file.Write(given)
}

func ReadNodeCheckpoint(genesis *types.Genesis, path string) (*verify.Checkpoint, error) {
	checkpoint, err := readCheckpoint(genesis, path)
	if err == nil {
		_, err = trust.ConvertCheckpoint(genesis, checkpoint)
	}
	return checkpoint, err
}
