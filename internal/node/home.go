package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica/signer"
)

// DigestPath returns the file with which the node of h recognizes a restart that
// involved neither a reboot nor a restore (rule 12).
func DigestPath(h *home.Home) string {
	return buildTmpfsPath(h, fmt.Sprintf("%v %s", h.TransportKey.PublicKey(), h.Directory))
}

// GetDigestLinkPath returns the symbolic link to the last DigestPath of a validator's home, which
// outlasts a change of its transport key. It returns "" for an observer.
func GetDigestLinkPath(h *home.Home) string {
	if h.ValidatorKey == nil {
		return ""
	}
	return buildTmpfsPath(h, fmt.Sprintf("digest of vote key %v %s", h.ValidatorKey.PublicKey(), h.Directory))
}

// moveDigest renames the digest that linkPath names to path, and makes linkPath name that.
func moveDigest(linkPath, path string) error {
	if formerPath, err := os.Readlink(linkPath); err == nil {
		if formerPath == path {
			return nil
		}
		if err = os.Rename(formerPath, path); errors.Is(err, fs.ErrNotExist) {
			err = os.RemoveAll(path) // It is older than the last process, which has left no digest.
		}
		if err := errors.Join(err, os.Remove(linkPath)); err != nil {
			return err
		}
	}
	return os.Symlink(path, linkPath)
}

// listHaltMarkerPaths returns one path prefix per attribute of h. A restored home can have other
// keys or another directory, and stays halted if any attribute is unchanged.
func listHaltMarkerPaths(h *home.Home) []string {
	paths := []string{
		buildTmpfsPath(h, "directory "+h.Directory),
		buildTmpfsPath(h, fmt.Sprintf("transport key %v", h.TransportKey.PublicKey())),
	}
	if h.ValidatorKey != nil {
		paths = append(paths, buildTmpfsPath(h, fmt.Sprintf("vote key %v", h.ValidatorKey.PublicKey())))
	}
	return paths
}

// buildTmpfsPath returns a path that depends only on the user, the genesis of h and identity.
func buildTmpfsPath(h *home.Home, identity string) string {
	name := sha256.Sum256(fmt.Appendf(nil, "%v %s", h.Genesis.Hash(), identity))
	return fmt.Sprintf("/dev/shm/marrow-%d/%x", os.Getuid(), name)
}

// prepareTmpfs creates the directory of DigestPath and the link to that. It fails unless the directory is private and on tmpfs.
func prepareTmpfs(h *home.Home) error {
	path := DigestPath(h)
	directory := filepath.Dir(path)
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := checkPrivateTmpfs(directory); err != nil {
		return err
	}
	if linkPath := GetDigestLinkPath(h); linkPath != "" {
		if err := moveDigest(linkPath, path); err != nil && os.RemoveAll(path) == nil {
			return err // Without the link, a change of the transport key would leave a stale digest.
		}
	}
	return nil
}

// checkPrivateTmpfs allows the set-group-ID bit, which directory can inherit.
func checkPrivateTmpfs(directory string) error {
	var info unix.Stat_t
	if err := unix.Lstat(directory, &info); err != nil {
		return fmt.Errorf("stat %s: %w", directory, err)
	}
	if int(info.Uid) != os.Getuid() || info.Mode&(unix.S_IFMT|0o777) != unix.S_IFDIR|0o700 || !isOnTmpfs(directory) {
		return fmt.Errorf("%s has owner %d and mode %o, expected a directory on tmpfs with owner %d and mode 700",
			directory, info.Uid, info.Mode&0o777, os.Getuid())
	}
	return nil
}

// getTmpfsError returns nil once tmpfs has been usable in this process, and otherwise why it is not.
func (n *node) getTmpfsError() error { return *n.tmpfsErr.Load() }

// openDigest returns the digest on a file system that has no files, and takes none, while getTmpfsError fails.
// It still shows the markers of a halt that only this user can have written.
func (n *node) openDigest() signer.Digest {
	if n.tmpfsErr.Store(new(prepareTmpfs(n.home))); n.getTmpfsError() == nil {
		return signer.Digest{FS: vfs.Default, Path: DigestPath(n.home)}
	}
	n.options.Logger.Warn("the node cannot keep its digest on tmpfs", "error", n.getTmpfsError())
	return signer.Digest{Path: DigestPath(n.home), FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if err := n.getTmpfsError(); err != nil && !isOwnHaltMarker(op.Path, listHaltMarkerPaths(n.home)) {
			return fmt.Errorf("%w: %w", fs.ErrNotExist, err)
		}
		return nil
	}))}
}

// isOwnHaltMarker reports whether path starts with one of prefixes, whose directory only this user can write.
func isOwnHaltMarker(path string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool {
		var info unix.Stat_t
		return strings.HasPrefix(path, prefix) && unix.Lstat(filepath.Dir(prefix), &info) == nil &&
			int(info.Uid) == os.Getuid() && info.Mode&(unix.S_IFMT|0o122) == unix.S_IFDIR|0o100
	})
}

// waitForTmpfs tries once per slot to end the error of getTmpfsError.
func (n *node) waitForTmpfs() {
	for n.getTmpfsError() != nil {
		select {
		case <-time.After(n.replica.Context.Slot):
			n.tmpfsErr.Store(new(prepareTmpfs(n.home)))
		case <-n.loop.ctx.Done():
			return
		}
	}
}
