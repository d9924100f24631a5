package signer

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// confirm returns the refusal of a confirmation while the registry has entry.
func (h *host) confirm(entry types.IncarnationID, erasedStores ...string) error {
	return h.sign(Request{Fence: &Fence{
		Entry: entry, Confirmed: h.GetState().ID, ConfirmedEntries: []types.IncarnationID{entry}, ErasedStores: erasedStores,
	}}).Refusal
}

func (h *host) returnToStore(entry types.IncarnationID) {
	h.sign(Request{Fence: &Fence{Entry: entry, ReturnsToStore: true}})
}

// requireUnreachable requires a refusal that names exactly expectedIDs, and has no effect.
func (h *host) requireUnreachable(t *testing.T, entry types.IncarnationID, expectedIDs ...string) {
	t.Helper()
	err := h.confirm(entry, "another store")
	if refusal, isRefusal := errors.AsType[*UnreachableStoresError](err); !isRefusal || !slices.Equal(refusal.ListIDs(), expectedIDs) {
		t.Fatalf("the refusal is %v, expected the stores %q", err, expectedIDs)
	}
	if state := h.GetState(); state.IsRegistered(entry) {
		t.Fatal("the refused confirmation has taken effect")
	}
}

func TestConfirmationNeedsEachUnreachableStoreToBeErased(t *testing.T) {
	h := startHost(newMemoryStore())
	entry, first, firstMachine := h.GetState().ID, h.persistent, h.volatile
	h.approve(entry, 2)
	h.persistent = nil
	h.restart()
	h.requireUnreachable(t, entry, first.id)
	h.persistent, h.volatile = newMemoryStore(), newMemoryStore()
	h.restart()
	h.requireUnreachable(t, entry, first.id, firstMachine.id)
	if err := h.confirm(entry, first.id, firstMachine.id); err != nil || !h.approve(entry, 4) {
		t.Fatalf("the refusal is %v, expected a confirmation", err)
	}
	clear(h.persistent.digests)
	if h.restart(); h.confirm(entry) != nil {
		t.Error("a later confirmation has asked about the erased stores again")
	}
}

func TestConfirmationRevokesEntriesInReachableStores(t *testing.T) {
	h := startHost(newMemoryStore())
	entry, store, snapshot := h.GetState().ID, h.persistent, h.copyDisk()
	h.persistent = nil
	h.restart()
	h.persistent = store
	h.restart()
	if h.returnToStore(entry); h.confirm(entry) != nil || !h.approve(entry, 2) {
		t.Fatal("the confirmation has no effect")
	}
	h.disk = snapshot
	if h.restart(); h.approve(entry, 2) {
		t.Error("the snapshot has resumed the registered incarnation")
	}
}

func TestRegistrationDropsOnlyEarlierStores(t *testing.T) {
	h := startHost(nil)
	h.persistent, h.volatile = newMemoryStore(), newMemoryStore()
	h.restart()
	entry, laterMachine := h.GetState().ID, h.volatile
	h.persistent.isDown = true
	h.approve(entry, 2)
	// The incarnation on tmpfs has requested its registration, which a block may still include.
	h.persistent.isDown, h.volatile = false, newMemoryStore()
	h.restart()
	h.approve(entry, 4)
	h.requireUnreachable(t, types.IncarnationID{1}, laterMachine.id)
}

func TestRecordWithoutAStoreListAsksUntilItIsRegistered(t *testing.T) {
	for _, content := range []string{"", "damaged"} {
		h := startHost(nil)
		path := h.config.Path + storeListSuffix
		if testnet.Must(0, h.disk.Remove(path)); content != "" {
			testnet.Must(testnet.Must(h.disk.Create(path, vfs.WriteCategoryUnspecified)).Write([]byte(content)))
		}
		entry := types.IncarnationID{1}
		for range 2 {
			h.reboot()
			h.requireUnreachable(t, entry, unknownStore.ID)
		}
		entry = h.GetState().ID
		h.approve(entry, 2)
		if h.reboot(); h.confirm(entry) != nil {
			t.Errorf("list %q: the home has asked about a store from before its registration", content)
		}
	}
}

func TestRecordOfAReleaseWithoutStoreListsAsksUntilItIsRegistered(t *testing.T) {
	h := startHost(nil)
	entry := h.GetState().ID
	// Commit 6412435f has moved the incarnation to a store, which the configuration no longer names.
	h.record.incarnation.location, h.record.incarnation.digest = locationPersistent, types.Hash{1}
	testnet.Must(0, h.writeRecord())
	for range 2 {
		h.restart()
		h.requireUnreachable(t, entry, unknownStore.ID)
	}
	entry = h.GetState().ID
	h.approve(entry, 2)
	if h.reboot(); h.confirm(entry) != nil {
		t.Error("the home has asked about a store from before its registration")
	}
}

func TestRestoreMarkerOfARegisteredRecordIsIgnored(t *testing.T) {
	h := startHost(nil)
	entry, path := h.GetState().ID, h.config.Path+restoreMarkerSuffix
	testnet.Must(0, h.createRollbackMarker(path))
	if h.restart(); !h.approve(entry, 2) || hasMarker(h.disk, path) {
		t.Errorf("the state is %+v, expected incarnation %v and no marker", h.GetState(), entry)
	}
}

func TestConfirmationWhoseSwapFailsNeverTakesEffect(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		h, entry := startHost(newMemoryStore()), types.IncarnationID{1}
		store, id := h.persistent, h.GetState().ID
		store.beforeSwap = func() { store.isDown, store.losesReplies = true, true }
		if err := h.confirm(entry); !errors.Is(err, errStoreDown) {
			t.Fatalf("the refusal is %v, expected the failure of the store", err)
		}
		if store.beforeSwap, store.isDown = nil, false; isRestarted {
			h.reboot()
		}
		if h.returnToStore(entry); h.GetState().ID != id || h.approve(entry, 2) {
			t.Errorf("restarted %t: the state is %+v, expected the unconfirmed incarnation %v", isRestarted, h.GetState(), id)
		}
	}
}

func TestRestoredRecordResumesNoIncarnation(t *testing.T) {
	for _, isSuspended := range []bool{false, true} {
		h := startHost(newMemoryStore())
		entry := h.GetState().ID
		h.persistent.isDown = isSuspended
		h.approve(entry, 2)
		h.persistent.isDown = false
		for _, path := range ListRestoreMarkers(h.config.Path) {
			testnet.Must(0, h.createRollbackMarker(path))
		}
		h.restart()
		id := h.GetState().ID
		if h.returnToStore(entry); h.approve(entry, 4) {
			t.Errorf("suspended %t: the restored record has resumed its incarnation", isSuspended)
		}
		if h.reboot(); h.GetState().ID != id || !h.GetState().IsRolledBack {
			t.Errorf("suspended %t: the state after a reboot is %+v, expected ID %v and a rollback", isSuspended, h.GetState(), id)
		}
	}
}

// The store returns after each number of calls of two starts.
func TestLateStoreIsHandledLikeATimelyOne(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		for failureCount := range 5 {
			h := startHost(newMemoryStore())
			entry, snapshot := h.GetState().ID, h.copyDisk()
			if h.approve(entry, 2); isRestored {
				h.disk = snapshot
			}
			h.persistent.failureCount = failureCount
			h.reboot()
			h.reboot()
			for range failureCount {
				if h.GetState().StoreErr != nil {
					h.returnToStore(entry)
				}
			}
			if h.reboot(); h.GetState().IsRolledBack != isRestored || h.approve(entry, 4) == isRestored {
				t.Errorf("restored %t, %d failures: the state is %+v, and the entry %v", isRestored, failureCount, h.GetState(), entry)
			}
		}
	}
}

func TestRollbackOfOneRecordDoesNotBlameAnother(t *testing.T) {
	h, tmpfs := startHost(nil), vfs.NewMem()
	snapshot := h.copyDisk()
	h.approve(h.GetState().ID, 2)
	intact := h.disk
	for _, disk := range []*vfs.MemFS{snapshot, snapshot, intact} {
		*h.startCount++
		config := newConfig(disk.CrashClone(vfs.CrashCloneCfg{}), nil)
		config.Seed[0], config.Stores.Volatile, config.Digest = *h.startCount, h.volatile, Digest{FS: tmpfs, Path: "digest"}
		signer, stored, err := Open(config)
		if testnet.Must(signer, err); stored.IsOutdated != (disk == snapshot) {
			t.Errorf("start %d: IsOutdated is %t", *h.startCount, stored.IsOutdated)
		}
		clear(h.volatile.digests)
	}
}
