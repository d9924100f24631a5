package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"marlowe.example/marrow/internal/testing/knownissue"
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

// delayingTransport answers each request after the duration in its query.
type delayingTransport struct{}

func (delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	delay, err := time.ParseDuration(request.URL.RawQuery)
	select {
	case <-request.Context().Done():
		return nil, request.Context().Err()
	case <-time.After(delay):
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
	}
}

func TestAttemptTimeoutGrowsOnlyWhileOtherAnswersAreLate(t *testing.T) {
	for otherDelay, expected := range map[string]time.Duration{
		"1s": defaultAttemptTimeout, "10s": maxQueuedTimeouts * defaultAttemptTimeout,
	} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{URLs: []string{"http://127.0.0.1:1"}, Transport: delayingTransport{}})
			if err != nil {
				t.Fatal(err)
			}
			sendRequest := func(delay string) error {
				_, err := c.fetchBytes(t.Context(), &attempt{endpoint: c.endpoints[0]}, request{path: "/?" + delay})
				return err
			}
			for index := range 60 {
				defer time.AfterFunc(time.Duration(index)*time.Second, func() { _ = sendRequest(otherDelay) }).Stop()
			}
			start := time.Now()
			err = sendRequest("1h")
			if elapsed := time.Since(start); !errors.Is(err, errAttemptTimeout) || (elapsed-expected).Abs() > time.Second {
				t.Errorf("beside answers after %s, the error is %v after %v, expected a timeout after %v",
					otherDelay, err, elapsed, expected)
			}
		})
	}
}

// lateTransport delays each answer beyond probeTimeout, as the backlog of a client without spare CPU time does.
type lateTransport struct{}

func (lateTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	late := request.Clone(request.Context())
	late.URL.RawQuery = (probeTimeout + time.Second).String()
	return delayingTransport{}.RoundTrip(late)
}

func TestCallEndsWhileAllAnswersAreLate(t *testing.T) {
	knownissue.ExpectFailure(t, "A client that lacks CPU time abandons working nodes.", errNodeSilent.Error(), func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{URLs: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}, Transport: lateTransport{}})
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err = c.retry(ctx, func(current *attempt) error {
				_, err := c.fetchBytes(ctx, current, request{path: "/v1/members"})
				return err
			})
			if err != nil {
				t.Errorf("the call returned %v, expected nil", err)
			}
			time.Sleep(2 * probeTimeout)
		})
	})
}
