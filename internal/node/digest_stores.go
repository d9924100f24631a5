package node

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/digeststore"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/types"
)

const (
	// After a power cut, a database or a volume can return later than the node. A start without it would
	// abandon the incarnation that it keeps, so a start waits for up to storeBootTimeout.
	storeBootTimeout      = 30 * time.Second
	storeBootPollInterval = 100 * time.Millisecond
)

// computeStoreScope identifies the network and the key. The hosts of a failover pair share it.
func computeStoreScope(h *home.Home) types.Hash {
	identity := fmt.Sprintf("transport key %v", h.TransportKey.PublicKey())
	if h.ValidatorKey != nil {
		identity = fmt.Sprintf("vote key %v", h.ValidatorKey.PublicKey())
	}
	return sha256.Sum256(fmt.Appendf(nil, "%v %s", h.Genesis.Hash(), identity))
}

// openPersistentStore returns nil if h selects tmpfs. It makes no request.
func openPersistentStore(h *home.Home) (*digeststore.Store, error) {
	switch h.Config.GetDigestStoreKind() {
	case apitypes.DigestStoreDirectory:
		directory, err := h.LocateDigestDirectory()
		return digeststore.NewDirectory(directory, computeStoreScope(h)), err
	case apitypes.DigestStorePostgreSQL:
		url, err := h.BuildDigestStoreURL()
		return digeststore.NewPostgreSQL(url, h.ReadDigestStorePassword, computeStoreScope(h)), err
	}
	return nil, nil
}

// openDigestStores sets n.persistentStore, which the caller must close. It follows openDigest.
func (n *node) openDigestStores() (stores signer.Stores, err error) {
	stores.Volatile = digeststore.NewVolatile(DigestPath(n.home), func() error { return prepareTmpfs(n.home) })
	stores.IsVolatileMissing = func() bool { return n.getTmpfsError() != nil }
	if n.persistentStore, err = openPersistentStore(n.home); n.persistentStore == nil || err != nil {
		return stores, err
	}
	if stores.Persistent = n.persistentStore; n.options.WrapDigestStore != nil {
		stores.Persistent = n.options.WrapDigestStore(n.persistentStore)
	}
	return stores, nil
}

func (n *node) closePersistentStore() {
	if n.persistentStore != nil {
		_ = n.persistentStore.Close() // Every swap that it has confirmed is durable.
	}
}

// waitForStore returns once stores.Persistent, if any, takes a write. If it gives up, every call of that store
// fails at once until the caller calls finishStart, so that the rest of the start adds no timeout.
func (n *node) waitForStore(stores *signer.Stores) (finishStart func(), err error) {
	finishStart = func() {}
	if stores.Persistent == nil {
		return finishStart, nil
	}
	if signer.IsRestored(n.options.FS, filepath.Join(n.home.DataDirectory(), replica.WatermarksFile)) {
		stores.Persistent, err = n.waitForHaltRecord(stores.Persistent)
		return finishStart, err
	}
	// A process that has continued without the store has a digest in tmpfs, and nothing to wait for.
	if _, err := os.Stat(DigestPath(n.home)); err == nil {
		return finishStart, nil
	}
	ctx, cancel := context.WithTimeout(n.loop.ctx, storeBootTimeout-digeststore.Timeout) // The last call outlasts ctx.
	defer cancel()
	message := fmt.Sprintf("the node waits for its digest store, and starts without it within %v", storeBootTimeout)
	if err := n.retryStoreCall(ctx, message, stores.Persistent.CheckWrite); err != nil {
		finishStart = n.persistentStore.FailCalls(err)
	}
	return finishStart, nil
}

// storeWithHaltRecord answers LoadHalt even if the store has failed again.
type storeWithHaltRecord struct {
	signer.DigestStore
	record []byte
}

// LoadHalt implements signer.DigestStore.
func (s *storeWithHaltRecord) LoadHalt() ([]byte, error) { return s.record, nil }

// waitForHaltRecord has no timeout, because only the store can show that a restored node had halted on a fork.
func (n *node) waitForHaltRecord(store signer.DigestStore) (signer.DigestStore, error) {
	const message = "the restored node waits for its digest store, which may record a halt on a fork; " +
		"if the store is lost, replace it with an empty one"
	loaded := &storeWithHaltRecord{DigestStore: store}
	if n.retryStoreCall(n.loop.ctx, message, func() (err error) {
		loaded.record, err = store.LoadHalt()
		return err
	}) != nil {
		return nil, n.loop.ctx.Err()
	}
	return loaded, nil
}

// retryStoreCall returns nil once call succeeds, or its last error once ctx ends.
func (n *node) retryStoreCall(ctx context.Context, message string, call func() error) error {
	warning := rate.Sometimes{Interval: storeBootTimeout}
	for {
		err := call()
		if err == nil {
			return nil
		}
		warning.Do(func() { n.options.Logger.Warn(message, "error", err) })
		if time.Sleep(storeBootPollInterval); ctx.Err() != nil {
			return err
		}
	}
}
