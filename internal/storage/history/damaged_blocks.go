package history

import (
	"errors"
	"os"
	"slices"
	"sync"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/internal/storage/recordlog"
)

// damagedBlocksName is a file that keeps the status true across a restart.
const damagedBlocksName = "damaged-blocks"

var damagedBlocksFormat = recordlog.Format{Name: "marrow-damaged-blocks", Version: 1, IsReplaceable: true}

// damagedBlocks has the archived heights whose objects a read has found absent or damaged. It
// is safe for concurrent use.
type damagedBlocks struct {
	mutex   sync.Mutex
	heights interval.Set
	// saved is the content of the file. It belongs to the caller of saveDamagedBlocks.
	saved interval.Set
}

func (d *damagedBlocks) list() interval.Set {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.heights
}

func (d *damagedBlocks) add(height uint64) (isNew bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isNew = !d.heights.Contains(height)
	d.heights = d.heights.Add(interval.New(height, height))
	return isNew
}

func (d *damagedBlocks) remove(height uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.heights = d.heights.Remove(interval.New(height, height))
}

// checkBlockDamage starts the repair of the archived block at height if err, the result of a
// read of it, shows damage. It reports whether that damage was unknown.
func (x *ownArchive) checkBlockDamage(height uint64, err error) (isNew bool) {
	if !errors.Is(err, archive.ErrDamaged) {
		return false
	}
	x.mutex.RLock()
	isArchived := x.archived.Contains(height)
	x.mutex.RUnlock()
	if isNew = isArchived && x.damaged.add(height); isNew {
		x.wakeTasks()
	}
	return isNew
}

// loadDamagedBlocks ignores a damaged file, because the scrubber finds the same heights again.
func (x *ownArchive) loadDamagedBlocks() error {
	encoded, err := recordlog.ReadFile(x.fs, x.joinPath(damagedBlocksName), damagedBlocksFormat)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, recordlog.ErrDamaged) {
		return nil
	}
	var heights interval.Set
	if err == nil && codec.Decode(encoded, &heights) == nil {
		x.damaged.heights, x.damaged.saved = heights, heights
	}
	return err
}

func (x *ownArchive) saveDamagedBlocks() error {
	heights := x.damaged.list()
	if slices.Equal(heights, x.damaged.saved) {
		return nil
	}
	err := recordlog.WriteFile(x.fs, x.joinPath(damagedBlocksName), damagedBlocksFormat, codec.Encode(&heights))
	if err == nil {
		x.damaged.saved = heights
	}
	return err
}
