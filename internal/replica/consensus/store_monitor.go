package consensus

import (
	"time"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
)

// storeMonitor moves the signer out of a digest store that fails while it is idle, and back once the store takes writes.
type storeMonitor struct {
	*incarnation
	isFailed, isPinging bool
	// Each return costs a registration, so a store that keeps failing waits for a growing retryDelay,
	// unless the network may be waiting for the suspended incarnation.
	attemptedAt, retryDelay time.Duration
}

// handleTick runs once per slot.
func (m *storeMonitor) handleTick() {
	now, storeErr := m.ctx.Elapsed(), m.signerState.StoreErr
	if isFailed := storeErr != nil; isFailed != m.isFailed {
		m.recordChange(storeErr)
	}
	switch role := m.Peers.Role(); {
	case m.isPinging || m.changeCount > 0:
	case m.isFailed && (now >= m.attemptedAt+m.retryDelay || m.mayLackPermit()):
		m.pingStore(func(err error) {
			if err == nil {
				m.changeIdentity(func(fence *signer.Fence) { fence.ReturnsToStore = true })
				m.recordAttempt()
			}
		})
	case m.signerState.IsPersistent && (role == peers.RoleStandby || role == peers.RoleRecovering):
		// Such a process may make no swap until it is needed, and would then register an incarnation that it loses.
		m.pingStore(func(err error) {
			if err != nil && !m.IsRegistered() {
				m.changeIdentity(func(fence *signer.Fence) { fence.StoreErr = err })
			}
		})
	}
}

func (m *storeMonitor) pingStore(done func(error)) {
	m.isPinging = true
	m.ctx.RunChecked(loop.LaneDigestStore, m.Signer.PingStore, func(err error) {
		m.isPinging = false
		done(err)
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
