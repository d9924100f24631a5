// The race detector is too slow with tens of thousands of goroutines.

//go:build !race

package api_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func measureLiveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// blockedReader is the part of an upload that never arrives.
type blockedReader struct {
	onBlocked func()
	closed    <-chan struct{}
}

func (r blockedReader) Read([]byte) (int, error) {
	r.onBlocked()
	<-r.closed
	return 0, io.ErrUnexpectedEOF
}

// abortableRecorder ends its upload at a read deadline, as a connection does.
type abortableRecorder struct {
	*httptest.ResponseRecorder
	abortUpload func()
}

func (r abortableRecorder) SetReadDeadline(time.Time) error {
	r.abortUpload()
	return nil
}

type upload struct{ declaredBytes, sentBytes, headerBytes, trailerCount int }

// startUploads returns once each of uploadCount submissions is refused or waits for the rest of its body.
func startUploads(t *testing.T, node *apitest.Node, uploadCount int, upload upload) {
	sent := strings.Repeat(" ", upload.sentBytes)
	// An ended context skips the delay of refusals.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var handlers sync.WaitGroup
	t.Cleanup(handlers.Wait)
	for range uploadCount {
		uploadCtx, abortUpload := context.WithCancel(t.Context())
		settled := make(chan struct{})
		onSettled := sync.OnceFunc(func() { close(settled) })
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, node.URL+"/v1/transactions",
			io.MultiReader(strings.NewReader(sent), blockedReader{onSettled, uploadCtx.Done()}))
		request.ContentLength = int64(upload.declaredBytes)
		request.Header.Set("Cookie", strings.Repeat("c", upload.headerBytes))
		request.Trailer = make(http.Header, upload.trailerCount)
		for index := range upload.trailerCount {
			request.Trailer[strconv.Itoa(index)] = nil
		}
		handlers.Go(func() {
			defer onSettled()
			node.Server.ServeHTTP(abortableRecorder{httptest.NewRecorder(), abortUpload}, request)
		})
		<-settled
	}
}

func TestUnfinishedUploadsHaveBoundedMemory(t *testing.T) {
	const uploadCount, maxLiveBytes = 24_000, 384 << 20
	for name, upload := range map[string]upload{
		"declared length":   {16_000, 15_000, 0, 0},
		"undeclared length": {-1, 1, 0, 0},
		"large header":      {2, 1, 15_000, 0},
		"many trailers":     {2, 1, 0, 460},
	} {
		t.Run(name, func(t *testing.T) {
			_, node := startSerialNode(t, apitest.Options{})
			initialBytes := measureLiveBytes()
			startUploads(t, node, uploadCount, upload)
			if liveBytes := measureLiveBytes() - initialBytes; liveBytes > maxLiveBytes {
				t.Errorf("%d uploads hold %d MiB, expected at most %d", uploadCount, liveBytes>>20, maxLiveBytes>>20)
			}
		})
	}
}

// A connection keeps the buffer of its largest frame, and needs no token.
func TestLargeFrameIsRefused(t *testing.T) {
	_, node := startNode(t, apitest.Options{})
	socket := dialNode(t, node)
	framer := http2.NewFramer(socket, socket)
	testnet.Must(io.WriteString(socket, http2.ClientPreface))
	testnet.Must(0, framer.WriteSettings())
	if sizeBytes, _ := testnet.Must(framer.ReadFrame()).(*http2.SettingsFrame).Value(http2.SettingMaxFrameSize); sizeBytes > 16<<10 {
		t.Errorf("the node accepts frames of %d bytes, expected at most 16 KiB", sizeBytes)
	}
}

func TestDeclaredLengthsAndHeadersDoNotDisplaceBodies(t *testing.T) {
	const uploadCount = 9000
	network, node := startSerialNode(t, apitest.Options{})
	for _, upload := range []upload{{declaredBytes: 16_000}, {declaredBytes: 2, headerBytes: 15_000}} {
		startUploads(t, node, uploadCount, upload)
		// The request below would displace charged uploads once they have stalled, so its success alone depends on timing.
		apitest.AssertEqual(t, "bytes charged for uploads without data", node.Server.GetChargedSubmissionBytes(), 0)
	}
	body := testnet.Must(json.Marshal(client.SubmitRequest{Transactions: [][]byte{network.SignTransfer(1, 3, "large", 1, 0)}}))
	assertCode(t, serveRequest(node, http.MethodPost, "/v1/transactions", string(body)+strings.Repeat(" ", 3<<20)), "")
}
