package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
)

type directoryBucket struct {
	fs   vfs.FS
	root string
}

// NewDirectoryBucket returns a bucket with one file per object. It never creates
// root, so that it writes nothing while root's file system is not mounted.
func NewDirectoryBucket(fs vfs.FS, root string) Bucket { return directoryBucket{fs, root} }

func (b directoryBucket) checkRoot() error {
	if _, err := b.fs.Stat(b.root); err != nil {
		// The cause is not wrapped: the objects are unreachable, not absent.
		return fmt.Errorf("archive directory is unavailable: %s", err.Error())
	}
	return nil
}

func (b directoryBucket) PutObject(ctx context.Context, name string, data []byte) error {
	path := b.fs.PathJoin(b.root, name)
	if err := errors.Join(ctx.Err(), b.checkRoot()); err != nil {
		return err
	}
	if err := recordlog.MakeDirectory(b.fs, b.fs.PathDir(path)); err != nil {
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
		err = b.fs.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, b.fs.Remove(temporaryPath))
	}
	return recordlog.SyncDirectory(b.fs, b.fs.PathDir(path))
}

func (b directoryBucket) GetRange(ctx context.Context, name string, offset, length int) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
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
