package home

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileBytes bounds every file that ParseFile reads.
const MaxFileBytes = 256 << 20

// ParseFile passes the text in path to parse, without the byte-order mark that
// Windows programs write, and adds path to its error.
func ParseFile[T any](path string, parse func([]byte) (T, error)) (value T, err error) {
	data, err := readText(path)
	if err != nil {
		return value, err
	}
	if value, err = parse(data); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok && syntax.Offset <= int64(len(data)) {
			err = fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntax.Offset], []byte("\n")), err)
		}
		err = fmt.Errorf("%s: %w", path, err)
	}
	return value, err
}

// StandardInputPath names standard input, also on Windows.
const StandardInputPath = "/dev/stdin"

// OpenFile opens path, which may be StandardInputPath, for reading.
func OpenFile(path string) (*os.File, error) {
	if path == StandardInputPath {
		return os.Stdin, nil
	}
	return os.Open(path)
}

func readText(path string) ([]byte, error) {
	file, err := OpenFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	errTooLarge := fmt.Errorf("%s exceeds the limit of %d MiB", path, MaxFileBytes>>20)
	if info, err := file.Stat(); err == nil && info.Size() > MaxFileBytes {
		return nil, errTooLarge
	}
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), MaxFileBytes+1))
	if len(data) > MaxFileBytes {
		return nil, errTooLarge
	}
	return data, err
}
