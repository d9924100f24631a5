package home

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"marlowe.example/marrow/internal/testing/testnet"
)

func TestInterruptEndsThePromptAndRestoresTheEcho(t *testing.T) {
	controller := testnet.Must(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))
	defer controller.Close()
	testnet.Must(0, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	terminalPath := fmt.Sprint("/dev/pts/", testnet.Must(unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN)))
	terminal, originalInput := testnet.Must(os.OpenFile(terminalPath, os.O_RDWR|unix.O_NOCTTY, 0)), os.Stdin
	defer terminal.Close()
	os.Stdin = terminal
	defer func() { os.Stdin = originalInput }()
	t.Setenv(PassphraseFileVariable, "")
	// The commands catch the signal in the same way.
	_, stop := signal.NotifyContext(t.Context(), os.Interrupt)
	defer stop()

	descriptor, result := int(terminal.Fd()), make(chan error, 1)
	hasEcho := func() bool { return testnet.Must(unix.IoctlGetTermios(descriptor, unix.TCGETS)).Lflag&unix.ECHO != 0 }
	go func() {
		_, err := ReadPassphrase("Passphrase")
		result <- err
	}()
	for hasEcho() && len(result) == 0 {
		time.Sleep(time.Millisecond)
	}
	testnet.Must(0, unix.Kill(os.Getpid(), unix.SIGINT))
	select {
	case err := <-result:
		if !errors.Is(err, context.Canceled) || !hasEcho() {
			t.Errorf("error is %v and echo is %t, expected a cancellation and true", err, hasEcho())
		}
	case <-time.After(20 * time.Second):
		t.Error("the prompt has not ended")
	}
}
