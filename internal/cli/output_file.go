package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

const maxMarkerOffsetBytes = 64 << 10

// outputFile is a file that a command writes at its end.
type outputFile struct {
	flag, path string
	// marker occurs near the start of every file of this kind. A file without it
	// is never replaced, because it may be a key or a payment file.
	marker string
}

// checkWritable fails before anything is sent if write would fail afterwards.
func (f outputFile) checkWritable() error {
	if f.path == "" || f.findStream() != nil {
		return nil
	}
	info, err := os.Stat(f.path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		err = checkCreatable(resolveLinks(f.path))
	case err != nil:
	case info.Mode()&os.ModeNamedPipe != 0: // Closing it would end its reader's input.
	case info.Mode().IsRegular() && info.Size() > 0 && f.checkReplaceable() != nil:
		return newUsageError("%w: pass another path with %s", f.checkReplaceable(), f.flag)
	default:
		var file *os.File
		if file, err = os.OpenFile(f.path, os.O_WRONLY, 0); err == nil {
			err = file.Close()
		}
	}
	if pathErr, isPathError := errors.AsType[*os.PathError](err); isPathError {
		return newUsageError("cannot write %s: %w: pass another path with %s", f.path, pathErr.Err, f.flag)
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
func (f outputFile) findStream() *os.File {
	info, err := os.Stat(f.path)
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if streamInfo, streamErr := stream.Stat(); err == nil && streamErr == nil && os.SameFile(info, streamInfo) {
			return stream
		}
	}
	return nil
}

func (f outputFile) checkReplaceable() error {
	existing, err := os.Open(f.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer existing.Close()
	prefix, err := io.ReadAll(io.LimitReader(existing, maxMarkerOffsetBytes))
	if err == nil && len(prefix) > 0 && !bytes.Contains(prefix, []byte(f.marker)) {
		return fmt.Errorf("%s exists and is another kind of file", f.path)
	}
	return err
}

// createTemporary creates a file beside path. It follows the umask, unlike os.CreateTemp.
func createTemporary(path string) (*os.File, error) {
	directory, _ := filepath.Split(path)
	return os.OpenFile(directory+".marrow-"+generateID()+".tmp", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
}

// write replaces a regular file atomically if its directory allows that. It overwrites any other
// file, such as a link's target, a device, a mount point, or a file in a read-only directory.
func (f outputFile) write(encode func(io.Writer) error) error {
	if stream := f.findStream(); stream != nil {
		return writeBuffered(stream, encode)
	}
	if info, err := os.Lstat(f.path); err != nil || info.Mode().IsRegular() {
		if isReplaced, err := f.replaceAtomically(encode); isReplaced || err != nil {
			return err
		}
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(writeBuffered(file, encode), file.Close())
}

// replaceAtomically returns false and no error if the directory does not allow it.
func (f outputFile) replaceAtomically(encode func(io.Writer) error) (isReplaced bool, err error) {
	if file, createErr := createTemporary(f.path); createErr == nil {
		err = errors.Join(writeBuffered(file, encode), file.Sync(), file.Close())
		if isReplaced = err == nil && os.Rename(file.Name(), f.path) == nil; !isReplaced {
			err = errors.Join(err, os.Remove(file.Name()))
		}
	}
	return isReplaced, err
}

func (f outputFile) writeJSON(value any) error {
	return f.write(func(output io.Writer) error { return encodeJSON(output, value) })
}

func writeBuffered(output io.Writer, encode func(io.Writer) error) error {
	const bufferBytes = 64 << 10
	buffer := bufio.NewWriterSize(output, bufferBytes)
	return errors.Join(encode(buffer), buffer.Flush())
}
