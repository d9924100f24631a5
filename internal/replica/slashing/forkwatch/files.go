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
}

// readFork returns nil if no fork was recorded. The file is written atomically
// and only after a fork, so a damaged one keeps the node halted.
func (f files) readFork() (*storedFork, error) {
	stored := new(storedFork)
	switch payload, err := recordlog.ReadFile(f.fs, f.fs.PathJoin(f.directory, forkFileName), forkFormat); {
	case errors.Is(err, os.ErrNotExist):
		return nil, nil
	case errors.Is(err, recordlog.ErrDamaged):
		return &storedFork{isHalted: true, hasReport: true}, nil
	case err != nil:
		return nil, err
	default:
		return stored, codec.Decode(payload, stored)
	}
}

// writeFork stores report, unless nil, before the state that names it.
func (f files) writeFork(stored *storedFork, report *types.ForkReport) error {
	err := recordlog.MakeDirectory(f.fs, f.directory)
	if err == nil && report != nil {
		err = f.writeReport(report)
	}
	if err != nil {
		return err
	}
	return recordlog.WriteFile(f.fs, f.fs.PathJoin(f.directory, forkFileName), forkFormat, codec.Encode(stored))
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
	data, err := io.ReadAll(io.LimitReader(file, verify.MaxDocumentBytes))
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

// Halt describes the fork that has halted a node.
type Halt struct {
	// DisputedHeight is the lowest height that the fork may affect.
	DisputedHeight uint64
	// Report is nil if its file is missing or damaged.
	Report *types.ForkReport
}

// ReadHalt returns the halt that directory records, or nil. It does not write.
func ReadHalt(fs vfs.FS, directory string, genesis *types.Genesis, scheme bls.Scheme) (*Halt, error) {
	f := files{fs, directory}
	stored, err := f.readFork()
	if err != nil || stored == nil || !stored.isHalted {
		return nil, err
	}
	if report, err := f.readReport(genesis, scheme); err == nil && report != nil && stored.hasReport {
		return &Halt{DisputedHeight: report.FindDisputedHeight(), Report: report}, nil
	}
	return &Halt{DisputedHeight: 1}, nil
}
