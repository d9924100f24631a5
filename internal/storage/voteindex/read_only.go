package voteindex

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// ReadPending returns every evidence record and stray vote that has waited for a block in the stopped slasher in
// directory, including those that a block has recorded since. It modifies no file.
func ReadPending(fs vfs.FS, directory string) (records []types.Evidence, strayVotes []types.Aggregate, _ error) {
	err := scanReadOnly(fs, directory, pendingName, pendingVersion, func(record *pendingRecord) {
		switch record.kind {
		case evidencePooled:
			records = append(records, record.evidence)
		case strayQueued:
			strayVotes = append(strayVotes, record.votes)
		}
	})
	return records, strayVotes, err
}

// VisitLoggedVotes calls visit for each aggregate that the stopped slasher in directory has logged. It modifies no file.
func VisitLoggedVotes(fs vfs.FS, directory string, visit func(votes types.Aggregate, hasPermit bool)) error {
	return scanReadOnly(fs, directory, votesName, votesVersion, func(record *voteRecord) { visit(record.votes, record.hasPermit) })
}

// scanReadOnly treats a missing log as empty.
func scanReadOnly[T any, P codec.Pointer[T]](fs vfs.FS, directory, name string, version uint32, visit func(*T)) error {
	log, err := recordlog.OpenReadOnly(fs, (&Slasher{fs: fs, directory: directory}).getPath(name), getFormat(name, version))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(scanValues[T, P](log, 0, func(_ recordlog.Location, record *T) error {
		visit(record)
		return nil
	}), log.Close())
}
