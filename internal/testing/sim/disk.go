package sim

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/testing/testnet"
)

const (
	sectorBytes = 512
	// fileIdentityBytes covers the random salt with which each record file starts.
	fileIdentityBytes = 32
)

var errCrashed = errors.New("simulated process has crashed")

// wrapFS makes each change to fs an effect of the process.
func (p *process) wrapFS(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && !p.allowEffect(Effect{IsSync: isSync}) {
			return errCrashed
		}
		return nil
	}))
}

func cloneSynced(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }

// cloneAfterPowerLoss keeps the synced data and random sectors of the rest.
// CrashClone can do that too, but draws in map order, which no seed reproduces.
func (c *Cluster) cloneAfterPowerLoss(disk *vfs.MemFS) *vfs.MemFS {
	clone, survivalProbability := cloneSynced(disk), drawElement(c.random, 0, 0, 0.5, 0.9)
	for _, path := range listFiles(clone, "") {
		synced := testnet.Must(clone.UnsafeGetFileDataBuffer(path))
		written, err := disk.UnsafeGetFileDataBuffer(path)
		if err != nil || !bytes.HasPrefix(written, synced[:min(len(synced), fileIdentityBytes)]) {
			continue // The removal or the replacement of the file was lost.
		}
		file := testnet.Must(clone.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
		for offset := 0; offset < len(written); offset += sectorBytes {
			if c.drawBool(survivalProbability) {
				testnet.Must(file.WriteAt(written[offset:min(offset+sectorBytes, len(written))], int64(offset)))
			}
		}
		testnet.Must(file, errors.Join(file.Sync(), file.Close()))
	}
	return clone
}

// damageBackup returns a copy in which one file is removed, truncated or has a wrong byte.
func (c *Cluster) damageBackup(backup Backup) Backup {
	disk := cloneSynced(backup.disk)
	paths := listFiles(disk, "")
	if len(paths) == 0 {
		return backup
	}
	path := drawElement(c.random, paths...)
	content := append(bytes.Clone(testnet.Must(disk.UnsafeGetFileDataBuffer(path))), 0)
	offset := c.random.IntN(len(content))
	if content[offset] ^= 0xff; c.drawBool(0.5) {
		content = content[:offset]
	}
	file := testnet.Must(disk.Create(path, vfs.WriteCategoryUnspecified))
	_, err := file.Write(content)
	isRemoved := c.drawBool(0.2)
	if isRemoved {
		err = errors.Join(err, disk.Remove(path))
	}
	c.recordEvent("damaged_file", path, "offset", offset, "length", len(content), "removed", isRemoved)
	backup.disk = testnet.Must(disk, errors.Join(err, file.Sync(), testnet.Must(disk.OpenDir(disk.PathDir(path))).Sync()))
	return backup
}

// listFiles returns the sorted paths of the regular files under directory.
func listFiles(disk *vfs.MemFS, directory string) (paths []string) {
	for _, name := range slices.Sorted(slices.Values(testnet.Must(disk.List(directory)))) {
		if path := disk.PathJoin(directory, name); testnet.Must(disk.Stat(path)).IsDir() {
			paths = append(paths, listFiles(disk, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}
