package consensus

import (
	"time"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/signer"
)

// storeMonitor returns the signer to its best digest store once that answers.
type storeMonitor struct {
	*incarnation
	isFailed, isPinging bool
	// Each return costs a registration, so a store that keeps failing waits for a growing retryDelay.
	attemptedAt, retryDelay time.Duration
}

// handleTick runs once per slot.
func (m *storeMonitor) handleTick() {
	now, storeErr := m.ctx.Elapsed(), m.signerState.StoreErr
	if isFailed := storeErr != nil; isFailed != m.isFailed {
		m.recordChange(storeErr)
	}
	if !m.isFailed || m.isPinging || m.changeCount > 0 || now < m.attemptedAt+m.retryDelay {
		return
	}
	m.isPinging = true
	m.ctx.RunChecked(loop.LaneDigestStore, m.Signer.PingStore, func(err error) {
		if m.isPinging = false; err == nil {
			m.changeIdentity(func(fence *signer.Fence) { fence.ReturnsToStore = true })
			m.recordAttempt()
		}
	})
}

func (m *storeMonitor) recordChange(storeErr error) {
	if m.isFailed = storeErr != nil; !m.isFailed {
		m.ctx.Logger.Info("the process uses its digest store again", "incarnation", m.signerState.ID)
		return
	}
	m.ctx.Logger.Warn("the process runs without its digest store", "incarnation", m.signerState.ID, "error", storeErr)
	if m.ctx.Elapsed()-m.attemptedAt > m.retryDelay+m.ctx.Tuning().Fencing.MaxStoreRetryDelay {
		m.retryDelay = 0
	}
}

func (m *storeMonitor) recordAttempt() {
	policy := backoff.Policy{Initial: m.ctx.Slot, Max: m.ctx.Tuning().Fencing.MaxStoreRetryDelay}
	m.attemptedAt, m.retryDelay = m.ctx.Elapsed(), policy.GetNextDelay(m.retryDelay)
}
