package inject

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const testTimeout = 10 * time.Second

// proxiedLink is a connection that node 0 dialed to node 1 through a proxy.
type proxiedLink struct {
	t              *testing.T
	watcher        *Watcher
	source, target net.Conn
}

func (l *proxiedLink) requireSuccess(errs ...error) {
	l.t.Helper()
	if err := errors.Join(errs...); err != nil {
		l.t.Fatal(err)
	}
}

func openProxiedLink(t *testing.T) *proxiedLink {
	l := &proxiedLink{t: t, watcher: &Watcher{path: filepath.Join(t.TempDir(), "conditions.json")}}
	l.impairOutbound(Impairment{})
	proxyListener, proxyErr := net.Listen("tcp", "127.0.0.1:0")
	targetListener, err := net.Listen("tcp", "127.0.0.1:0")
	l.requireSuccess(proxyErr, err)
	defer targetListener.Close()
	key := types.PublicKey{7}
	route := Route{TargetAddress: targetListener.Addr().String(), TargetNode: 1, SourceNodes: map[types.PublicKey]int{key: 0}}
	go route.serveListener(t.Context(), l.watcher, proxyListener)

	l.source, err = net.Dial("tcp", proxyListener.Addr().String())
	l.requireSuccess(err)
	hello := append(make([]byte, helloKeyOffset), key[:]...)
	l.sendBytes(l.source, hello)
	l.target, err = targetListener.Accept()
	l.requireSuccess(err)
	t.Cleanup(func() { l.requireSuccess(l.source.Close(), l.target.Close()) })
	l.expectBytes(l.target, hello)
	return l
}

func (l *proxiedLink) impairOutbound(impairment Impairment) {
	conditions := Conditions{Links: []LinkRule{{From: types.NewBitmap(0), To: types.NewBitmap(1), Impairment: impairment}}}
	l.requireSuccess(conditions.WriteFile(l.watcher.path), l.watcher.reloadFile())
}

// sendBytes does not block. A failed write shows as a failed expectBytes.
func (l *proxiedLink) sendBytes(connection net.Conn, data []byte) {
	go func() { _, _ = connection.Write(data) }()
}

func (l *proxiedLink) expectBytes(connection net.Conn, expected []byte) {
	l.t.Helper()
	actual := make([]byte, len(expected))
	l.requireSuccess(connection.SetReadDeadline(time.Now().Add(testTimeout)))
	if _, err := io.ReadFull(connection, actual); err != nil || !bytes.Equal(actual, expected) {
		l.t.Fatalf("received other bytes than the %d expected, with error %v", len(expected), err)
	}
}

func TestOneWayPartitionHoldsBytesUntilItHeals(t *testing.T) {
	l, payload := openProxiedLink(t), make([]byte, 2*maxQueuedChunks*bulkBufferBytes)
	_, _ = rand.Read(payload)
	l.impairOutbound(Impairment{IsBlocked: true})
	l.sendBytes(l.source, payload)
	l.sendBytes(l.target, payload)
	l.expectBytes(l.source, payload)
	l.requireSuccess(l.target.SetReadDeadline(time.Now().Add(100 * time.Millisecond)))
	if byteCount, err := l.target.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes through the partition with error %v", byteCount, err)
	}
	l.impairOutbound(Impairment{})
	l.expectBytes(l.target, payload)
}

func TestDelayPostponesDelivery(t *testing.T) {
	const delay = 150 * time.Millisecond
	l := openProxiedLink(t)
	l.impairOutbound(Impairment{Delay: delay})
	start := time.Now()
	l.sendBytes(l.source, []byte("vote"))
	l.expectBytes(l.target, []byte("vote"))
	if elapsed := time.Since(start); elapsed < delay {
		t.Errorf("delivery took %v, expected at least %v", elapsed, delay)
	}
}

func TestFullDiskRefusesWritesUntilFreed(t *testing.T) {
	isFull := false
	file, err := NewFillableDisk(vfs.NewMem(), func() bool { return isFull }).Create("file", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for _, isFull = range []bool{true, false} {
		if _, err := file.Write([]byte{1}); errors.Is(err, syscall.ENOSPC) != isFull {
			t.Errorf("isFull is %t, but Write returned %v", isFull, err)
		}
	}
}

func TestSlowDiskDelaysASyncByItsOperationAndBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := NewSlowDisk(vfs.NewMem(), func() Limits { return Limits{DiskIOPS: 10, DiskMiBPerSecond: 2} })
		file := testnet.Must(disk.Create("file", vfs.WriteCategoryUnspecified))
		start := time.Now()
		testnet.Must(file.Write(make([]byte, 1<<20)))
		testnet.Must(file, errors.Join(file.SyncData(), file.Sync()))
		if elapsed, expected := time.Since(start), 700*time.Millisecond; elapsed != expected {
			t.Errorf("two syncs of 1 MiB in all took %v, expected %v", elapsed, expected)
		}
	})
}
