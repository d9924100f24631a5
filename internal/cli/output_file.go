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
	if f.path == "" || f.isDevice() {
		return nil
	}
	if err := f.checkReplaceable(); err != nil {
		return newUsageError("%w: pass another path with %s", err, f.flag)
	}
	temporary, err := f.createTemporary()
	if err != nil {
		return newUsageError("cannot write %s: %w: pass another path with %s", f.path, errors.Unwrap(err), f.flag)
	}
	return errors.Join(temporary.Close(), os.Remove(temporary.Name()))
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

// isDevice reports a path such as /dev/null or a named pipe.
func (f outputFile) isDevice() bool {
	info, err := os.Stat(f.path)
	return err == nil && !info.Mode().IsRegular() && !info.IsDir()
}

// createTemporary follows the umask, unlike os.CreateTemp.
func (f outputFile) createTemporary() (*os.File, error) {
	return os.OpenFile(filepath.Join(filepath.Dir(f.path), ".marrow-"+generateID()+".tmp"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
}

// write replaces a regular file atomically. It writes through a link or a device.
func (f outputFile) write(encode func(io.Writer) error) error {
	if info, err := os.Lstat(f.path); err == nil && !info.Mode().IsRegular() {
		file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
		if err != nil {
			return err
		}
		return errors.Join(writeBuffered(file, encode), file.Close())
	}
	file, err := f.createTemporary()
	if err != nil {
		return err
	}
	if err := errors.Join(writeBuffered(file, encode), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), f.path)
}

func (f outputFile) writeJSON(value any) error {
	return f.write(func(output io.Writer) error { return encodeJSON(output, value) })
}

func writeBuffered(output io.Writer, encode func(io.Writer) error) error {
	const bufferBytes = 64 << 10
	buffer := bufio.NewWriterSize(output, bufferBytes)
	return errors.Join(encode(buffer), buffer.Flush())
}
