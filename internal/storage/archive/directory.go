package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
)

// maxDirectoryCalls bounds the threads that a hung file system can block.
const maxDirectoryCalls = 32

type directoryBucket struct {
	fs   vfs.FS
	root string
	// calls has one element per running call of the file system.
	calls chan struct{}
}

// NewDirectoryBucket returns a bucket with one file per object. It never creates
// root, so that it writes nothing while root's file system is not mounted.
func NewDirectoryBucket(fs vfs.FS, root string) Bucket {
	return directoryBucket{fs, root, make(chan struct{}, maxDirectoryCalls)}
}

// runCall returns the result of call, or an error when ctx ends. A system call cannot be
// canceled, so call then continues and keeps its element of b.calls.
func (b directoryBucket) runCall(ctx context.Context, call func() ([]byte, error)) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var data []byte
	var err error
	done := make(chan struct{})
	select {
	case b.calls <- struct{}{}:
		go func() {
			data, err = call()
			<-b.calls
			close(done)
		}()
	case <-ctx.Done():
	}
	select {
	case <-done:
		return data, err
	case <-ctx.Done():
		return nil, fmt.Errorf("archive directory %s does not respond: %w", b.root, ctx.Err())
	}
}

func (b directoryBucket) PutObject(ctx context.Context, name string, data []byte) error {
	_, err := b.runCall(ctx, func() ([]byte, error) { return nil, b.writeFile(name, data, b.fs.Rename) })
	return err
}

func (b directoryBucket) CreateObject(ctx context.Context, name string, data []byte) error {
	_, err := b.runCall(ctx, func() ([]byte, error) { return nil, b.writeFile(name, data, b.renameIfAbsent) })
	return err
}

func (b directoryBucket) renameIfAbsent(temporaryPath, path string) error {
	// link(2) fails with EPERM on a file system without hard links.
	if err := b.fs.Link(temporaryPath, path); errors.Is(err, fs.ErrPermission) {
		return errors.ErrUnsupported
	} else if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return b.fs.Remove(temporaryPath)
}

func (b directoryBucket) GetRange(ctx context.Context, name string, offset, length int) ([]byte, error) {
	return b.runCall(ctx, func() ([]byte, error) {
		data, err := b.readFile(name, offset, length)
		if recordlog.IsMediaError(err) {
			err = cmp.Or(b.checkRoot(), ErrDamaged)
		}
		return data, err
	})
}

func (b directoryBucket) checkRoot() error {
	if _, err := b.fs.Stat(b.root); err != nil {
		// The cause is not wrapped: the objects are unreachable, not absent.
		return fmt.Errorf("archive directory is unavailable: %s", err.Error())
	}
	return nil
}

// selectDirectoryMode lets the group in if it can write the root, which nodes with different user IDs then share.
func (b directoryBucket) selectDirectoryMode() fs.FileMode {
	const groupWriteBit = 0o020
	if info, err := b.fs.Stat(b.root); err == nil && info.Mode()&groupWriteBit != 0 {
		return 0o770
	}
	return 0o700
}

func (b directoryBucket) writeFile(name string, data []byte, rename func(temporaryPath, path string) error) error {
	path := b.fs.PathJoin(b.root, name)
	if err := b.checkRoot(); err != nil {
		return err
	}
	if err := recordlog.MakeDirectoryWithMode(b.fs, b.fs.PathDir(path), b.selectDirectoryMode()); err != nil {
		return err
	}
	// Several nodes can write one object at the same time.
	temporaryPath := path + "." + rand.Text() + recordlog.TemporarySuffix
	file, err := b.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, b.fs.Remove(temporaryPath))
	}
	return recordlog.SyncDirectory(b.fs, b.fs.PathDir(path))
}

func (b directoryBucket) readFile(name string, offset, length int) ([]byte, error) {
	file, err := b.fs.Open(b.fs.PathJoin(b.root, name))
	if err != nil {
		return nil, cmp.Or(b.checkRoot(), err)
	}
	defer file.Close()
	return readAtMost(io.NewSectionReader(file, int64(offset), int64(length)), length)
}

// readAtMost reads up to length bytes. length can come from a damaged object, so it
// sizes only a bounded first allocation.
func readAtMost(reader io.Reader, length int) ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, min(length, 2*partBytes)+bytes.MinRead))
	_, err := buffer.ReadFrom(io.LimitReader(reader, int64(length)))
	return buffer.Bytes(), err
}
