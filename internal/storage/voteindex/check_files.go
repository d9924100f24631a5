package voteindex

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
)

// CheckFiles returns an error for each log of votes or evidence in directory that has damage, other than an
// interrupted write after its last intact record. It writes nothing. otherFormats has further logs by file name.
func CheckFiles(fs vfs.FS, directory string, otherFormats map[string]recordlog.Format) (damage []error) {
	formats := map[string]recordlog.Format{
		votesName + fileExtension:   getFormat(votesName, votesVersion),
		pendingName + fileExtension: getFormat(pendingName, pendingVersion),
	}
	maps.Copy(formats, otherFormats)
	for _, name := range slices.Sorted(maps.Keys(formats)) {
		if err := checkLog(fs, fs.PathJoin(directory, name), formats[name]); err != nil {
			damage = append(damage, fmt.Errorf("%s may lack votes that no block records: %w", name, err))
		}
	}
	return damage
}

func checkLog(fs vfs.FS, path string, format recordlog.Format) error {
	log, err := recordlog.OpenReadOnly(fs, path, format)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer log.Close()
	offset, damagedBytes := uint64(recordlog.FirstOffset), uint64(0)
	err = log.Scan(offset, func(location recordlog.Location, _ []byte) error {
		damagedBytes, offset = damagedBytes+location.Offset-offset, location.End()
		return nil
	})
	if err != nil {
		return err
	}
	tailBytes, isTailDamaged, err := log.InspectTail(offset)
	if isTailDamaged {
		damagedBytes += tailBytes
	}
	if err == nil && damagedBytes > 0 {
		err = fmt.Errorf("%d bytes are damaged", damagedBytes)
	}
	return err
}
