package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// slowRecorder calls onWrite before each write, and counts the write deadlines.
type slowRecorder struct {
	*httptest.ResponseRecorder
	onWrite       func()
	deadlineCount int
}

func (r *slowRecorder) Write(data []byte) (int, error) {
	r.onWrite()
	return r.ResponseRecorder.Write(data)
}

func (r *slowRecorder) SetWriteDeadline(time.Time) error {
	r.deadlineCount++
	return nil
}

// startUnreadRequest returns once request has ended, or waits in its first write, which lasts until the test ends.
func startUnreadRequest(t *testing.T, node *apitest.Node, request *http.Request) {
	started := make(chan struct{})
	onStarted := sync.OnceFunc(func() { close(started) })
	go func() {
		defer onStarted()
		node.Server.ServeHTTP(&slowRecorder{ResponseRecorder: httptest.NewRecorder(), onWrite: func() {
			onStarted()
			<-t.Context().Done()
		}}, request)
	}()
	<-started
}

func TestProgressOfADownloadRestartsItsTimeouts(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	const chunkCount = 8
	transfers := apitest.NewTransfers("a", 2*chunkCount)
	for index := range transfers {
		transfers[index].Details = types.Ciphertext(strings.Repeat("d", 32<<10))
	}
	finalizeTransfers(network, transfers...)
	recorder, progressCount := &slowRecorder{ResponseRecorder: httptest.NewRecorder(), onWrite: func() {}}, 0
	node.Server.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, node.URL+"/v1/blocks/1/raw", nil))
	testnet.Must(network.NewClient(client.Config{URLs: []string{node.URL}, OnDownload: func() { progressCount++ }}).GetRawBlock(t.Context(), 1))
	if recorder.deadlineCount < chunkCount || progressCount != chunkCount {
		t.Errorf("the node set %d deadlines and the client reported %d chunks, expected %d each", recorder.deadlineCount, progressCount, chunkCount)
	}
}

func TestSlowDownloadsDoNotBlockBalanceProofs(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	network.FinalizeBlock()
	for range 2 {
		startUnreadRequest(t, node, httptest.NewRequest(http.MethodGet, node.URL+"/v1/blocks/1/raw", nil))
	}
	assertCode(t, serveRequest(node, http.MethodGet, "/v1/balance-proof?account=member-0/0", ""), "")
}

func TestLargeHeadersWithoutTheTokenDisplaceNoMember(t *testing.T) {
	_, node := startNode(t, apitest.Options{EditConfig: func(config *api.Config) { config.Token = testToken }})
	// Descending sizes fill the limit exactly enough with few requests.
	cookie := strings.Repeat("c", 8<<20)
	for ; len(cookie) > 4<<10; cookie = cookie[:len(cookie)/2] {
		for range 16 {
			request := httptest.NewRequest(http.MethodGet, node.URL+"/healthz", nil)
			request.Header.Set("Cookie", cookie)
			startUnreadRequest(t, node, request)
		}
	}
	decodeResponse[client.Status](t, serveRequest(node, http.MethodGet, "/v1/status", "", "Authorization", "Bearer "+testToken, "Cookie", strings.Repeat("c", 15_000)))
}

func TestSlowDownloadsBeyondTheMemoryLimitDoNotBlockBalanceProofs(t *testing.T) {
	network, node := startNode(t, apitest.Options{EditConfig: func(config *api.Config) { config.MaxMemoryBytes = 16 << 10 }})
	finalizeTransfers(network, apitest.NewTransfers("a", 200)...)
	for range 2 {
		startUnreadRequest(t, node, httptest.NewRequest(http.MethodGet, node.URL+"/v1/blocks/1/raw", nil))
	}
	assertCode(t, serveRequest(node, http.MethodGet, "/v1/balance-proof?account=member-0/0", ""), "")
}
