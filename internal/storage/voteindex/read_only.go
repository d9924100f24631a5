package voteindex

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// ReadPooledEvidence returns every record that the stopped slasher in directory has pooled, including
// those that a block has recorded since. It modifies no file.
func ReadPooledEvidence(fs vfs.FS, directory string) (records []types.Evidence, _ error) {
	err := scanReadOnly(fs, directory, pendingName, pendingVersion, func(record *pendingRecord) {
		if record.kind == evidencePooled {
			records = append(records, record.evidence)
		}
	})
	return records, err
}

// VisitLoggedVotes calls visit for each aggregate that the stopped slasher in directory has logged. It modifies no file.
func VisitLoggedVotes(fs vfs.FS, directory string, visit func(types.Aggregate)) error {
	return scanReadOnly(fs, directory, votesName, votesVersion, func(record *voteRecord) { visit(record.votes) })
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
