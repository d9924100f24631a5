package cryptoki

import (
	"os"

	"golang.org/x/sys/windows"
)

// On Windows, CK_ULONG has 32 bits, and no structure has padding.
const (
	ulongBytes               = 4
	firstFunctionOffset      = 2
	libraryDescriptionOffset = 34 + ulongBytes
)

// modulePatterns is empty, because Windows has no directory for modules.
var modulePatterns []string

func loadSymbol(libraryPath, name string) (uintptr, error) {
	library, err := windows.LoadLibraryEx(libraryPath, 0, windows.LOAD_WITH_ALTERED_SEARCH_PATH)
	if err != nil {
		return 0, err
	}
	return windows.GetProcAddress(library, name)
}

// detachOutput returns standard output, and sends to standard error whatever a module that is loaded later prints there.
func detachOutput() (*os.File, error) {
	return os.Stdout, windows.SetStdHandle(windows.STD_OUTPUT_HANDLE, windows.Stderr)
}
