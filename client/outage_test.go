package client

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"

	"marlowe.example/marrow/apitypes"
)

// restartingNodes is a transport to nodes that refuse connections until startsAt, and then recover until their servesAt.
type restartingNodes struct {
	startsAt time.Time
	servesAt map[string]time.Time
}

func (n *restartingNodes) isServing(host string) bool { return !time.Now().Before(n.servesAt[host]) }

func (n *restartingNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	if time.Now().Before(n.startsAt) {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	var status Status
	if status.State = apitypes.StateRecovering; n.isServing(request.URL.Host) {
		status.State = apitypes.StateActive
	}
	body, err := json.Marshal(&status)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestBacklogOfAnOutageReachesOneNodeAtOnce(t *testing.T) {
	const callCount, nodeCount, outageDuration = 1000, 20, 5 * time.Second
	for name, test := range map[string]struct {
		firstNodeDelay, maxDelay time.Duration
		expectsFirstNode         bool
	}{
		"the first node serves slightly later": {firstNodeGracePeriod / 2, firstNodeGracePeriod/2 + outagePollInterval, true},
		"the first node keeps recovering":      {time.Minute, firstNodeGracePeriod + 3*outagePollInterval, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				outageEnd := time.Now().Add(outageDuration)
				nodes := &restartingNodes{startsAt: outageEnd.Add(-time.Second), servesAt: map[string]time.Time{}}
				config := Config{Transport: nodes}
				for index := range nodeCount {
					nodes.servesAt[fmt.Sprint("node", index)] = outageEnd
					config.URLs = append(config.URLs, fmt.Sprint("http://node", index))
				}
				nodes.servesAt["node0"] = outageEnd.Add(test.firstNodeDelay)
				c, err := New(config)
				if err != nil {
					t.Fatal(err)
				}
				var attemptCount, firstNodeCount atomic.Int64
				var calls sync.WaitGroup
				for range callCount {
					calls.Go(func() {
						_ = c.retry(t.Context(), func(current *attempt) error { // Only a success ends it.
							if attemptCount.Add(1); !nodes.isServing(fmt.Sprint("node", current.index)) {
								return errNodeSilent
							} else if current.index == 0 {
								firstNodeCount.Add(1)
							}
							return nil
						})
					})
				}
				calls.Wait()
				if delay := time.Since(outageEnd); delay > test.maxDelay {
					t.Errorf("the last call ended %v after the outage, expected at most %v", delay, test.maxDelay)
				}
				if count := attemptCount.Load(); count > 15*callCount {
					t.Errorf("%d calls made %d attempts, expected at most 15 each", callCount, count)
				}
				if count := firstNodeCount.Load(); (count > callCount/2) != test.expectsFirstNode {
					t.Errorf("%d of %d calls ended at the first node, and expectsFirstNode is %t", count, callCount, test.expectsFirstNode)
				}
			})
		})
	}
}
