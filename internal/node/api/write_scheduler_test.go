package api

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"
)

func TestBlockedAndResetStreamsDelayNoOtherResponse(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sizeBytes, _ := strconv.Atoi(r.URL.RawQuery)
		_, _ = w.Write(make([]byte, sizeBytes))
	}))
	server.EnableHTTP2 = true
	//nolint:staticcheck // net/http cannot select a scheduler.
	if err := http2.ConfigureServer(server.Config, &http2.Server{NewWriteScheduler: newWriteScheduler}); err != nil {
		t.Fatal(err)
	}
	server.StartTLS()
	defer server.Close()
	// fetchBody calls beforeRead between the header and the body, and resets the stream if that returns false.
	fetchBody := func(sizeBytes int64, beforeRead func() bool) error {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprint(server.URL, "?", sizeBytes), nil)
		response, err := server.Client().Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if !beforeRead() {
			return nil
		}
		if readBytes, _ := io.Copy(io.Discard, response.Body); readBytes != sizeBytes || response.ProtoMajor != 2 {
			return fmt.Errorf("read %d bytes over %s, expected %d over HTTP/2", readBytes, response.Proto, sizeBytes)
		}
		return nil
	}
	// The large body exceeds the client's flow control window.
	err := fetchBody(8<<20, func() bool {
		var requests errgroup.Group
		for index := range int64(64) {
			requests.Go(func() error { return fetchBody(index<<10, func() bool { return index%4 != 0 }) })
		}
		if err := requests.Wait(); err != nil {
			t.Error(err)
		}
		return true
	})
	if err != nil {
		t.Fatal(err)
	}
}
