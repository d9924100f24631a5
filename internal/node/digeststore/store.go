package digeststore

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/types"
)

// Timeout bounds each call of a persistent store. It covers a restart of a database server.
const Timeout = 3 * time.Second

// timeoutTickCount divides Timeout, so that a pause of the whole process counts as one tick.
const timeoutTickCount = 30

// idBytes is the length of signer.StoreName.ID, before its hexadecimal encoding.
const idBytes = 8

// idEntry is the ID of no incarnation. Its digest is the random ID of a persistent store, which thus needs no further table.
var idEntry types.IncarnationID

// backend is one kind of store. It serves one call at a time.
type backend interface {
	loadDigest(ctx context.Context, incarnation types.IncarnationID) (types.Hash, error)
	swapDigest(ctx context.Context, incarnation types.IncarnationID, expected, next types.Hash) error
	// revokeEntries keeps the entry of idEntry too.
	revokeEntries(ctx context.Context, kept types.IncarnationID) error
	// getAddress returns signer.StoreName.Address.
	getAddress() string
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
	// timeoutCount counts the calls that have timed out.
	timeoutCount atomic.Uint64
	// outage, unless nil, is the result of every call.
	outage atomic.Pointer[error]
}

func newPersistent(b backend) *Store {
	return &Store{backend: b, permit: make(chan struct{}, 1), timeout: Timeout}
}

// callBackend leaves a call that outlasts the timeout running. It keeps the permit, so such calls do not accumulate.
// The calls that wait for it fail with it, so that a swap behind a probe adds no second timeout.
func callBackend[T any](s *Store, call func(context.Context) (T, error)) (zero T, _ error) {
	if !s.IsPersistent() {
		return call(context.Background())
	}
	if err := s.outage.Load(); err != nil {
		return zero, *err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	ticker := time.NewTicker(s.timeout / timeoutTickCount)
	defer ticker.Stop()
	var value T
	finished, permit := make(chan error, 1), s.permit
	timeoutErr, earlierTimeoutCount := errors.New("the digest store has not answered within "+s.timeout.String()), s.timeoutCount.Load()
	for tickCount := 0; tickCount < timeoutTickCount; {
		select {
		case permit <- struct{}{}:
			if permit = nil; s.timeoutCount.Load() != earlierTimeoutCount {
				<-s.permit
				return zero, timeoutErr
			}
			go func() {
				var err error
				value, err = call(ctx)
				<-s.permit
				finished <- err
			}()
		case err := <-finished:
			return value, err
		case <-ticker.C:
			if tickCount++; permit != nil && s.timeoutCount.Load() != earlierTimeoutCount {
				return zero, timeoutErr
			}
		}
	}
	s.timeoutCount.Add(1)
	return zero, timeoutErr
}

// FailCalls makes each call of a persistent store return err at once, until the caller calls resume.
func (s *Store) FailCalls(err error) (resume func()) {
	s.outage.Store(&err)
	return func() { s.outage.Store(nil) }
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

// loadID returns the digest of idEntry, and creates that if it is missing.
func (s *Store) loadID() (types.Hash, error) {
	id, err := s.LoadDigest(idEntry)
	if err != nil || id != (types.Hash{}) {
		return id, err
	}
	rand.Read(id[:])
	if err = s.SwapDigest(idEntry, types.Hash{}, id); !errors.Is(err, signer.ErrDigestMismatch) {
		return id, err
	}
	if id, err = s.LoadDigest(idEntry); err == nil && id == (types.Hash{}) {
		err = errors.New("another process is creating the ID of the digest store")
	}
	return id, err
}

// Identify implements signer.DigestStore.
func (s *Store) Identify() (signer.StoreName, error) {
	id, err := s.loadID()
	return signer.StoreName{ID: hex.EncodeToString(id[:idBytes]), Address: s.backend.getAddress()}, err
}

// CheckWrite implements signer.DigestStore. A mismatch means that another host of the key is writing too.
func (s *Store) CheckWrite() error {
	id, err := s.loadID()
	if err != nil {
		return err
	}
	if err := s.SwapDigest(idEntry, id, id); !errors.Is(err, signer.ErrDigestMismatch) {
		return err
	}
	return nil
}

// RevokeEntries implements signer.DigestStore.
func (s *Store) RevokeEntries(_ signer.StoreName, kept types.IncarnationID) error {
	return s.writeBackend(func(ctx context.Context) error { return s.backend.revokeEntries(ctx, kept) })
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
