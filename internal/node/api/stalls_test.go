package api_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// abortTimeout is below the server's timeouts of 30 s, which end a stalled request in any case.
const abortTimeout = 20 * time.Second

func dialNode(t *testing.T, node *apitest.Node) net.Conn {
	socket := testnet.Must(new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(node.URL, "http://")))
	t.Cleanup(func() { _ = socket.Close() }) // The node may have closed it.
	testnet.Must(0, socket.SetDeadline(time.Now().Add(abortTimeout)))
	return socket
}

// sendUnreadRequests sends count HTTP/2 requests with a flow control window of 0, so the node can send no
// response body. Its result waits until the node has sent expectedCount headers, or has closed the connection.
func sendUnreadRequests(t *testing.T, node *apitest.Node, path string, count int, fields ...hpack.HeaderField) (waitForHeaders func(expectedCount int) error) {
	socket := dialNode(t, node)
	framer := http2.NewFramer(socket, socket)
	testnet.Must(io.WriteString(socket, http2.ClientPreface))
	testnet.Must(0, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for name, value := range map[string]string{":method": "GET", ":scheme": "http", ":authority": "localhost", ":path": path} {
		testnet.Must(0, encoder.WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: true}))
	}
	for _, field := range fields {
		testnet.Must(0, encoder.WriteField(field))
	}
	go func() {
		var err error
		for index := 0; index < count && err == nil; index++ {
			err = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*index + 1), BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true})
		}
	}()
	return func(expectedCount int) error {
		for expectedCount > 0 {
			frame, err := framer.ReadFrame()
			if err != nil {
				return err
			} else if frame.Header().Type == http2.FrameHeaders {
				expectedCount--
				// Under the race detector, thousands of responses can take longer than abortTimeout.
				testnet.Must(0, socket.SetDeadline(time.Now().Add(abortTimeout)))
			}
		}
		return nil
	}
}

func TestConnectionThatReadsNoRefusalsIsClosed(t *testing.T) {
	const requestCount = 2000
	_, node := startSerialNode(t, apitest.Options{EditConfig: func(config *api.Config) { config.Token = "0123456789abcdef" }})
	if err := sendUnreadRequests(t, node, "/v1/status", requestCount)(requestCount + 1); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the node holds %d unread responses of a client without a token", requestCount)
	}
}

// The HTTP/2 library refuses such requests itself, so no handler sees them.
func TestConnectionThatReadsNoRefusalsOfMalformedRequestsIsClosed(t *testing.T) {
	const requestCount = 6000
	_, node := startSerialNode(t, apitest.Options{})
	if err := sendUnreadRequests(t, node, "/", requestCount, hpack.HeaderField{Name: "te", Value: "gzip"})(requestCount + 1); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the node holds %d unread responses of a client without a token", requestCount)
	}
	for deadline := time.Now().Add(abortTimeout); sendUnreadRequests(t, node, "/healthz", 100)(100) != nil; {
		if time.Now().After(deadline) {
			t.Fatal("the streams of the closed connection still count against the limit")
		}
	}
}

func TestUnreadResponsesDoNotBlockOtherRequests(t *testing.T) {
	for path, permitCount := range map[string]int{"/v1/genesis": 256, "/v1/blocks/1/raw": 2, "/v1/stream/entries": 512, "/metrics": 8} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			// The genesis of this many members exceeds the buffer of net/http.
			network := apitest.NewNetwork(t, testnet.Config{MemberCount: 64})
			node := network.AddNode(apitest.Options{})
			finalizeTransfers(network, apitest.NewTransfers("unread", 200)...)
			testnet.Must(0, sendUnreadRequests(t, node, path, permitCount)(permitCount))
			assertCode(t, serveRequest(node, http.MethodGet, "/healthz", ""), "")
			for deadline := time.Now().Add(abortTimeout); ; time.Sleep(50 * time.Millisecond) {
				response, err := http.DefaultClient.Do(testnet.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+path, nil)))
				if err != nil {
					t.Fatal(err)
				}
				if testnet.Must(0, response.Body.Close()); response.StatusCode == http.StatusOK {
					return
				} else if time.Now().After(deadline) {
					t.Fatalf("status is %d, expected 200", response.StatusCode)
				}
			}
		})
	}
}

func TestStalledUploadsDoNotBlockAnotherSubmission(t *testing.T) {
	const uploadCount = 16
	network, node := startNode(t, apitest.Options{})
	for range uploadCount {
		testnet.Must(fmt.Fprintf(dialNode(t, node), "POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s",
			apitypes.MaxRequestBytes, strings.Repeat(" ", apitypes.MaxRequestBytes-1)))
	}
	time.Sleep(2 * time.Second) // The node then has read the uploads, and they are stalled.
	body := testnet.Must(json.Marshal(client.SubmitRequest{Transactions: [][]byte{network.SignTransfer(1, 3, "large", 1, 0)}}))
	for _, sizeBytes := range []int{100 << 10, apitypes.MaxRequestBytes} {
		padded := string(body) + strings.Repeat(" ", sizeBytes-len(body))
		for deadline := time.Now().Add(abortTimeout / 2); serveRequest(node, http.MethodPost, "/v1/transactions", padded).Code != http.StatusOK; {
			if time.Now().After(deadline) {
				t.Fatalf("a request of %d bytes is refused, expected that it displaces a stalled upload", sizeBytes)
			}
		}
	}
}

func TestHeadRequestForAStreamEnds(t *testing.T) {
	_, node := startNode(t, apitest.Options{})
	socket := dialNode(t, node)
	reader := bufio.NewReader(socket)
	for _, path := range []string{"/v1/stream/entries", "/v1/stream/votes", "/healthz"} {
		testnet.Must(fmt.Fprintf(socket, "HEAD %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path))
		response, err := http.ReadResponse(reader, &http.Request{Method: http.MethodHead})
		if err != nil {
			t.Fatalf("HEAD %s: %v", path, err)
		}
		apitest.AssertEqual(t, "status of "+path, response.StatusCode, http.StatusOK)
		testnet.Must(0, response.Body.Close())
	}
}

func TestEntryPageIsBoundedByItsDetails(t *testing.T) {
	const transactionCount, transfersPerTransaction, maxPageBytes = 10, 16, 3 << 20
	network, node := startNode(t, apitest.Options{})
	for index := range transactionCount {
		transfers := apitest.NewTransfers(fmt.Sprint("details-", index, "-"), transfersPerTransaction)
		for index := range transfers {
			transfers[index].Details = types.Ciphertext(strings.Repeat("d", 32<<10))
		}
		finalizeTransfers(network, transfers...)
	}
	transferCount := 0
	for cursor := "0"; cursor != ""; {
		response := serveRequest(node, http.MethodGet, "/v1/entries?limit=10000&cursor="+cursor, "")
		if response.Body.Len() > maxPageBytes {
			t.Fatalf("the page has %d bytes, expected at most %d", response.Body.Len(), maxPageBytes)
		}
		page := decodeResponse[apitypes.EntryList](t, response)
		for _, entry := range page.Entries {
			if entry.Details != "" {
				transferCount++
			}
		}
		cursor = page.NextCursor
	}
	apitest.AssertEqual(t, "count of transfers", transferCount, transactionCount*transfersPerTransaction)
}

func TestBalancesBeyondTheLimitAreRefused(t *testing.T) {
	_, node := startNode(t, apitest.Options{})
	body := `{"accounts":["a/0"` + strings.Repeat(`,"a/0"`, apitypes.MaxAccountsPerRequest) + `]}`
	assertCode(t, serveRequest(node, http.MethodPost, "/v1/balances", body), client.CodeTooLarge)
}

// TCP reopens its window in steps, so the node sees a steady reader take much at once and then nothing.
func TestReaderThatIsAheadOfTheMinimumRateKeepsItsDownload(t *testing.T) {
	const permitCount, stepBytes = 2, 1 << 20
	// With so little memory, each download keeps its permit.
	network, node := startNode(t, apitest.Options{EditConfig: func(config *api.Config) { config.MaxMemoryBytes = 20 << 20 }})
	var transactions [][]byte
	for index := range 12 {
		transfers := apitest.NewTransfers(fmt.Sprint("large-", index, "-"), 16)
		for index := range transfers {
			transfers[index].Details = types.Ciphertext(strings.Repeat("d", 32<<10))
		}
		transactions = append(transactions, network.SignWithLifetime(time.Minute, transfers...))
	}
	network.FinalizeBlock(transactions...)
	var readers []io.Reader
	for range permitCount {
		socket := dialNode(t, node)
		testnet.Must(0, socket.(*net.TCPConn).SetReadBuffer(256<<10))
		testnet.Must(io.WriteString(socket, "GET /v1/blocks/1/raw HTTP/1.1\r\nHost: localhost\r\n\r\n"))
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		testnet.Must(io.CopyN(io.Discard, response.Body, stepBytes))
		readers = append(readers, response.Body)
	}
	time.Sleep(500 * time.Millisecond) // The writes have then paused for over 1 s while the next request waits.
	assertCode(t, serveRequest(node, http.MethodGet, "/v1/blocks/1/raw", ""), client.CodeOverloaded)
	for _, reader := range readers {
		if _, err := io.Copy(io.Discard, reader); err != nil {
			t.Errorf("the download fails with %v", err)
		}
	}
}

// The responses of one block wait for each other on a busy node, for longer than a stalled client may take.
func TestLateResponsesToAdmittedSubmissionsAreNotAborted(t *testing.T) {
	const requestCount = 4200
	network, node := startNode(t, apitest.Options{})
	body := testnet.Must(json.Marshal(client.SubmitRequest{Transactions: [][]byte{network.SignTransfer(1, 3, "late", 1, 0)}}))
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	// With a window of one byte, each response waits until it is read.
	transport := &http.Transport{Protocols: protocols, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	defer transport.CloseIdleConnections()
	submit := func() io.ReadCloser {
		response, err := transport.RoundTrip(testnet.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, node.URL+"/v1/transactions", bytes.NewReader(body))))
		if err != nil {
			t.Error(err)
			return http.NoBody
		}
		return response.Body
	}
	oldest := submit()
	defer oldest.Close()
	time.Sleep(1100 * time.Millisecond)
	var requests sync.WaitGroup
	for range 20 {
		requests.Go(func() {
			for range requestCount / 20 {
				submit()
			}
		})
	}
	requests.Wait()
	if _, err := io.Copy(io.Discard, oldest); err != nil {
		t.Errorf("the oldest response fails with %v", err)
	}
}

func TestUnfinishedUploadsHoldNoPermitOfTheirRoute(t *testing.T) {
	const uploadCount = 1400
	for _, path := range []string{"/v1/outcomes", "/v1/balances", "/v1/evidence"} {
		t.Run(path, func(t *testing.T) {
			_, node := startSerialNode(t, apitest.Options{})
			for range uploadCount {
				testnet.Must(fmt.Fprintf(dialNode(t, node), "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{", path))
			}
			assertCode(t, serveRequest(node, http.MethodPost, path, `{"unknown":1}`), apitypes.CodeInvalidRequest)
		})
	}
}
