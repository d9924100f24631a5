// The race detector is too slow with thousands of connections.

//go:build !race

package api_test

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2/hpack"

	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

const unfinishedStatusRequest = "GET /v1/status HTTP/1.1\r\nHost: localhost\r\n"

// sendRequest returns the status code of the response to the HTTP/1.1 request in text.
func sendRequest(socket net.Conn, text string) (int, error) {
	if _, err := io.WriteString(socket, text); err != nil {
		return 0, err
	}
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func TestUnfinishedHeaderWithManyLinesClosesItsConnection(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	_, node := startNode(t, apitest.Options{EditConfig: func(config *api.Config) { config.TLS = &tls.Config{Certificates: issuer.TLS.Certificates} }})
	node.URL = strings.TrimPrefix(node.URL, "https://")
	apitest.AssertEqual(t, "status without TLS", testnet.Must(sendRequest(dialNode(t, node), unfinishedStatusRequest+"\r\n")), http.StatusBadRequest)
	socket := tls.Client(dialNode(t, node), &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
	// Neither the lines of earlier requests nor those of bodies count.
	for _, path := range []string{"/v1/balances", "/v1/absent", "/v1/balances"} {
		header := "POST " + path + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9000\r\n" + strings.Repeat("Name: value\r\n", 100)
		testnet.Must(sendRequest(socket, header+"\r\n"+strings.Repeat("\n", 9000)))
	}
	// The first request makes the node buffer the whole TLS record.
	testnet.Must(io.WriteString(socket, unfinishedStatusRequest+"\r\n"+unfinishedStatusRequest+strings.Repeat("a:\n", 1000)))
	// This is half of the node's timeout for a header.
	testnet.Must(0, socket.SetDeadline(time.Now().Add(5*time.Second)))
	if _, err := io.Copy(io.Discard, socket); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the node keeps an unfinished header of 1,000 lines")
	}
}

func TestConnectionsShareOneMemoryLimit(t *testing.T) {
	const maxMemoryBytes, connectionCount = 8 << 20, 300
	_, node := startSerialNode(t, apitest.Options{EditConfig: func(config *api.Config) { config.MaxMemoryBytes = maxMemoryBytes }})
	var sockets []net.Conn
	for range connectionCount {
		sockets = append(sockets, dialNode(t, node))
		testnet.Must(sendRequest(sockets[len(sockets)-1], unfinishedStatusRequest+"\r\n"))
	}
	if _, err := sendRequest(sockets[0], unfinishedStatusRequest+"\r\n"); err == nil {
		t.Errorf("the oldest of %d idle connections is open", connectionCount)
	}
	// Finished requests keep no memory.
	for range 2000 {
		testnet.Must(sendRequest(sockets[connectionCount-1], "POST /v1/balances HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9000\r\n\r\n"+strings.Repeat(" ", 9000)))
	}

	// Under HTTP/1.1, the node's first read of the body sends the status 100.
	uploading := dialNode(t, node)
	testnet.Must(sendRequest(uploading, "POST /v1/balances HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n"))
	const streamCount = 1000
	waitForHeaders := sendUnreadRequests(t, node, "/v1/absent", streamCount, hpack.HeaderField{Name: "cookie", Value: strings.Repeat("c", 3000), Sensitive: true})
	if err := waitForHeaders(streamCount); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error is %v, expected the largest connection to be closed", err)
	}
	apitest.AssertEqual(t, "status of the small request", testnet.Must(sendRequest(uploading, "{}")), http.StatusOK)
}

func TestSmallConnectionsDoNotEvictAnotherClientsUpload(t *testing.T) {
	const header = "POST /v1/balances HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 1000002\r\n\r\n"
	_, node := startSerialNode(t, apitest.Options{EditConfig: func(config *api.Config) { config.MaxMemoryBytes = 8 << 20 }})
	uploading := dialNode(t, node)
	testnet.Must(sendRequest(uploading, header+strings.Repeat(" ", 1_000_000)))
	for range 200 {
		_, _ = sendRequest(dialNode(t, node), header) // The node may close these connections.
	}
	if _, err := sendRequest(uploading, "{}"); err != nil {
		t.Errorf("the node has closed the upload: %v", err)
	}
}
