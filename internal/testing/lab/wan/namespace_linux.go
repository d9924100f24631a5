package wan

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const deviceName = "wan"

// deviceScript is input for ip(8). The route selects CUBIC, whatever the machine's default is.
const deviceScript = `link set lo up
link set %[1]s mtu %[2]d txqueuelen 10000 up
address add %[3]v dev %[1]s
route add %[4]s dev %[1]s congctl cubic
`

// isIsolated reports whether the process is in an unused network namespace.
func isIsolated() bool {
	interfaces, err := net.Interfaces()
	return err == nil && !slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 })
}

// IsolateProcess executes the program again in a new network namespace, unless it is in one.
func IsolateProcess() error {
	executable, err := os.Executable()
	if err != nil || isIsolated() {
		return err
	}
	return runInNewNamespace(func() error { return unix.Exec(executable, os.Args, os.Environ()) })
}

// runInNewNamespace calls work on a thread that ends with it.
func runInNewNamespace(work func() error) error {
	var thread errgroup.Group
	thread.Go(func() error {
		runtime.LockOSThread()
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("create a network namespace, which needs root: %w", err)
		}
		return work()
	})
	return thread.Wait()
}

// CreateHosts returns the paths of nodeCount new network namespaces, which last as long as
// the process, and their devices. One more device is in the process's own namespace.
func CreateHosts(nodeCount int) (namespacePaths []string, devices []io.ReadWriteCloser, err error) {
	if !isIsolated() {
		return nil, nil, errors.New("the network namespace has an interface that is up, expected a new namespace")
	}
	addDevice := func() error {
		device, err := createDevice(len(devices))
		devices = append(devices, device)
		return err
	}
	for len(devices) < nodeCount && err == nil {
		err = runInNewNamespace(func() error {
			descriptor, err := unix.Open("/proc/thread-self/ns/net", unix.O_RDONLY|unix.O_CLOEXEC, 0)
			namespacePaths = append(namespacePaths, fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor))
			return errors.Join(err, addDevice())
		})
	}
	if err == nil {
		err = addDevice()
	}
	return namespacePaths, devices, err
}

// createDevice creates the TUN device of the calling thread's namespace.
func createDevice(hostIndex int) (io.ReadWriteCloser, error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err == nil {
		err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	}
	if err != nil {
		return nil, fmt.Errorf("create a device with /dev/net/tun: %w", err)
	}
	command := exec.Command("ip", "-batch", "-")
	script := fmt.Sprintf(deviceScript, deviceName, maxPacketBytes, GetAddress(hostIndex), subnet)
	command.Stdin = strings.NewReader(script)
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("configure the device of host %d with iproute2: %w: %s", hostIndex, err, output)
	}
	file := os.NewFile(uintptr(descriptor), deviceName)
	raw, err := file.SyscallConn()
	return tunDevice{file, raw}, err
}

// tunDevice allows concurrent writes, which os.File serializes.
type tunDevice struct {
	*os.File
	raw syscall.RawConn
}

// Write delivers one packet. A TUN device does not block a writer.
func (d tunDevice) Write(data []byte) (sizeBytes int, err error) {
	controlErr := d.raw.Control(func(descriptor uintptr) { sizeBytes, err = unix.Write(int(descriptor), data) })
	return sizeBytes, errors.Join(controlErr, err)
}
