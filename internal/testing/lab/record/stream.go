// Package record defines the history that marrow-lab writes and its checker
// reads: a directory with run.json, genesis.json and one gzipped file of JSON
// lines per Stream. Everywhere, a "node" is an index in Manifest.Nodes, and
// amounts that are numbers are minor units.
package record

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/gzip"
	fastjson "github.com/segmentio/encoding/json"
)

const (
	maxLineBytes    = 256 << 20
	fileBufferBytes = 256 << 10
)

// Stream names a file whose lines are values of T. A missing file is empty.
type Stream[T any] string

func (s Stream[T]) getFileName() string { return string(s) + ".jsonl.gz" }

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
	reader, err := gzip.NewReader(bufio.NewReaderSize(file, fileBufferBytes))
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
	for _, stream := range []namedStream{Transactions, Requests, Lookups, Entries} {
		if info, err := os.Stat(filepath.Join(directory, stream.getFileName())); err == nil {
			totalBytes += info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	return totalBytes, nil
}

// Append writes values as consecutive lines. Writer.Close reports any error.
func (s Stream[T]) Append(w *Writer, values ...T) {
	var lines bytes.Buffer
	var err error
	encoder := json.NewEncoder(&lines)
	for index := range values {
		err = cmp.Or(err, encoder.Encode(&values[index]))
	}
	output := w.openFile(s.getFileName())
	output.mutex.Lock()
	defer output.mutex.Unlock()
	if output.err = cmp.Or(output.err, err); output.err == nil {
		_, output.err = output.compressor.Write(lines.Bytes())
	}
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
	compressor *gzip.Writer
	err        error
}

// namedStream is a Stream of any type.
type namedStream interface{ getFileName() string }

// streams lists every stream.
var streams = []namedStream{
	Transactions, Requests, Lookups, Proofs, Statuses, Votes, Resources, OpeningBalances, ClosingBalances, Blocks,
	EarlierHashes, Entries, Eras, ExportedEvidence, ForkReports, Faults, ProcessEvents, Submissions, Operations,
}

// OpenStreams creates all files now, instead of at their first line. During a load,
// connections to nodes that do not answer may hold every free file descriptor.
func (w *Writer) OpenStreams() {
	for _, stream := range streams {
		w.openFile(stream.getFileName())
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

func (w *Writer) openFile(name string) *streamFile {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.files[name] == nil {
		output := new(streamFile)
		if output.file, output.err = os.Create(filepath.Join(w.directory, name)); output.err == nil {
			output.buffer = bufio.NewWriterSize(output.file, fileBufferBytes)
			output.compressor, output.err = gzip.NewWriterLevel(output.buffer, gzip.BestSpeed)
		}
		w.files[name] = output
	}
	return w.files[name]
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
