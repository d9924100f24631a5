package p2p

import (
	"testing"

	"golang.org/x/sys/unix"

	"marlowe.example/marrow/internal/testing/prerequisite"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestPeerSocketsUseBBRWhereTheKernelHasIt(t *testing.T) {
	descriptor := testnet.Must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
	defer unix.Close(descriptor)
	selectAlgorithm := func(name string) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	}
	expected := "reno"
	if selectAlgorithm("bbr") == nil {
		expected = "bbr"
	}
	if err := selectAlgorithm("reno"); err != nil {
		prerequisite.Skipf(t, "the kernel has no choice of congestion control: %v", err)
	}
	if err := setSocketOptions(descriptor); err != nil {
		t.Fatal(err)
	}
	if actual := testnet.Must(unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)); actual != expected {
		t.Errorf("the socket uses %q, expected %q", actual, expected)
	}
}
