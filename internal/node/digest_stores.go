package node

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/digeststore"
	"marlowe.example/marrow/internal/node/home"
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

// openDigestStores sets n.persistentStore, which the caller must close. digest is the result of openDigest.
func (n *node) openDigestStores(digest signer.Digest) (stores signer.Stores, err error) {
	if digest.FS != nil {
		stores.Volatile = digeststore.NewVolatile(digest.Path)
	}
	if n.persistentStore, err = openPersistentStore(n.home); n.persistentStore == nil || err != nil {
		return stores, err
	}
	if stores.Persistent = n.persistentStore; n.options.WrapDigestStore != nil {
		stores.Persistent = n.options.WrapDigestStore(n.persistentStore)
	}
	// A process that has continued without the store has a digest in tmpfs, and nothing to wait for.
	if _, err := os.Stat(DigestPath(n.home)); err != nil {
		ctx, cancel := context.WithTimeout(n.loop.ctx, storeBootTimeout)
		defer cancel()
		waitForStore(ctx, stores.Persistent, n.options.Logger)
	}
	return stores, nil
}

func (n *node) closePersistentStore() {
	if n.persistentStore != nil {
		_ = n.persistentStore.Close() // Every swap that it has confirmed is durable.
	}
}

// waitForStore returns when store answers, or ctx ends.
func waitForStore(ctx context.Context, store signer.DigestStore, logger *slog.Logger) {
	for isFirstAttempt := true; ctx.Err() == nil; isFirstAttempt = false {
		_, err := store.LoadDigest(types.IncarnationID{})
		if err == nil {
			return
		}
		if isFirstAttempt {
			logger.Warn(
				"the node waits for its digest store, and then starts without it",
				"timeout",
				storeBootTimeout,
				"error",
				err,
			)
		}
		time.Sleep(storeBootPollInterval)
	}
}
