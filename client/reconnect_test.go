package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

type isRemovedKey struct{}

// serveRemovedNode stands in for a TCP load balancer, whose first connection reaches a node that is not ready.
func serveRemovedNode(t *testing.T) *client.Client {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch isRemoved := r.Context().Value(isRemovedKey{}).(bool); {
		case r.URL.Path == "/v1/status":
			_ = json.NewEncoder(w).Encode(client.Status{IsReady: !isRemoved})
		case r.URL.Path == "/v1/members" && isRemoved:
			w.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(w).Encode(client.NewProblem(client.CodeBehind, "no peers"))
		case r.URL.Path == "/v1/members":
			_, _ = io.WriteString(w, "{}")
		case isRemoved:
			for ; r.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, _ = io.WriteString(w, ": heartbeat\n\n")
				w.(http.Flusher).Flush()
			}
		default:
			_, _ = io.WriteString(w, "event: "+client.EventVote+"\ndata: {}\n\n")
		}
	}))
	var connectionCount atomic.Int64
	server.EnableHTTP2, server.Config.ConnContext = true, func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, isRemovedKey{}, connectionCount.Add(1) == 1)
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	c := testnet.Must(client.New(client.Config{URLs: []string{server.URL}, Transport: server.Client().Transport}))
	t.Cleanup(c.Close)
	return c
}

func TestRequestLeavesTheConnectionOfARemovedNode(t *testing.T) {
	t.Parallel()
	_, err := serveRemovedNode(t).ListMembers(apitest.NewContext(t, 2*time.Minute))
	apitest.AssertEqual(t, "error", err, nil)
}

func TestStreamLeavesTheConnectionOfARemovedNode(t *testing.T) {
	t.Parallel()
	errReceived := errors.New("received")
	err := serveRemovedNode(t).WatchVotes(apitest.NewContext(t, 2*time.Minute), "", func(*client.VoteEvent) error { return errReceived })
	apitest.AssertEqual(t, "error", err, errReceived)
}
