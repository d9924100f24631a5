package inject

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// slowDisk delays each sync by one operation and by the file's unsynced bytes. Reads
// and writes go to the page cache, and are not delayed.
type slowDisk struct {
	vfs.FS
	getLimits func() Limits
	device    device
}

type slowFile struct {
	vfs.File
	disk          *slowDisk
	unsyncedBytes atomic.Int64
}

// NewSlowDisk returns a file system that keeps to the disk limits that getLimits returns.
func NewSlowDisk(base vfs.FS, getLimits func() Limits) vfs.FS {
	return &slowDisk{FS: base, getLimits: getLimits}
}

func (d *slowDisk) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &slowFile{File: file, disk: d}, nil
}

func (d *slowDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.FS.Create(name, category))
}

func (d *slowDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrapFile(d.FS.OpenReadWrite(name, category, options...))
}

func (d *slowDisk) OpenDir(name string) (vfs.File, error) { return d.wrapFile(d.FS.OpenDir(name)) }

func (f *slowFile) Write(data []byte) (int, error) {
	f.unsyncedBytes.Add(int64(len(data)))
	return f.File.Write(data)
}

func (f *slowFile) WriteAt(data []byte, offset int64) (int, error) {
	f.unsyncedBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *slowFile) Sync() error {
	f.waitForDevice()
	return f.File.Sync()
}

func (f *slowFile) SyncData() error {
	f.waitForDevice()
	return f.File.SyncData()
}

func (f *slowFile) waitForDevice() {
	limits := f.disk.getLimits()
	f.disk.device.occupyFor(ComputeDuration(1, limits.DiskIOPS) +
		ComputeDuration(f.unsyncedBytes.Swap(0), limits.DiskMiBPerSecond*(1<<20)))
}
