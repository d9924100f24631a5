package outages

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/prerequisite"
	"marlowe.example/marrow/internal/testing/testnet"
)

type faultKind string

const (
	faultRefusal  faultKind = "refusal"
	faultSilence  faultKind = "silence"
	faultSlowness faultKind = "slowness"
	faultLoss     faultKind = "loss"

	// A slow dependency delays each operation by slowDelay. Its repair follows minSlowOperationCount of them.
	slowDelay             = slot
	minSlowOperationCount = 6
	leasePollInterval     = 10 * time.Millisecond
)

// fault is one outage. It is safe for concurrent use.
type fault struct {
	kind           faultKind
	active         context.Context
	end            context.CancelFunc
	operationCount atomic.Int64
}

func newFault(t *testing.T, kind faultKind) *fault {
	f := &fault{kind: kind}
	f.active, f.end = context.WithCancel(t.Context())
	return f
}

// applyToOperation delays one operation of the dependency, and reports whether that is refused. f may be nil.
func (f *fault) applyToOperation() (isRefused bool) {
	if f == nil || f.active.Err() != nil {
		return false
	}
	f.operationCount.Add(1)
	switch f.kind {
	case faultSilence:
		<-f.active.Done()
	case faultSlowness:
		devnet.SleepFor(f.active, slowDelay)
	}
	return f.kind == faultRefusal
}

func (f *fault) checkOperationCount(expected int64) error {
	if count := f.operationCount.Load(); count < expected {
		return fmt.Errorf("the %s has affected %d operations, expected %d", f.kind, count, expected)
	}
	return nil
}

// newFaultyFS applies the current fault to the operations below root.
func newFaultyFS(root string, current *atomic.Pointer[fault]) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasPrefix(operation.Path, root) && current.Load().applyToOperation() {
			return &os.PathError{Op: "access", Path: operation.Path, Err: syscall.EACCES}
		}
		return nil
	}))
}

func listPaths(pattern string) []string { return testnet.Must(filepath.Glob(pattern)) }

// emptyDirectory moves the contents of directory away, since a removal would race with the process that writes there.
func emptyDirectory(t *testing.T, directory string) {
	removed := t.TempDir()
	for _, path := range listPaths(filepath.Join(directory, "*")) {
		if err := os.Rename(path, filepath.Join(removed, filepath.Base(path))); err != nil && !errors.Is(err, os.ErrNotExist) {
			t.Fatal(err)
		}
	}
}

// hidePath makes path absent, like a volume that is not mounted.
func hidePath(t *testing.T, path string) (repair func()) {
	hiddenPath := filepath.Join(t.TempDir(), "hidden")
	testnet.Must(0, os.Rename(path, hiddenPath))
	return func() { testnet.Must(0, os.Rename(hiddenPath, path)) }
}

// delayOpenCalls applies f to each open(2), by any process, of the files that match pattern. That call blocks while
// the test holds a lease on the file, like one on a network file system whose server does not answer.
func delayOpenCalls(t *testing.T, pattern string, f *fault) (waitForRelease func()) {
	var holders sync.WaitGroup
	t.Cleanup(holders.Wait)
	for _, path := range listPaths(pattern) {
		file, err := os.Open(path)
		if errors.Is(err, os.ErrNotExist) {
			continue // The service has removed it since.
		}
		testnet.Must(file, err)
		// A lease needs a file that no other descriptor has open.
		acquireLease := func() (err error) {
			for {
				if _, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); !errors.Is(err, unix.EAGAIN) || !devnet.SleepFor(f.active, leasePollInterval) {
					return err
				}
			}
		}
		if err := acquireLease(); err != nil {
			prerequisite.Skipf(t, "the file system gives no lease on %s: %v", path, errors.Join(err, file.Close()))
		}
		holders.Go(func() {
			defer file.Close()
			for isHeld := true; isHeld; isHeld = devnet.SleepFor(f.active, leasePollInterval) && acquireLease() == nil {
				for devnet.SleepFor(f.active, leasePollInterval) {
					if lease, _ := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0); lease != unix.F_WRLCK {
						break
					}
				}
				f.applyToOperation()
				_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // The kernel ends a lease after 45 s.
			}
		})
	}
	return holders.Wait
}

// startProxy forwards connections to targetAddress under the current fault, and returns its own address.
// A connection that silence has affected stays silent after the repair, as one that a firewall has forgotten.
func startProxy(t *testing.T, targetAddress string, current *atomic.Pointer[fault]) (address string) {
	listener := testnet.Must(net.Listen("tcp", "127.0.0.1:0"))
	context.AfterFunc(t.Context(), func() { listener.Close() })
	forwardStream := func(input, output net.Conn) {
		defer input.Close()
		defer output.Close()
		for buffer := make([]byte, 64<<10); ; {
			byteCount, err := input.Read(buffer)
			f := current.Load()
			if err == nil && f != nil && f.kind == faultSilence && f.active.Err() == nil {
				f.operationCount.Add(1)
				_, _ = io.Copy(io.Discard, input)
				<-t.Context().Done()
				return
			}
			if err != nil || f.applyToOperation() {
				return
			}
			if _, err := output.Write(buffer[:byteCount]); err != nil {
				return
			}
		}
	}
	go func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			target, err := net.Dial("tcp", targetAddress)
			if err != nil {
				source.Close()
				continue
			}
			go forwardStream(source, target)
			go forwardStream(target, source)
		}
	}()
	return listener.Addr().String()
}
