package forkwatch

import (
	"encoding/json"
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const (
	// ReportFileName is the fork report in the watcher's directory, as `marrow verify` reads it.
	ReportFileName = "fork-report.json"
	forkFileName   = "fork-proof"
	// haltMarkerSuffix, appended to the watcher's directory, names the marker of a halt.
	haltMarkerSuffix = ".halted"
)

var forkFormat = recordlog.Format{Name: "fork-proof", Version: 1}

// storedFork is the state that keeps a node halted across restarts.
type storedFork struct {
	isHalted bool
	// hasReport tells that the report file is about this fork.
	hasReport bool
	conflict  *voteindex.Branch
}

func (f *storedFork) Code(c *codec.Coder) {
	c.Bool(&f.isHalted)
	c.Bool(&f.hasReport)
	codec.Optional(c, &f.conflict)
}

type files struct {
	fs        vfs.FS
	directory string
	// isVolatile marks a location that a reboot clears.
	isVolatile bool
	// holdsOnlyMarker saves the memory of further volatile copies.
	holdsOnlyMarker bool
}

// hasFile fails if it cannot tell whether path exists.
func (f files) hasFile(path string) (bool, error) {
	_, err := f.fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// readFork returns nil if no fork was recorded. Each file is written only after a fork, so
// the marker, a damaged fork file, or a report without a fork file keeps the node halted.
func (f files) readFork() (*storedFork, error) {
	hasMarker, markerErr := f.hasFile(f.directory + haltMarkerSuffix)
	hasReport, reportErr := f.hasFile(f.fs.PathJoin(f.directory, ReportFileName))
	if err := errors.Join(markerErr, reportErr); err != nil {
		return nil, err
	}
	payload, err := recordlog.ReadFile(f.fs, f.fs.PathJoin(f.directory, forkFileName), forkFormat)
	switch isMissing := errors.Is(err, os.ErrNotExist); {
	case isMissing && !hasMarker && !hasReport:
		return nil, nil
	case isMissing, errors.Is(err, recordlog.ErrDamaged):
		return &storedFork{isHalted: true, hasReport: hasReport}, nil
	case err != nil:
		return nil, err
	}
	stored := new(storedFork)
	if err = codec.Decode(payload, stored); hasMarker && !stored.isHalted {
		// The other files describe an earlier fork that did not halt the node.
		stored = &storedFork{isHalted: true}
	}
	return stored, err
}

// writeMarker records a halt in an empty file, which needs no free block on a full disk.
func (f files) writeMarker() error {
	parent := f.fs.PathDir(f.directory)
	if err := recordlog.MakeDirectory(f.fs, parent); err != nil {
		return err
	}
	file, err := f.fs.Create(f.directory+haltMarkerSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), recordlog.SyncDirectory(f.fs, parent))
}

// writeFork stores report, unless nil, before the state that names it.
func (f files) writeFork(stored *storedFork, report *types.ForkReport) error {
	path := f.fs.PathJoin(f.directory, forkFileName)
	hasState, err := f.hasFile(path)
	if err == nil {
		err = recordlog.MakeDirectory(f.fs, f.directory)
	}
	if err == nil && !hasState && !stored.isHalted {
		// A crash must not leave the report alone, which means a halt.
		err = recordlog.WriteFile(f.fs, path, forkFormat, codec.Encode(&storedFork{conflict: stored.conflict}))
	}
	if err == nil && report != nil {
		err = f.writeReport(report)
	}
	if err != nil {
		return err
	}
	return recordlog.WriteFile(f.fs, path, forkFormat, codec.Encode(stored))
}

// writeReport replaces the file atomically. writeFork syncs the directory.
func (f files) writeReport(report *types.ForkReport) error {
	path := f.fs.PathJoin(f.directory, ReportFileName)
	file, err := f.fs.Create(path+recordlog.TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	if err := errors.Join(encoder.Encode(report), file.Sync(), file.Close()); err != nil {
		return err
	}
	return f.fs.Rename(path+recordlog.TemporarySuffix, path)
}

// readReport verifies the report, which stands in for a checksum.
func (f files) readReport(genesis *types.Genesis, scheme bls.Scheme) (*types.ForkReport, error) {
	file, err := f.fs.Open(f.fs.PathJoin(f.directory, ReportFileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return parseReport(file, genesis, scheme)
}

func parseReport(source io.Reader, genesis *types.Genesis, scheme bls.Scheme) (*types.ForkReport, error) {
	data, err := io.ReadAll(io.LimitReader(source, verify.MaxDocumentBytes))
	if err != nil {
		return nil, err
	}
	document, err := verify.ParseDocument(data)
	if err == nil {
		_, err = verify.VerifyOwnForkReport(genesis, scheme, document.ForkReport)
	}
	if err != nil {
		return nil, err
	}
	return document.ForkReport, nil
}
