// Package record defines the history that marrow-lab writes and its checker
// reads: a directory with run.json, genesis.json and one compressed file
// per Stream. Everywhere, a "node" is an index in Manifest.Nodes, and
// amounts that are numbers are minor units.
package record

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	fastjson "github.com/segmentio/encoding/json"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/base/codec"
)

const (
	maxLineBytes    = 256 << 20
	fileBufferBytes = 256 << 10
	// A larger window finds few further matches among random IDs and accounts.
	compressionWindowBytes = 128 << 10
	chunkHeaderBytes       = 4

	jsonSuffix, binarySuffix = ".jsonl.gz", ".bin.zst"
)

// Stream names a file with values of T: gzipped JSON lines or, for a binaryValue, Zstandard-compressed
// chunks that each follow their 32-bit size. A missing file is empty.
type Stream[T any] string

var chunkBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (s Stream[T]) isBinary() bool {
	_, isBinary := any((*T)(nil)).(binaryValue)
	return isBinary
}

func (s Stream[T]) getName() string { return string(s) }

func (s Stream[T]) getFileName() string {
	if s.isBinary() {
		return string(s) + binarySuffix
	}
	return string(s) + jsonSuffix
}

// Read yields the stream's values in directory. An error is the last element.
func (s Stream[T]) Read(directory string) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		path := filepath.Join(directory, s.getFileName())
		if err := s.scanFile(path, yield); err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield(nil, fmt.Errorf("%s: %w", path, err))
		}
	}
}

func (s Stream[T]) scanFile(path string, yield func(*T, error) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if s.isBinary() {
		return scanChunks(bufio.NewReaderSize(file, fileBufferBytes), yield)
	}
	return scanLines(bufio.NewReaderSize(file, fileBufferBytes), yield)
}

// scanChunks decodes on another goroutine, a few chunks ahead of yield.
func scanChunks[T any](compressed io.Reader, yield func(*T, error) bool) error {
	const maxDecodedChunks = 16
	chunks, stopped := make(chan chunk[T], maxDecodedChunks), make(chan struct{})
	var decoder errgroup.Group
	decoder.Go(func() error {
		defer close(chunks)
		return decodeChunks(compressed, chunks, stopped)
	})
	for values := range chunks {
		for index := range values {
			if !yield(&values[index], nil) {
				close(stopped)
				_ = decoder.Wait() // After a false result, yield must not get an error either.
				return nil
			}
		}
	}
	return decoder.Wait()
}

func decodeChunks[T any](compressed io.Reader, chunks chan<- chunk[T], stopped <-chan struct{}) error {
	reader, err := zstd.NewReader(compressed, zstd.WithDecoderConcurrency(2))
	if err != nil {
		return err
	}
	defer reader.Close()
	var buffer bytes.Buffer
	for chunkIndex := 0; ; chunkIndex++ {
		var header [chunkHeaderBytes]byte
		if _, err := io.ReadFull(reader, header[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		buffer.Reset()
		var values chunk[T]
		_, err := io.CopyN(&buffer, reader, int64(binary.BigEndian.Uint32(header[:])))
		if err := cmp.Or(err, codec.Decode(buffer.Bytes(), &values)); err != nil {
			return fmt.Errorf("chunk %d: %w", chunkIndex, err)
		}
		select {
		case chunks <- values:
		case <-stopped:
			return nil
		}
	}
}

func scanLines[T any](compressed io.Reader, yield func(*T, error) bool) error {
	reader, err := gzip.NewReader(compressed)
	if err != nil {
		return err
	}
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxLineBytes)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		value := new(T)
		if err := fastjson.Unmarshal(scanner.Bytes(), value); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if !yield(value, nil) {
			return nil
		}
	}
	return scanner.Err()
}

// ReadAll returns all of the stream's values in directory.
func (s Stream[T]) ReadAll(directory string) ([]T, error) {
	var values []T
	for value, err := range s.Read(directory) {
		if err != nil {
			return nil, err
		}
		values = append(values, *value)
	}
	return values, nil
}

// SumTransferStreamBytes returns the compressed size of the streams in directory that grow with the load.
func SumTransferStreamBytes(directory string) (totalBytes int64, err error) {
	for _, stream := range []namedStream{Transactions, Requests, Lookups, Entries, FinalReceipts, Notices} {
		if info, err := os.Stat(filepath.Join(directory, stream.getFileName())); err == nil {
			totalBytes += info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	return totalBytes, nil
}

// Append writes values consecutively. Writer.Close reports any error.
func (s Stream[T]) Append(w *Writer, values ...T) {
	buffer := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(buffer)
	var err error
	if s.isBinary() {
		*buffer = codec.Append(append((*buffer)[:0], make([]byte, chunkHeaderBytes)...), (*chunk[T])(&values))
		binary.BigEndian.PutUint32(*buffer, uint32(len(*buffer)-chunkHeaderBytes))
	} else {
		lines := bytes.NewBuffer((*buffer)[:0])
		encoder := json.NewEncoder(lines)
		for index := range values {
			err = cmp.Or(err, encoder.Encode(&values[index]))
		}
		*buffer = lines.Bytes()
	}
	output := w.openFile(s)
	output.mutex.Lock()
	defer output.mutex.Unlock()
	if output.err = cmp.Or(output.err, err); output.err == nil {
		_, output.err = output.compressor.Write(*buffer)
	}
}

func (s Stream[T]) printLines(output io.Writer, directory string) error {
	buffer := bufio.NewWriterSize(output, fileBufferBytes)
	encoder := json.NewEncoder(buffer)
	for value, err := range s.Read(directory) {
		if err == nil {
			err = encoder.Encode(value)
		}
		if err != nil {
			return errors.Join(buffer.Flush(), err)
		}
	}
	return buffer.Flush()
}

// PrintStream writes the values of the stream called name in directory as JSON lines.
func PrintStream(output io.Writer, directory, name string) error {
	var names []string
	for _, stream := range streams {
		if names = append(names, stream.getName()); stream.getName() == name {
			return stream.printLines(output, directory)
		}
	}
	return fmt.Errorf("stream is %q, expected one of %v", name, names)
}

// Writer writes the streams of one history. It is safe for concurrent use.
type Writer struct {
	directory string
	mutex     sync.Mutex
	files     map[string]*streamFile
}

type streamFile struct {
	mutex      sync.Mutex
	file       *os.File
	buffer     *bufio.Writer
	compressor io.WriteCloser
	err        error
}

// namedStream is a Stream of any type.
type namedStream interface {
	getName() string
	getFileName() string
	isBinary() bool
	printLines(output io.Writer, directory string) error
}

// streams lists every stream.
var streams = []namedStream{
	Transactions, Requests, Lookups, Proofs, Statuses, Votes, Resources, OpeningBalances, ClosingBalances, Blocks,
	EarlierHashes, Entries, Eras, ExportedEvidence, ForkReports, Faults, ProcessEvents, Submissions, Operations,
	FinalReceipts, Notices, RefusedProofs,
}

// OpenStreams creates all files now, instead of at their first line. During a load,
// connections to nodes that do not answer may hold every free file descriptor.
func (w *Writer) OpenStreams() {
	for _, stream := range streams {
		w.openFile(stream)
	}
}

// NewWriter creates directory, which must not hold a history yet.
func NewWriter(directory string) (*Writer, error) {
	for _, name := range []string{ManifestFile, GenesisFile} {
		if _, err := os.Stat(filepath.Join(directory, name)); err == nil {
			return nil, fmt.Errorf("cannot record a history in %s: it already contains %s", directory, name)
		}
	}
	return &Writer{directory: directory, files: map[string]*streamFile{}}, os.MkdirAll(directory, 0o755)
}

func (w *Writer) openFile(stream namedStream) *streamFile {
	name := stream.getName()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.files[name] == nil {
		output := new(streamFile)
		if output.file, output.err = os.Create(filepath.Join(w.directory, stream.getFileName())); output.err == nil {
			output.buffer = bufio.NewWriterSize(output.file, fileBufferBytes)
			output.compressor, output.err = newCompressor(output.buffer, stream)
		}
		w.files[name] = output
	}
	return w.files[name]
}

func newCompressor(output io.Writer, stream namedStream) (io.WriteCloser, error) {
	if !stream.isBinary() {
		return gzip.NewWriterLevel(output, gzip.BestSpeed)
	}
	return zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(compressionWindowBytes))
}

// Close flushes all streams, after the last Append has returned.
func (w *Writer) Close() (err error) {
	for _, output := range w.files {
		err = errors.Join(err, output.err)
		if output.compressor != nil {
			err = errors.Join(err, output.compressor.Close(), output.buffer.Flush(), output.file.Close())
		}
	}
	clear(w.files)
	return err
}
