package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/storage/recordlog"
)

// source selects the files of a home that belong in its backup.
type source struct {
	directory string
	stores    externalStores
	skipsData bool
	// followsOnlyVolumes lists links among publicFiles as links, so a dangling one is no error.
	followsOnlyVolumes bool
}

// listing has the regular files and the symbolic links of a source, by ascending path in each directory.
type listing struct {
	files []listedFile
	links []Link
	// storePaths are the external stores inside the home.
	storePaths []string
}

type listedFile struct {
	path string
	info fs.FileInfo
}

func (s *source) listFiles() (*listing, error) {
	listed := new(listing)
	return listed, s.listDirectory(".", listed)
}

func (s *source) listDirectory(directory string, listed *listing) error {
	entries, err := os.ReadDir(filepath.Join(s.directory, directory))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if s.isExcluded(path, entry) {
			continue
		}
		if err := s.listEntry(path, listed); err != nil {
			return err
		}
	}
	return nil
}

func (s *source) isExcluded(path string, entry fs.DirEntry) bool {
	return (entry.IsDir() && isReservedName(entry.Name())) || strings.HasSuffix(path, recordlog.TemporarySuffix) ||
		path == ManifestFile || (s.skipsData && path == home.DataSubdirectory)
}

func (s *source) listEntry(path string, listed *listing) error {
	fullPath := filepath.Join(s.directory, path)
	info, err := os.Lstat(fullPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The node has removed it since the directory was read.
	}
	isFollowed := slices.Contains(volumePaths, path) || (!s.followsOnlyVolumes && slices.Contains(publicFiles, path))
	if err == nil && isFollowed {
		info, err = os.Stat(fullPath)
	}
	switch {
	case err != nil:
		return err
	case s.stores.hasDirectory(info) && slices.Contains(volumePaths, path):
		return fmt.Errorf("%s is also the archive or the digest store, expected separate directories", fullPath)
	case s.stores.hasDirectory(info):
		listed.storePaths = append(listed.storePaths, path)
	case info.IsDir():
		return s.listDirectory(path, listed)
	case info.Mode().IsRegular():
		listed.files = append(listed.files, listedFile{path: path, info: info})
	case info.Mode().Type() == fs.ModeSymlink:
		target, err := os.Readlink(fullPath)
		listed.links = append(listed.links, Link{Path: path, Target: target})
		return err
	}
	return nil
}

// errChanged reports that the node has created, replaced or removed a file since a listing.
var errChanged = errors.New("the node changes its files")

// openFile returns the file that the listing has found, or errChanged.
func (s *source) openFile(listed listedFile) (*os.File, error) {
	file, err := os.Open(filepath.Join(s.directory, listed.path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errChanged
	} else if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && !os.SameFile(info, listed.info) {
		err = errChanged
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// isUnmodified compares two results of stat. earlier may be nil.
func isUnmodified(earlier, later fs.FileInfo) bool {
	return earlier != nil && os.SameFile(earlier, later) &&
		earlier.Size() == later.Size() && earlier.ModTime().Equal(later.ModTime())
}
