package gateway

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/types"
)

const (
	// maxConcurrentSignatures keeps the backlog of a slow token in the gateway, where it forms larger batches.
	maxConcurrentSignatures = 4
	// A token is overdue if it has work, and has finished none for overdueDelay.
	overdueDelay = 5 * time.Second
	// An idle token is tested every idleProbeInterval, and a failed one every failedProbeInterval.
	idleProbeInterval, failedProbeInterval = 10 * time.Second, time.Second
)

var (
	errKeyUnavailable = client.NewProblem(client.CodeNotReady, "the signing key is unavailable; the gateway's log has the cause")
	// probeMessage is valid for nothing else.
	probeMessage = types.EncodeInDomain("gateway-readiness")
)

// monitoredSigner tracks whether a key works, and keeps a slow or silent hardware token from blocking its callers.
type monitoredSigner struct {
	key    types.Signer
	logger *slog.Logger
	// running has one element for each signature that the token has not finished.
	running chan struct{}

	mutex     sync.Mutex
	hasFailed bool
	// progressTime is when the token last finished a signature, or got one while it was idle.
	progressTime time.Time
	// refusedBytes is the size of the shortest message that was too long for the token, or 0.
	refusedBytes int
}

func newMonitoredSigner(key types.Signer, logger *slog.Logger) *monitoredSigner {
	return &monitoredSigner{key: key, logger: logger, running: make(chan struct{}, maxConcurrentSignatures), progressTime: time.Now()}
}

// contextSigner is the result of bindContext.
type contextSigner struct {
	types.Signer
	sign func(message []byte) ([]byte, error)
}

// Sign implements crypto.Signer.
func (s contextSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return s.sign(message)
}

func (s *monitoredSigner) isInMemory() bool {
	_, isInMemory := s.key.(*types.PrivateKey)
	return isInMemory
}

// bindContext returns a signer whose calls end with ctx.
func (s *monitoredSigner) bindContext(ctx context.Context) types.Signer {
	if s.isInMemory() {
		return s.key
	}
	return contextSigner{s.key, func(message []byte) ([]byte, error) { return s.signMessage(ctx, message) }}
}

func (s *monitoredSigner) isOverdue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.running) > 0 && time.Since(s.progressTime) > overdueDelay
}

func (s *monitoredSigner) isAvailable() bool {
	isOverdue := s.isOverdue()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.hasFailed && !isOverdue
}

// acquireSlot fails at once while the token is overdue, so that a repeat, which needs no key, is looked up.
func (s *monitoredSigner) acquireSlot(ctx context.Context) error {
	ticker := time.NewTicker(failedProbeInterval)
	defer ticker.Stop()
	for ctx.Err() == nil && !s.isOverdue() {
		s.mutex.Lock()
		if len(s.running) == 0 {
			s.progressTime = time.Now()
		}
		s.mutex.Unlock()
		select {
		case s.running <- struct{}{}:
			return nil
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return errKeyUnavailable
}

// waitForSlot returns once the token can take a further signature, or is overdue.
func (s *monitoredSigner) waitForSlot(ctx context.Context) {
	if len(s.running) == cap(s.running) && s.acquireSlot(ctx) == nil {
		<-s.running
	}
}

func (s *monitoredSigner) signMessage(ctx context.Context, message []byte) ([]byte, error) {
	if err := s.acquireSlot(ctx); err != nil {
		return nil, err
	}
	var signature types.Signature
	finished := make(chan error, 1)
	// The caller may reuse message after ctx has ended.
	go func(message []byte) {
		var err error
		signature, err = types.SignMessage(s.key, message)
		err = s.recordResult(err, len(message))
		<-s.running
		finished <- err
	}(slices.Clone(message))
	select {
	case err := <-finished:
		return signature[:], err
	case <-ctx.Done():
		return nil, errKeyUnavailable
	}
}

// recordResult returns the error for the hub, which has nothing about the token.
func (s *monitoredSigner) recordResult(err error, messageBytes int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hadFailed, isTooLong := s.hasFailed, errors.Is(err, pkcs11.ErrMessageTooLong)
	s.hasFailed, s.progressTime = err != nil && !isTooLong, time.Now()
	switch {
	case err == nil:
		return nil
	case isTooLong:
		s.refusedBytes = min(messageBytes, cmp.Or(s.refusedBytes, messageBytes))
		return pkcs11.ErrMessageTooLong
	case !hadFailed:
		s.logger.Error("the signing key is unavailable", "error", err)
	}
	return errKeyUnavailable
}

// probeToken keeps the readiness of a gateway without requests up to date, until ctx ends.
func (s *monitoredSigner) probeToken(ctx context.Context) {
	ticker := time.NewTicker(failedProbeInterval)
	defer ticker.Stop()
	for !s.isInMemory() {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		s.mutex.Lock()
		isDue := len(s.running) == 0 && (s.hasFailed || time.Since(s.progressTime) >= idleProbeInterval)
		s.mutex.Unlock()
		if isDue {
			_, _ = s.signMessage(ctx, probeMessage) // It records the result.
		}
	}
}

// sendInParts calls send, concurrently, for parts of the transfers at indexes that the token can sign. It splits a
// part again if send finds it too long.
func (s *monitoredSigner) sendInParts(transfers []types.Transfer, indexes []int, send func(indexes []int) error) error {
	return sendParts(s.splitTransfers(transfers, indexes), send)
}

func sendParts(parts [][]int, send func(indexes []int) error) error {
	errs := make([]error, len(parts))
	forEachConcurrently(len(parts), func(index int) {
		part := parts[index]
		if errs[index] = send(part); len(part) > 1 && errors.Is(errs[index], pkcs11.ErrMessageTooLong) {
			errs[index] = sendParts([][]int{part[:len(part)/2], part[len(part)/2:]}, send)
		}
	})
	return cmp.Or(errs...)
}

// splitTransfers returns at least one part. Each with several transfers is shorter than any message that the token has refused.
func (s *monitoredSigner) splitTransfers(transfers []types.Transfer, indexes []int) [][]int {
	// These bound what a transaction and a transfer have besides their texts.
	const envelopeBytes, fixedTransferBytes = 256, 128
	s.mutex.Lock()
	refusedBytes := s.refusedBytes
	s.mutex.Unlock()
	if refusedBytes == 0 {
		return [][]int{indexes}
	}
	parts, partBytes := [][]int{nil}, envelopeBytes
	for _, index := range indexes {
		transfer := &transfers[index]
		sizeBytes := fixedTransferBytes + len(transfer.ID) + len(transfer.Memo) + len(transfer.Details)
		for _, id := range transfer.SecondaryIDs {
			sizeBytes += len(id)
		}
		if partBytes > envelopeBytes && partBytes+sizeBytes >= refusedBytes {
			parts, partBytes = append(parts, nil), envelopeBytes
		}
		parts[len(parts)-1], partBytes = append(parts[len(parts)-1], index), partBytes+sizeBytes
	}
	return parts
}
