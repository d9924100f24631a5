//go:build unix

package cryptoki

import (
	"os"

	"github.com/ebitengine/purego"
	"golang.org/x/sys/unix"
)

const (
	// ulongBytes is the size of CK_ULONG. It equals that of a pointer, so structures of both have no padding.
	ulongBytes = pointerBytes
	// firstFunctionOffset follows the version in CK_FUNCTION_LIST.
	firstFunctionOffset = pointerBytes
	// libraryDescriptionOffset follows the version, the manufacturer and the flags in CK_INFO.
	libraryDescriptionOffset = (34+ulongBytes-1)/ulongBytes*ulongBytes + ulongBytes
)

// modulePatterns, with a module-name for %s, are where distributions install modules.
var modulePatterns = []string{
	"/usr/lib*/pkcs11/%s.so", "/usr/lib*/pkcs11/lib%s.so", "/usr/lib/*/pkcs11/%s.so", "/usr/lib/*/pkcs11/lib%s.so",
	"/usr/lib*/softhsm/lib%s.so", "/usr/local/lib/pkcs11/%s.so", "/usr/local/lib/pkcs11/lib%s.so",
}

func loadSymbol(libraryPath, name string) (uintptr, error) {
	library, err := purego.Dlopen(libraryPath, purego.RTLD_NOW|purego.RTLD_LOCAL)
	if err != nil {
		return 0, err
	}
	return purego.Dlsym(library, name)
}

// detachOutput returns standard output, and sends to standard error whatever a module prints there.
func detachOutput() (*os.File, error) {
	descriptor, err := unix.FcntlInt(uintptr(unix.Stdout), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), "output"), unix.Dup2(unix.Stderr, unix.Stdout)
}
