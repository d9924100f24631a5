package check

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/base/codec"
)

const (
	maxConcurrentPartitions = 8
	// Beyond maxPartitionCount, partitions grow instead, because each write of the buffers opens all files.
	maxPartitionCount     = 1024
	valuesPerAllocation   = 256
	compressionBlockBytes = 64 << 10
)

// spillLimits bound the memory for transfers and status samples. They do not affect a verdict.
type spillLimits struct {
	// partitionBytes is the size of a shard's compressed transfer streams per partition.
	partitionBytes int64
	// partitionSlots is the time range of a partition of status samples.
	partitionSlots int
	// bufferBytes is the size at which a spill writes its buffers.
	bufferBytes int
}

var defaultSpillLimits = spillLimits{partitionBytes: 1 << 20, partitionSlots: 32, bufferBytes: 16 << 20}

var encodingBuffers = sync.Pool{New: func() any { return new([]byte) }}

// spillConfig is shared by the spills of one check, which removes directory at its end.
type spillConfig struct {
	spillLimits
	directory string
}

// spill groups values by partition number, in one temporary file each. It is safe for concurrent use.
type spill[T any, P codec.Pointer[T]] struct {
	pathPrefix     string
	maxBufferBytes int

	mutex       sync.Mutex
	buffers     map[uint64][]byte
	bufferBytes int
	hasFile     map[uint64]bool

	// writeMutex is locked after mutex, and stays locked while other goroutines fill the next buffers.
	writeMutex sync.Mutex
	compressor *s2.Writer
	writeErr   error
}

func newSpill[T any, P codec.Pointer[T]](config spillConfig, name string) *spill[T, P] {
	return &spill[T, P]{
		pathPrefix: filepath.Join(config.directory, name+"-"), maxBufferBytes: config.bufferBytes,
		buffers: map[uint64][]byte{}, hasFile: map[uint64]bool{},
		compressor: s2.NewWriter(nil, s2.WriterConcurrency(1), s2.WriterBlockSize(compressionBlockBytes)),
	}
}

func (s *spill[T, P]) getPath(partition uint64) string {
	return s.pathPrefix + strconv.FormatUint(partition, 10)
}

// addValue appends value to partition. After a write error, every read of a partition fails.
func (s *spill[T, P]) addValue(partition uint64, value P) {
	encoded := encodingBuffers.Get().(*[]byte)
	defer encodingBuffers.Put(encoded)
	*encoded = codec.Append((*encoded)[:0], value)
	s.mutex.Lock()
	s.buffers[partition] = append(s.buffers[partition], *encoded...)
	if s.bufferBytes += len(*encoded); s.bufferBytes < s.maxBufferBytes {
		s.mutex.Unlock()
		return
	}
	buffers := s.buffers
	s.buffers, s.bufferBytes = make(map[uint64][]byte, len(buffers)), 0
	for partition := range buffers {
		s.hasFile[partition] = true
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Unlock()
	for partition, buffer := range buffers {
		if s.writeErr == nil {
			s.writeErr = s.appendToFile(partition, buffer)
		}
	}
}

func (s *spill[T, P]) appendToFile(partition uint64, data []byte) error {
	file, err := os.OpenFile(s.getPath(partition), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	s.compressor.Reset(file)
	return errors.Join(s.compressor.EncodeBuffer(data), s.compressor.Close(), file.Close())
}

// takePartition removes partition, and returns its values in the order of their addition.
// It must not run during addValue.
func (s *spill[T, P]) takePartition(partition uint64) ([]*T, error) {
	s.mutex.Lock()
	buffer, hasFile, writeErr := s.buffers[partition], s.hasFile[partition], s.writeErr
	delete(s.buffers, partition)
	delete(s.hasFile, partition)
	s.bufferBytes -= len(buffer)
	s.mutex.Unlock()
	values, err := s.decodePartition(partition, buffer, hasFile, writeErr)
	if hasFile && err == nil {
		err = os.Remove(s.getPath(partition))
	}
	return values, err
}

// readPartition returns the values of partition, and keeps them. It must not run during a change.
func (s *spill[T, P]) readPartition(partition uint64) ([]*T, error) {
	return s.decodePartition(partition, s.buffers[partition], s.hasFile[partition], s.writeErr)
}

func (s *spill[T, P]) decodePartition(partition uint64, buffer []byte, hasFile bool, err error) ([]*T, error) {
	var data bytes.Buffer
	if hasFile && err == nil {
		err = s.readFile(partition, &data)
	}
	var decoder listDecoder[T, P]
	if err := errors.Join(err, codec.Decode(data.Bytes(), &decoder), codec.Decode(buffer, &decoder)); err != nil {
		return nil, fmt.Errorf("temporary file in TMPDIR: %w", err)
	}
	return decoder.values, nil
}

func (s *spill[T, P]) readFile(partition uint64, output *bytes.Buffer) error {
	file, err := os.Open(s.getPath(partition))
	if err != nil {
		return err
	}
	_, err = output.ReadFrom(s2.NewReader(file, s2.ReaderMaxBlockSize(compressionBlockBytes)))
	return errors.Join(err, file.Close())
}

// listPartitions returns the partitions that have values, in ascending order.
func (s *spill[T, P]) listPartitions() []uint64 {
	s.mutex.Lock()
	partitions := slices.AppendSeq(slices.Collect(maps.Keys(s.hasFile)), maps.Keys(s.buffers))
	s.mutex.Unlock()
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

// drainPartitions takes each partition that has values, and calls visit concurrently.
func (s *spill[T, P]) drainPartitions(visit func(partition uint64, values []*T)) error {
	partitions := s.listPartitions()
	return visitPartitions(uint64(len(partitions)), func(index uint64) error {
		values, err := s.takePartition(partitions[index])
		if err == nil {
			visit(partitions[index], values)
		}
		return err
	})
}

// visitPartitions calls visit concurrently for the numbers below partitionCount, and returns the first error.
func visitPartitions(partitionCount uint64, visit func(partition uint64) error) error {
	var group errgroup.Group
	group.SetLimit(min(maxConcurrentPartitions, runtime.GOMAXPROCS(0)))
	for partition := range partitionCount {
		group.Go(func() error { return visit(partition) })
	}
	return group.Wait()
}

// listDecoder appends to values until the input ends.
type listDecoder[T any, P codec.Pointer[T]] struct{ values []*T }

func (d *listDecoder[T, P]) Code(c *codec.Coder) {
	for unused := []T(nil); c.HasInput(); unused = unused[1:] {
		if len(unused) == 0 {
			unused = make([]T, valuesPerAllocation)
		}
		P(&unused[0]).Code(c)
		d.values = append(d.values, &unused[0])
	}
}
