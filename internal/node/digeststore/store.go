package digeststore

import (
	"context"
	"fmt"
	"time"

	"marlowe.example/marrow/types"
)

// Timeout bounds each call of a persistent store. It covers a restart of a database server.
const Timeout = 3 * time.Second

// timeoutTickCount divides Timeout, so that a pause of the whole process counts as one tick.
const timeoutTickCount = 30

// backend is one kind of store. It serves one call at a time.
type backend interface {
	loadDigest(ctx context.Context, incarnation types.IncarnationID) (types.Hash, error)
	swapDigest(ctx context.Context, incarnation types.IncarnationID, expected, next types.Hash) error
	loadHalt(ctx context.Context) ([]byte, error)
	storeHalt(ctx context.Context, record []byte) error
	close()
}

// Store implements signer.DigestStore. It returns after Timeout even if a system call hangs.
type Store struct {
	backend backend
	// permit holds a value while a call of the backend runs. It is nil for tmpfs, which cannot hang.
	permit  chan struct{}
	timeout time.Duration
}

func newPersistent(b backend) *Store {
	return &Store{backend: b, permit: make(chan struct{}, 1), timeout: Timeout}
}

// callBackend leaves a call that outlasts the timeout running. It keeps the permit, so such calls do not accumulate.
func callBackend[T any](s *Store, call func(context.Context) (T, error)) (zero T, _ error) {
	if !s.IsPersistent() {
		return call(context.Background())
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	ticker := time.NewTicker(s.timeout / timeoutTickCount)
	defer ticker.Stop()
	var value T
	finished, permit := make(chan error, 1), s.permit
	for tickCount := 0; tickCount < timeoutTickCount; {
		select {
		case permit <- struct{}{}:
			permit = nil
			go func() {
				var err error
				value, err = call(ctx)
				<-s.permit
				finished <- err
			}()
		case err := <-finished:
			return value, err
		case <-ticker.C:
			tickCount++
		}
	}
	return zero, fmt.Errorf("the digest store has not answered within %v", s.timeout)
}

// IsPersistent implements signer.DigestStore.
func (s *Store) IsPersistent() bool { return s.permit != nil }

// LoadDigest implements signer.DigestStore.
func (s *Store) LoadDigest(incarnation types.IncarnationID) (types.Hash, error) {
	return callBackend(s, func(ctx context.Context) (types.Hash, error) { return s.backend.loadDigest(ctx, incarnation) })
}

// SwapDigest implements signer.DigestStore.
func (s *Store) SwapDigest(incarnation types.IncarnationID, expected, next types.Hash) error {
	return s.writeBackend(
		func(ctx context.Context) error { return s.backend.swapDigest(ctx, incarnation, expected, next) },
	)
}

// LoadHalt implements signer.DigestStore. A damaged record is empty, and not nil.
func (s *Store) LoadHalt() ([]byte, error) { return callBackend(s, s.backend.loadHalt) }

// StoreHalt implements signer.DigestStore.
func (s *Store) StoreHalt(record []byte) error {
	return s.writeBackend(func(ctx context.Context) error { return s.backend.storeHalt(ctx, record) })
}

// Close ends the store's connection. It fails if a call still hangs.
func (s *Store) Close() error {
	return s.writeBackend(func(context.Context) error {
		s.backend.close()
		return nil
	})
}

func (s *Store) writeBackend(write func(context.Context) error) error {
	_, err := callBackend(s, func(ctx context.Context) (struct{}, error) { return struct{}{}, write(ctx) })
	return err
}
