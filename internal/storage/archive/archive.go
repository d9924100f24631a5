// Package archive keeps finalized blocks and index tables in a directory or an
// S3-compatible store. The store is not trusted: every write is read back, and every
// read is verified against a finalized header or a hash that the caller has kept.
// Objects depend only on the chain, so any number of nodes can share one archive.
package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/types"
)

const (
	// formatVersion is part of every object's name.
	formatVersion = 1
	// A request times out after baseTimeout plus its size at minBytesPerSecond.
	baseTimeout       = 10 * time.Second
	minBytesPerSecond = 256 << 10
	// maxAttempts bounds the reads, or the writes, of an object that is damaged.
	maxAttempts = 3
	// maxCachedRanges bounds the cache of verified ranges to about 16 MiB.
	maxCachedRanges = 1024
	probeContent    = "marrow archive\n"
)

// ErrDamaged reports an object that is absent or fails verification.
var ErrDamaged = errors.New("object is missing or damaged")

// Bucket stores named objects. It is safe for concurrent use.
type Bucket interface {
	// PutObject atomically and durably creates or replaces an object. It can still read
	// data after it has returned an error.
	PutObject(ctx context.Context, name string, data []byte) error
	// CreateObject is PutObject, but leaves an existing object as it is. Its error matches
	// errors.ErrUnsupported if the store has no such write.
	CreateObject(ctx context.Context, name string, data []byte) error
	// GetRange returns length bytes from offset on, or fewer at the object's end.
	// For an absent object its error matches fs.ErrNotExist, and for an unreadable one ErrDamaged.
	GetRange(ctx context.Context, name string, offset, length int) ([]byte, error)
}

// Archive is one network's objects in a Bucket. It is safe for concurrent use.
type Archive struct {
	bucket     Bucket
	prefix     string
	cache      *lru.Cache[objectRange, []byte]
	retryCount int
}

type objectRange struct {
	name           string
	offset, length int
}

// New returns the archive of the network with genesisHash. It makes no request.
func New(bucket Bucket, genesisHash types.Hash) *Archive {
	cache, _ := lru.New[objectRange, []byte](maxCachedRanges) // Only a size below 1 fails.
	return &Archive{bucket: bucket, prefix: fmt.Sprintf("%x/v%d/", genesisHash[:10], formatVersion), cache: cache}
}

// isLost reports whether a store has answered that it cannot return an object, which another write may repair.
func isLost(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) }

// readOnce returns the bytes of r if isValid accepts them.
func (a *Archive) readOnce(ctx context.Context, r objectRange, isValid func([]byte) bool) ([]byte, error) {
	var data []byte
	err := a.sendRequest(ctx, r.length, func(ctx context.Context) (err error) {
		data, err = a.bucket.GetRange(ctx, a.prefix+r.name, r.offset, r.length)
		return err
	})
	if isLost(err) || (err == nil && !isValid(data)) {
		err = ErrDamaged
	}
	if err != nil {
		return nil, fmt.Errorf("read %s from the archive: %w", r.name, err)
	}
	return data, nil
}

// readVerified is readOnce with retries, since data can be damaged in transit.
func (a *Archive) readVerified(ctx context.Context, r objectRange, isValid func([]byte) bool) (data []byte, err error) {
	for range maxAttempts {
		if data, err = a.readOnce(ctx, r, isValid); !errors.Is(err, ErrDamaged) {
			break
		}
	}
	return data, err
}

// readCached is readVerified for a small range that is often read again. The result is read-only.
func (a *Archive) readCached(ctx context.Context, r objectRange, isValid func([]byte) bool) ([]byte, error) {
	if data, isCached := a.cache.Get(r); isCached {
		return data, nil
	}
	data, err := a.readVerified(ctx, r, isValid)
	if err == nil {
		a.cache.Add(r, data)
	}
	return data, err
}

// storeObject returns nil only after it has read exactly data from the bucket. It
// writes nothing if another node has stored the object.
func (a *Archive) storeObject(ctx context.Context, name string, data []byte) error {
	for writeCount := 0; ; writeCount++ {
		_, err := a.readOnce(ctx, objectRange{name, 0, len(data) + 1}, func(stored []byte) bool { return bytes.Equal(stored, data) })
		if err == nil {
			return a.checkPartialRead(ctx, name, data)
		} else if !errors.Is(err, ErrDamaged) || writeCount == maxAttempts {
			return err
		}
		if err := a.writeObject(ctx, name, data); err != nil {
			return err
		}
	}
}

func (a *Archive) writeObject(ctx context.Context, name string, data []byte) error {
	err := a.sendRequest(ctx, len(data), func(ctx context.Context) error { return a.bucket.PutObject(ctx, a.prefix+name, data) })
	if err != nil {
		return fmt.Errorf("write %s to the archive: %w", name, err)
	}
	return nil
}

// checkPartialRead fails unless the store serves a range inside an object that has data, as receipts need.
func (a *Archive) checkPartialRead(ctx context.Context, name string, data []byte) error {
	const maxLength = 16
	part := objectRange{name, len(data) / 2, min(maxLength, len(data)/2)}
	_, err := a.readVerified(ctx, part, func(stored []byte) bool { return bytes.Equal(stored, data[part.offset:][:part.length]) })
	if errors.Is(err, ErrDamaged) {
		return fmt.Errorf("the archive has %s, but serves other bytes for its range from offset %d", name, part.offset)
	}
	return err
}

// Probe returns nil if the store serves a small object intact. It writes that object if it is absent.
func (a *Archive) Probe(ctx context.Context) error {
	return a.storeObject(ctx, "probe", []byte(probeContent))
}

// ProbeWrite returns nil if the store has taken a small object of the node with nodeKey, in this call or an earlier one with
// the same height. Each object has a new name, because a store with a retention policy can refuse to replace one.
func (a *Archive) ProbeWrite(ctx context.Context, nodeKey types.PublicKey, height uint64) error {
	return a.storeObject(ctx, fmt.Sprintf("probes/%x/%d", nodeKey[:8], height), []byte(probeContent))
}
