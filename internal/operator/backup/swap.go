package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/storage/recordlog"
)

// directorySwap replaces the content of a home by renames. Its paths are relative to root.
type directorySwap struct {
	root string
	// keptPaths are the directories that stay as they are.
	keptPaths []string
	// volumes are the directories that cannot be renamed: the home, mount points, symbolic links, and the
	// parents of those and of keptPaths. Each has a staging directory. Parents precede their children.
	volumes []string
}

// isWithin compares relative paths.
func isWithin(path, directory string) bool {
	return directory == "." || path == directory || strings.HasPrefix(path, directory+string(filepath.Separator))
}

func (s *directorySwap) isKept(path string) bool {
	return slices.ContainsFunc(s.keptPaths, func(kept string) bool { return isWithin(path, kept) })
}

func (s *directorySwap) joinPath(names ...string) string {
	return filepath.Join(s.root, filepath.Join(names...))
}

// locateStaged returns the path of a new file before commitFiles.
func (s *directorySwap) locateStaged(path string) string {
	volume := filepath.Dir(path)
	for !slices.Contains(s.volumes, volume) {
		volume = filepath.Dir(volume)
	}
	return s.joinPath(volume, stagingName, strings.TrimPrefix(filepath.Clean(path), volume+string(filepath.Separator)))
}

// createStaging finds the volumes, and gives each an empty staging directory.
func (s *directorySwap) createStaging() error {
	s.volumes = []string{"."}
	addVolume := func(path string) {
		for ; !slices.Contains(s.volumes, path); path = filepath.Dir(path) {
			s.volumes = append(s.volumes, path)
		}
	}
	for _, path := range s.keptPaths {
		addVolume(filepath.Dir(path))
	}
	for _, path := range volumePaths {
		if s.isKept(path) {
			continue
		}
		if isVolume, err := s.probeVolume(path); err != nil {
			return err
		} else if isVolume {
			addVolume(path)
		}
	}
	slices.SortFunc(s.volumes[1:], strings.Compare)
	err := s.removeStaging()
	for _, volume := range s.volumes {
		err = errors.Join(err, os.Mkdir(s.joinPath(volume, stagingName), 0o700))
	}
	return err
}

// probeVolume tries a rename into the parent of path, because a bind mount has the device number of its source.
func (s *directorySwap) probeVolume(path string) (bool, error) {
	info, err := os.Lstat(s.joinPath(path))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil || !info.IsDir() {
		return err == nil && info.Mode().Type() == fs.ModeSymlink, err
	}
	inner, outer := s.joinPath(path, stagingName), s.joinPath(filepath.Dir(path), stagingName)
	if err := errors.Join(os.RemoveAll(inner), os.RemoveAll(outer), os.Mkdir(inner, 0o700)); err != nil {
		return false, err
	}
	if err = os.Rename(inner, outer); errors.Is(err, syscall.EXDEV) {
		return true, os.Remove(inner)
	} else if err != nil {
		return false, err
	}
	return false, os.Remove(outer)
}

func (s *directorySwap) removeStaging() (err error) {
	for _, volume := range s.volumes {
		err = errors.Join(err, os.RemoveAll(s.joinPath(volume, stagingName)))
	}
	return err
}

// commitFiles moves the present files into the returned directories, and the staged ones into the home.
// config.toml leaves first and arrives last, so no node starts on a mixture after a crash.
func (s *directorySwap) commitFiles() (replacedDirectories []string, _ error) {
	if err := s.finishStaging(); err != nil {
		return nil, err
	}
	replacedName := replacedPrefix + time.Now().UTC().Format("20060102T150405.000Z")
	for _, volume := range s.volumes {
		replaced := s.joinPath(volume, replacedName)
		hasFiles, err := s.retireEntries(volume, replaced)
		if hasFiles {
			replacedDirectories = append(replacedDirectories, replaced)
		}
		if err != nil {
			return replacedDirectories, err
		}
	}
	for _, volume := range slices.Backward(s.volumes) {
		staging := s.joinPath(volume, stagingName)
		names, err := listEntryNames(staging)
		if err == nil {
			slices.Reverse(names)
			err = moveEntries(staging, s.joinPath(volume), names)
		}
		if err != nil {
			return replacedDirectories, err
		}
	}
	return replacedDirectories, s.removeStaging()
}

// finishStaging gives the staged files the owner of the home, and makes them durable.
func (s *directorySwap) finishStaging() error {
	rootInfo, err := os.Stat(s.root)
	if err != nil {
		return err
	}
	for _, volume := range s.volumes {
		staging := s.joinPath(volume, stagingName)
		// The staging directory keeps its owner and mode, so the node's user cannot change an entry meanwhile.
		err := filepath.WalkDir(staging, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || path == staging {
				return err
			}
			return home.CopyOwner(path, rootInfo)
		})
		if err := errors.Join(err, syncDirectories(staging)); err != nil {
			return err
		}
	}
	return nil
}

// retireEntries moves the content of volume into the new directory replaced, unless it has no file.
func (s *directorySwap) retireEntries(volume, replaced string) (hasFiles bool, _ error) {
	names, err := listEntryNames(s.joinPath(volume))
	if err != nil {
		return false, err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		path := filepath.Join(volume, name)
		info, err := os.Lstat(s.joinPath(path))
		if err == nil && info.IsDir() && isReservedName(name) {
			return true
		}
		return s.isKept(path) || slices.Contains(s.volumes, path) || removeEmptyTree(s.joinPath(path))
	})
	if len(names) == 0 {
		return false, nil
	}
	if err := os.Mkdir(replaced, 0o700); err != nil {
		return false, err
	}
	return true, moveEntries(s.joinPath(volume), replaced, names)
}

// removeEmptyTree removes the directories at and below path that have no file, and reports whether path was one.
func removeEmptyTree(path string) bool {
	if info, err := os.Lstat(path); err != nil || !info.IsDir() {
		return false
	}
	entries, _ := os.ReadDir(path) // Remove then fails.
	for _, entry := range entries {
		if !removeEmptyTree(filepath.Join(path, entry.Name())) {
			return false
		}
	}
	return os.Remove(path) == nil
}

// listEntryNames returns config.toml first.
func listEntryNames(directory string) ([]string, error) {
	names, err := vfs.Default.List(directory)
	if index := slices.Index(names, home.ConfigFile); index >= 0 {
		names[0], names[index] = names[index], names[0]
	}
	return names, err
}

// moveEntries renames durably, and overwrites nothing.
func moveEntries(from, to string, names []string) error {
	syncBoth := func() error {
		return errors.Join(recordlog.SyncDirectory(vfs.Default, to), recordlog.SyncDirectory(vfs.Default, from))
	}
	for index, name := range names {
		destination := filepath.Join(to, name)
		if _, err := os.Lstat(destination); err == nil {
			return fmt.Errorf("%s: %w", destination, fs.ErrExist)
		}
		if err := os.Rename(filepath.Join(from, name), destination); err != nil {
			return err
		}
		// Only the order of config.toml, which is first or last, matters.
		if index == 0 || index >= len(names)-2 {
			if err := syncBoth(); err != nil {
				return err
			}
		}
	}
	return nil
}
