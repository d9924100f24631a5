package sim

import (
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/replica/loop"
)

// operationsPerSync covers the data, the file system's journal and its commit record.
const operationsPerSync = 3

// timedFS blocks the running job in each fsync until the host's disk has written the file.
type timedFS struct {
	vfs.FS
	process *process
}

func (p *process) locateData() (disk vfs.FS, directory string) {
	if disk, directory = p.host.locateData(); p.cluster.config.Hardware != nil {
		disk = timedFS{FS: disk, process: p}
	}
	return disk, directory
}

func (h *Host) locateData() (disk vfs.FS, directory string) {
	if hardware := h.cluster.config.Hardware; hardware != nil {
		return vfs.Default, filepath.Join(hardware.Directory, strconv.Itoa(h.index))
	}
	return h.disk, dataDirectory
}

type timedFile struct {
	vfs.File
	process    *process
	dirtyBytes int
}

func (fs timedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &timedFile{File: file, process: fs.process}, nil
}

func (fs timedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.Create(name, category))
}

func (fs timedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrapFile(fs.FS.OpenReadWrite(name, category, options...))
}

func (f *timedFile) Write(data []byte) (int, error) {
	f.dirtyBytes += len(data)
	return f.File.Write(data)
}

func (f *timedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.dirtyBytes += len(data)
	return f.File.WriteAt(data, offset)
}

// startWriteback returns when the dirty bytes and operationCount operations are complete.
func (f *timedFile) startWriteback(operationCount int) time.Duration {
	h := f.process.host
	writtenAt := h.devices.disk.reserve(h.cluster.Elapsed(), f.dirtyBytes, h.Limits.DiskBytesPerSecond)
	f.dirtyBytes = 0
	return h.devices.disk.reserve(writtenAt, operationCount, h.Limits.DiskOperationsPerSecond)
}

func (f *timedFile) SyncTo(int64) (bool, error) {
	f.startWriteback(0)
	return false, nil
}

func (f *timedFile) SyncData() error { return f.Sync() }

func (f *timedFile) Sync() error {
	f.process.blockedUntil = f.startWriteback(operationsPerSync)
	return nil
}

type laneJob struct{ work, done func() }

// queueTimedJob is Run for a job that holds its lane while it waits for the CPU and the disk.
func (p *process) queueTimedJob(lane loop.Lane, job laneJob) {
	if p.laneJobs[lane] = append(p.laneJobs[lane], job); len(p.laneJobs[lane]) == 1 {
		p.startTimedJob(lane)
	}
}

func (p *process) startTimedJob(lane loop.Lane) {
	p.After(p.cluster.drawDelay(p.cluster.config.JobDuration), func() {
		p.spendCPU(p.takeJobCost(lane), func() { p.runTimedJob(lane) })
	})
}

func (p *process) runTimedJob(lane loop.Lane) {
	job := p.laneJobs[lane][0]
	p.blockedUntil = 0
	job.work()
	p.After(p.blockedUntil-p.cluster.Elapsed(), func() {
		if p.laneJobs[lane] = p.laneJobs[lane][1:]; len(p.laneJobs[lane]) > 0 {
			p.startTimedJob(lane)
		}
		if job.done != nil {
			job.done()
		}
	})
}
