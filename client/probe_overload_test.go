package client

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// queuedStatusTransport answers no status request, as if each waited behind uploads, and refuses all others.
type queuedStatusTransport struct{}

func (queuedStatusTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == statusPath {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	body := io.NopCloser(strings.NewReader(`{"code":"overloaded"}`))
	return &http.Response{StatusCode: http.StatusTooManyRequests, Body: body}, nil
}

func TestNodeThatAnswersOtherRequestsIsNotSilent(t *testing.T) {
	for requestCount, expected := range map[int]error{1: errNodeSilent, 30: nil} {
		synctest.Test(t, func(t *testing.T) {
			urls := []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}
			c, err := New(Config{URLs: urls, Transport: queuedStatusTransport{}})
			if err != nil {
				t.Fatal(err)
			}
			verdict := make(chan error, 1)
			go func() { verdict <- c.checkNode(c.endpoints[0]) }()
			for range requestCount {
				_, err := c.fetchBytes(t.Context(), &attempt{endpoint: c.endpoints[0]}, request{path: "/v1/members"})
				if err == nil {
					t.Fatal("the request succeeded, expected a refusal")
				}
				time.Sleep(100 * time.Millisecond)
			}
			if actual := <-verdict; !errors.Is(actual, expected) {
				t.Errorf("the verdict after %d answers is %v, expected %v", requestCount, actual, expected)
			}
			time.Sleep(probeTimeout)
		})
	}
}
