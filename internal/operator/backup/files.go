package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

const (
	// workerCount leaves most cores of a validator's machine to the node.
	workerCount = 4
	bufferBytes = 1 << 20
	// syncIntervalBytes bounds the dirty pages of a file, which would delay a node's fsync on the same disk.
	syncIntervalBytes = 8 << 20
)

var bufferPool = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// ProgressFunc receives the current step, and the bytes that it has read. Calls can be concurrent.
type ProgressFunc func(step string, doneBytes int64)

// progress counts the bytes of one step.
type progress struct {
	step      string
	report    ProgressFunc
	doneBytes atomic.Int64
}

func (p *progress) addBytes(count int) {
	if doneBytes := p.doneBytes.Add(int64(count)); p.report != nil {
		p.report(p.step, doneBytes)
	}
}

// runForEach calls run concurrently, and returns its first error.
func runForEach[T any](ctx context.Context, elements []T, run func(context.Context, T) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for _, element := range elements {
		if groupContext.Err() == nil {
			group.Go(func() error { return run(groupContext, element) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// copyAndHash returns the size and the hash of input, without a path.
func copyAndHash(ctx context.Context, output io.Writer, input io.Reader, counter *progress) (file File, _ error) {
	buffer := bufferPool.Get().(*[bufferBytes]byte)
	defer bufferPool.Put(buffer)
	hasher := sha256.New()
	for ctx.Err() == nil {
		count, readErr := input.Read(buffer[:])
		if _, err := io.MultiWriter(hasher, output).Write(buffer[:count]); err != nil {
			return file, err
		}
		file.SizeBytes += int64(count)
		counter.addBytes(count)
		if errors.Is(readErr, io.EOF) {
			file.SHA256 = types.Hash(hasher.Sum(nil))
			return file, nil
		} else if readErr != nil {
			return file, readErr
		}
	}
	return file, ctx.Err()
}

// syncingWriter syncs its file every syncIntervalBytes.
type syncingWriter struct {
	file       *os.File
	dirtyBytes int
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	if w.dirtyBytes += count; err == nil && w.dirtyBytes >= syncIntervalBytes {
		w.dirtyBytes, err = 0, w.syncFile()
	}
	return count, err
}

// syncFile also evicts the file from the page cache, so that its verification reads the disk.
func (w *syncingWriter) syncFile() error {
	err := w.file.Sync()
	evictPages(w.file)
	return err
}

// writeFile creates path with mode 0600, and syncs it but not its directory.
func writeFile(ctx context.Context, path string, input io.Reader, counter *progress) (File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return File{}, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return File{}, err
	}
	writer := &syncingWriter{file: file}
	written, err := copyAndHash(ctx, writer, input, counter)
	if err == nil {
		err = writer.syncFile()
	}
	return written, errors.Join(err, file.Close())
}

// checkContent fails unless actual, the content at path, is expected.
func checkContent(path string, actual, expected File) error {
	if actual.SizeBytes != expected.SizeBytes {
		return fmt.Errorf("%s is truncated or damaged: it has %d bytes, expected %d",
			path, actual.SizeBytes, expected.SizeBytes)
	} else if actual.SHA256 != expected.SHA256 {
		return fmt.Errorf("%s is damaged: its SHA-256 is %v, expected %v", path, actual.SHA256, expected.SHA256)
	}
	return nil
}

// verifyFiles reads each of files at the result of locate.
func verifyFiles(ctx context.Context, files []File, locate func(path string) string, report ProgressFunc) error {
	counter := &progress{step: "verified", report: report}
	return runForEach(ctx, files, func(ctx context.Context, expected File) error {
		file, err := os.Open(locate(expected.Path))
		if err != nil {
			return err
		}
		defer file.Close()
		defer evictPages(file)
		actual, err := copyAndHash(ctx, io.Discard, file, counter)
		if err != nil {
			return err
		}
		return checkContent(file.Name(), actual, expected)
	})
}

// syncDirectories makes the entries of root, and of all directories below it, durable.
func syncDirectories(root string) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return recordlog.SyncDirectory(vfs.Default, path)
	})
}
