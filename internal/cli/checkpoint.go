package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica/trust"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func (a *app) newCheckpointCommand() *cobra.Command {
	return a.newCommand("checkpoint", "Print the verified current validator set, for --checkpoint", func(ctx context.Context, _ []string) error {
		return a.callWithGenesis(ctx, func(ctx context.Context, c *connection) error {
			checkpoint, err := c.GetCheckpoint(ctx)
			if err != nil {
				return err
			}
			return a.printJSON(checkpoint)
		})
	})
}

func readCheckpoint(genesis *types.Genesis, path string) (*verify.Checkpoint, error) {
	return home.ParseFile(path, func(data []byte) (*verify.Checkpoint, error) { return verify.ParseCheckpoint(genesis, data) })
}

func (a *app) loadVerifier(genesis *types.Genesis) (*verify.Verifier, error) {
	return a.startLoadingVerifier()(genesis)
}

// startLoadingVerifier decodes --checkpoint while the caller reads the genesis. The
// result returns the verifier of that checkpoint, or else of genesis.
func (a *app) startLoadingVerifier() func(genesis *types.Genesis) (*verify.Verifier, error) {
	if a.checkpointPath == "" {
		return func(genesis *types.Genesis) (*verify.Verifier, error) { return verify.New(genesis), nil }
	}
	var group errgroup.Group
	var checkpoint *verify.Checkpoint
	group.Go(func() (err error) {
		checkpoint, err = home.ParseFile(a.checkpointPath, verify.DecodeCheckpoint)
		return err
	})
	return func(genesis *types.Genesis) (*verify.Verifier, error) {
		if err := group.Wait(); err != nil {
			return nil, err
		}
		verifier, err := verify.NewFromCheckpoint(genesis, checkpoint)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", a.checkpointPath, err)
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

// readUserCheckpoint returns nil if the user has no accessible state directory, which
// saveUserCheckpoint reports.
func readUserCheckpoint(genesis *types.Genesis) (*verify.Checkpoint, error) {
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
func (a *app) configureTrust(c *connection) (err error) {
	genesis := c.config.Genesis
	c.config.OnCheckpoint = func(checkpoint *verify.Checkpoint) {
		c.resetTimeout()
		if a.checkpointPath != "" {
			return // One command's choice of trust does not bind later commands.
		}
		if err := saveUserCheckpoint(genesis, checkpoint); err != nil {
			a.printNote("Cannot save the trusted checkpoint; set XDG_STATE_HOME to a writable directory: %v", err)
		}
	}
	if c.documentVerifier, err = a.loadVerifier(genesis); err != nil {
		return err
	}
	if c.config.Verifier = c.documentVerifier; a.checkpointPath != "" {
		return nil
	}
	stored, err := readUserCheckpoint(genesis)
	if stored != nil {
		c.config.Verifier, err = verify.NewFromCheckpoint(genesis, stored)
	}
	return err
}

// startPrefetch verifies the validator sets while a submission waits for its block.
func (c *connection) startPrefetch(ctx context.Context, writesReceipt bool) (stop func()) {
	var verifier *verify.Verifier
	if writesReceipt {
		verifier = c.documentVerifier
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	if c.status.Finalized.Era > 0 {
		group.Go(func() { c.PrefetchSteps(ctx, verifier) })
	}
	return func() {
		cancel()
		group.Wait()
	}
}

// installCheckpoint makes the file at path the trusted checkpoint of h, unless h has
// a newer one. It returns the file that the node must use, which is in memory if h is
// read-only.
func installCheckpoint(h *home.Home, path string) (checkpointfile.File, error) {
	file := h.LocateCheckpoint(vfs.Default)
	given, err := readNodeCheckpoint(h.Genesis, path)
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

func readNodeCheckpoint(genesis *types.Genesis, path string) (*verify.Checkpoint, error) {
	checkpoint, err := readCheckpoint(genesis, path)
	if err == nil {
		_, err = trust.ConvertCheckpoint(genesis, checkpoint)
	}
	return checkpoint, err
}
