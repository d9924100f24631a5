package api

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"marlowe.example/marrow/apitypes"
)

const (
	// minRefusalSlots exceeds the time for which load control refuses everything after a burst.
	minRefusalSlots = 5
	// refusalLifetime ends a series of refusals once clients have stopped trying.
	refusalLifetime = 5 * time.Minute
)

// refusalMonitor tracks the submissions that the node has refused through no fault of their senders, since it
// last accepted one. It is safe for concurrent use.
type refusalMonitor struct {
	mutex           sync.Mutex
	count           int
	firstAt, lastAt time.Time
	lastProblem     *apitypes.Problem
}

// recordError ignores an err that is nil or the client's. It then saves the system call of getTime.
func (m *refusalMonitor) recordError(getTime func() time.Time, err error) {
	if err == nil || errors.Is(err, context.Canceled) {
		return
	}
	problem, isProblem := errors.AsType[*apitypes.Problem](err)
	if !isProblem {
		problem = apitypes.NewProblem(apitypes.CodeInternal, "the node cannot check submissions")
	} else if !problem.IsRetryable() {
		return
	}
	now := getTime()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.count == 0 || now.Sub(m.lastAt) > refusalLifetime {
		m.count, m.firstAt = 0, now
	}
	m.count, m.lastAt, m.lastProblem = m.count+1, now, problem
}

func (m *refusalMonitor) recordResponse(getTime func() time.Time, response *apitypes.SubmitResponse) {
	for index := range response.Results {
		if response.Results[index].Error == nil {
			m.mutex.Lock()
			m.count = 0
			m.mutex.Unlock()
			return
		}
	}
	m.recordError(getTime, response.Results[0].Error)
}

// describeRefusals returns "" unless the node refuses all payments.
func (m *refusalMonitor) describeRefusals(now time.Time, slot time.Duration) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.count == 0 || m.lastAt.Sub(m.firstAt) < minRefusalSlots*slot || now.Sub(m.lastAt) > refusalLifetime {
		return ""
	}
	return fmt.Sprintf("the node has refused all %d submissions of the last %v, the latest with %s: %s",
		m.count, now.Sub(m.firstAt).Round(time.Second), m.lastProblem.Code, m.lastProblem.Detail)
}
