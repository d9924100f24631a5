// Command marrow-pkcs11 loads a PKCS#11 module for marrow, which starts it for each key that is given as a URI.
package main

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/term"

	"marlowe.example/marrow/internal/base/pkcs11/cryptoki"
)

func main() {
	if len(os.Args) > 1 || term.IsTerminal(int(os.Stdin.Fd())) {
		fmt.Fprintln(os.Stderr, "marrow starts this program itself for a key such as --key 'pkcs11:token=bank;object=payments'. See docs/hardware-keys.md.")
		os.Exit(2)
	}
	// A signal to the process group must leave marrow its key while it finishes. Its exit ends this process.
	signal.Ignore(os.Interrupt, syscall.SIGTERM)
	if err := cryptoki.Serve(); err != nil {
		fmt.Fprintln(os.Stderr, "marrow-pkcs11:", err)
		os.Exit(1)
	}
}
