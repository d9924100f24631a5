package app

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
)

const maxMarkerOffsetBytes = 64 << 10

// directorySyncFS is a variable so that a test can observe the fsync.
var directorySyncFS vfs.FS = vfs.Default

// OutputFile is a file that a command writes at its end.
type OutputFile struct {
	Flag, Path string
	// Marker occurs near the start of every file of this kind. A file without it
	// is never replaced, because it may be a key or a payment file.
	Marker string
}

// CheckWritable fails before anything is sent if write would fail afterwards.
func (f OutputFile) CheckWritable() error {
	if f.Path == "" || f.findStream() != nil {
		return nil
	}
	info, err := os.Stat(f.Path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		err = checkCreatable(resolveLinks(f.Path))
	case err != nil:
	case info.Mode()&os.ModeNamedPipe != 0: // Closing it would end its reader's input.
	case info.Mode().IsRegular() && info.Size() > 0 && f.checkReplaceable() != nil:
		return NewUsageError("%w: pass another path with %s", f.checkReplaceable(), f.Flag)
	default:
		var file *os.File
		if file, err = os.OpenFile(f.Path, os.O_WRONLY, 0); err == nil {
			err = file.Close()
		}
	}
	if pathErr, isPathError := errors.AsType[*os.PathError](err); isPathError {
		return NewUsageError("cannot write %s: %w: pass another path with %s", f.Path, pathErr.Err, f.Flag)
	}
	return err
}

// checkCreatable does not create path itself, which a watcher of its directory would take for a result.
func checkCreatable(path string) error {
	temporary, err := createTemporary(path)
	if err != nil {
		return err
	}
	return errors.Join(temporary.Close(), os.Remove(temporary.Name()))
}

// resolveLinks returns the path at which opening path creates a file. os.Stat has found no loop in it.
func resolveLinks(path string) string {
	for {
		target, err := os.Readlink(path)
		if err != nil {
			return path
		}
		if !filepath.IsAbs(target) {
			directory, _ := filepath.Split(path)
			target = directory + target
		}
		path = target
	}
}

// findStream returns standard output or standard error if f names it. Opening it again would overwrite other output.
func (f OutputFile) findStream() *os.File {
	info, err := os.Stat(f.Path)
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if streamInfo, streamErr := stream.Stat(); err == nil && streamErr == nil && os.SameFile(info, streamInfo) {
			return stream
		}
	}
	return nil
}

func (f OutputFile) checkReplaceable() error {
	existing, err := os.Open(f.Path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer existing.Close()
	prefix, err := io.ReadAll(io.LimitReader(existing, maxMarkerOffsetBytes))
	if err == nil && len(prefix) > 0 && !bytes.Contains(prefix, []byte(f.Marker)) {
		return fmt.Errorf("%s exists and is another kind of file", f.Path)
	}
	return err
}

// createTemporary creates a file beside path. It follows the umask, unlike os.CreateTemp.
func createTemporary(path string) (*os.File, error) {
	directory, _ := filepath.Split(path)
	return os.OpenFile(directory+".marrow-"+GenerateID()+".tmp", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
}

// Write replaces a regular file atomically and durably if its directory allows that. It overwrites any other
// file, such as a link's target, a device, a mount point, or a file in a read-only directory.
func (f OutputFile) Write(encode func(io.Writer) error) error {
	if stream := f.findStream(); stream != nil {
		return WriteBuffered(stream, encode)
	}
	if info, err := os.Lstat(f.Path); err != nil || info.Mode().IsRegular() {
		if isReplaced, err := f.replaceAtomically(encode); isReplaced || err != nil {
			return err
		}
	}
	file, err := os.OpenFile(f.Path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(WriteBuffered(file, encode), file.Close())
}

// replaceAtomically returns false and no error if the directory does not allow it.
func (f OutputFile) replaceAtomically(encode func(io.Writer) error) (isReplaced bool, err error) {
	if file, createErr := createTemporary(f.Path); createErr == nil {
		err = errors.Join(WriteBuffered(file, encode), file.Sync(), file.Close())
		if isReplaced = err == nil && os.Rename(file.Name(), f.Path) == nil; !isReplaced {
			err = errors.Join(err, os.Remove(file.Name()))
		} else {
			// Windows, some network file systems and a directory without read permission refuse this. The file is complete.
			_ = recordlog.SyncDirectory(directorySyncFS, filepath.Dir(f.Path))
		}
	}
	return isReplaced, err
}

func (f OutputFile) WriteJSON(value any) error {
	return f.Write(func(output io.Writer) error { return EncodeJSON(output, value) })
}

func WriteBuffered(output io.Writer, encode func(io.Writer) error) error {
	const bufferBytes = 64 << 10
	buffer := bufio.NewWriterSize(output, bufferBytes)
	return errors.Join(encode(buffer), buffer.Flush())
}

// previousSuffix ends the name of an earlier run's results, until this run has written its own.
const previousSuffix = ".previous"

func (f OutputFile) LocatePrevious() OutputFile {
	f.Path += previousSuffix
	return f
}

// HasMarker reports whether f is a regular file of its kind.
func (f OutputFile) HasMarker() bool {
	info, err := os.Stat(f.Path)
	return err == nil && info.Mode().IsRegular() && info.Size() > 0 && f.findStream() == nil && f.checkReplaceable() == nil
}

// MoveToPrevious does nothing unless f is a file of its kind. It empties a file that it cannot remove, or that a
// symbolic link names. It keeps no copy if the path of that cannot be written, since a run reproduces its results.
func (f OutputFile) MoveToPrevious() (err error) {
	if !f.HasMarker() {
		return nil
	}
	if previous := f.LocatePrevious(); previous.CheckWritable() == nil {
		err = previous.Write(func(output io.Writer) error {
			source, err := os.Open(f.Path)
			if err != nil {
				return err
			}
			_, err = io.Copy(output, source)
			return errors.Join(err, source.Close())
		})
	}
	if _, linkErr := os.Readlink(f.Path); err == nil && (linkErr == nil || os.Remove(f.Path) != nil) {
		err = os.Truncate(f.Path, 0)
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil // A concurrent run has moved it.
	}
	return WithExitCode(ExitUsage, err)
}
