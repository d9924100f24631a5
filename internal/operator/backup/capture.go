package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"
)

const (
	captureTimeout       = time.Minute
	captureRetryInterval = 10 * time.Millisecond
)

// capture is the state of a home at one instant, which is a state that a crash can leave. It stays readable while
// the node prunes and merges: an open file outlives its removal, and an append changes no earlier byte.
type capture struct {
	*listing
	// opened has the files that were not copied before, or have changed since.
	opened []*capturedFile
}

type capturedFile struct {
	path string
	file *os.File
	// content is that of a file that the node overwrites in place. Of any other, the first sizeBytes count.
	content   []byte
	sizeBytes int64
}

// isOverwrittenInPlace is true only for small files. It omits the history tree, which the node recomputes.
func isOverwrittenInPlace(path string) bool {
	extension := filepath.Ext(path)
	return extension == ".index" || extension == ".era-index" || path == watermarksPath
}

// captureState opens no file that is unmodified since its entry in copied. The caller closes the result.
func (s *source) captureState(ctx context.Context, copied map[string]fs.FileInfo) (*capture, error) {
	for deadline := time.Now().Add(captureTimeout); ctx.Err() == nil; time.Sleep(captureRetryInterval) {
		captured := new(capture)
		err := captured.readSource(s, copied)
		if err == nil {
			return captured, nil
		}
		captured.closeFiles()
		if !errors.Is(err, errChanged) {
			return nil, err
		} else if time.Now().After(deadline) {
			return nil, fmt.Errorf("found no consistent state within %v, because %w: try again once it has caught up",
				captureTimeout, err)
		}
	}
	return nil, ctx.Err()
}

// readSource returns errChanged unless the listing, and the files that are overwritten in place, are
// the same before and after it takes the sizes.
func (c *capture) readSource(s *source, copied map[string]fs.FileInfo) (err error) {
	if c.listing, err = s.listFiles(); err != nil {
		return err
	}
	isOpened := map[string]bool{}
	for _, listed := range c.files {
		if isUnmodified(copied[listed.path], listed.info) {
			continue
		}
		file, err := s.openFile(listed)
		if err != nil {
			return err
		}
		c.opened, isOpened[listed.path] = append(c.opened, &capturedFile{path: listed.path, file: file}), true
	}
	for _, step := range []func(*capturedFile) error{
		(*capturedFile).readContent, (*capturedFile).readSize, (*capturedFile).compareContent,
	} {
		for _, opened := range c.opened {
			if err := step(opened); err != nil {
				return err
			}
		}
	}
	later, err := s.listFiles()
	if err != nil {
		return err
	} else if len(later.files) != len(c.files) {
		return errChanged
	}
	for index, before := range c.files {
		after := later.files[index]
		if before.path != after.path || !os.SameFile(before.info, after.info) ||
			(!isOpened[before.path] && !isUnmodified(before.info, after.info)) {
			return errChanged
		}
	}
	return nil
}

func (c *capture) closeFiles() {
	for _, opened := range c.opened {
		_ = opened.file.Close() // It is read-only.
	}
}

func (f *capturedFile) readContent() (err error) {
	if isOverwrittenInPlace(f.path) {
		f.content, err = io.ReadAll(io.NewSectionReader(f.file, 0, math.MaxInt64))
	}
	return err
}

func (f *capturedFile) readSize() error {
	info, err := f.file.Stat()
	if err == nil {
		f.sizeBytes = info.Size()
	}
	return err
}

func (f *capturedFile) compareContent() error {
	earlier := f.content
	if err := f.readContent(); err != nil || bytes.Equal(earlier, f.content) {
		return err
	}
	return errChanged
}

func (f *capturedFile) newReader() io.Reader {
	if isOverwrittenInPlace(f.path) {
		return bytes.NewReader(f.content)
	}
	return io.NewSectionReader(f.file, 0, f.sizeBytes)
}
