package signer

import (
	"cmp"
	"crypto/rand"
	"errors"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// memoryStore is a DigestStore. While it is down, it applies writes only if losesReplies.
type memoryStore struct {
	DigestStore
	digests              map[types.IncarnationID]types.Hash
	isDown, losesReplies bool
	swapCount            int
	beforeSwap           func()
	// id is set by the first Identify. failureCount calls fail before isDown applies.
	id           string
	failureCount int
}

var errStoreDown = errors.New("the store is down")

func newMemoryStore() *memoryStore {
	return &memoryStore{digests: map[types.IncarnationID]types.Hash{}}
}

func (m *memoryStore) LoadDigest(id types.IncarnationID) (types.Hash, error) {
	if err := m.CheckWrite(); err != nil {
		return types.Hash{}, err
	}
	return m.digests[id], nil
}

func (m *memoryStore) CheckWrite() error {
	if m.failureCount--; m.isDown || m.failureCount >= 0 {
		return errStoreDown
	}
	return nil
}

func (m *memoryStore) Identify() (StoreName, error) {
	m.id = cmp.Or(m.id, rand.Text())
	return StoreName{ID: m.id}, m.CheckWrite()
}

func (m *memoryStore) RevokeEntries(_ StoreName, kept types.IncarnationID) error {
	err := m.CheckWrite()
	maps.DeleteFunc(m.digests, func(id types.IncarnationID, _ types.Hash) bool { return err == nil && id != kept })
	return err
}

func (m *memoryStore) SwapDigest(id types.IncarnationID, expected, next types.Hash) error {
	if m.beforeSwap != nil {
		m.beforeSwap()
	}
	isMatch := m.digests[id] == expected
	if m.swapCount++; isMatch && (!m.isDown || m.losesReplies) {
		m.digests[id] = next
	}
	switch {
	case m.isDown:
		return errStoreDown
	case !isMatch:
		return ErrDigestMismatch
	}
	return nil
}

// host runs one signer at a time.
type host struct {
	*Signer
	disk                 *vfs.MemFS
	persistent, volatile *memoryStore
	// startCount makes the seeds of all hosts of a test differ.
	startCount *byte
}

func startHost(persistent *memoryStore) *host {
	h := &host{disk: vfs.NewCrashableMem(), persistent: persistent, volatile: newMemoryStore(), startCount: new(byte)}
	h.restart()
	h.sign(Request{Fence: &Fence{}})
	return h
}

func (h *host) restart() Stored {
	*h.startCount++
	config := newConfig(h.disk, nil)
	if config.Seed[0], config.Stores.Volatile = *h.startCount, h.volatile; h.persistent != nil {
		config.Stores.Persistent = h.persistent
	}
	signer, stored, err := Open(config)
	h.Signer = testnet.Must(signer, err)
	return stored
}

func (h *host) reboot() {
	machineID := h.volatile.id
	h.volatile = newMemoryStore()
	h.volatile.id = machineID
	h.restart()
}

func (h *host) copyDisk() *vfs.MemFS { return h.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (h *host) sign(request Request) Response { return testnet.Must(h.Sign(request)) }

// approve reports whether the host gives an ordinary approval of a link to targetRound while the registry has entry.
func (h *host) approve(entry types.IncarnationID, targetRound uint64) bool {
	return h.sign(Request{Approval: newLink(0, targetRound, 0), Fence: &Fence{Entry: entry}}).Approval != nil
}

func TestWhichStartsKeepTheIncarnation(t *testing.T) {
	for name, test := range map[string]struct {
		isPersistent, isRebooted, isRestored bool
		keepsID, isOutdated                  bool
	}{
		"restart":            {keepsID: true},
		"reboot":             {isRebooted: true},
		"restore":            {isRestored: true, isOutdated: true},
		"persistent_reboot":  {isPersistent: true, isRebooted: true, keepsID: true},
		"persistent_restore": {isPersistent: true, isRebooted: true, isRestored: true, isOutdated: true},
	} {
		h := startHost(map[bool]*memoryStore{true: newMemoryStore()}[test.isPersistent])
		id := h.GetState().ID
		h.approve(id, 2)
		backup := h.copyDisk()
		if h.approve(id, 4); test.isRestored {
			h.disk = backup
		}
		if test.isRebooted {
			h.volatile = newMemoryStore()
		}
		if stored := h.restart(); stored.IsOutdated != test.isOutdated || h.approve(id, 6) != test.keepsID {
			t.Errorf("%s: IsOutdated is %t, and the ID is kept: %t", name, stored.IsOutdated, h.GetState().ID == id)
		}
		if h.approve(h.GetState().ID, 1) {
			t.Errorf("%s: the approval watermark was lost", name)
		}
	}
}

func TestProofsAloneCostNoSwap(t *testing.T) {
	h := startHost(nil)
	swapCount := h.volatile.swapCount
	if h.sign(Request{Proofs: []byte{1}, Timeout: 3, Fence: &Fence{}}); h.volatile.swapCount != swapCount {
		t.Errorf("a timeout took %d swaps, expected none", h.volatile.swapCount-swapCount)
	}
}

func TestIncarnationIsSuspendedWhileItsStoreIsDown(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		for _, losesReplies := range []bool{false, true} {
			h := startHost(newMemoryStore())
			id := h.GetState().ID
			h.persistent.isDown, h.persistent.losesReplies = true, losesReplies
			if h.approve(id, 2) || h.GetState().StoreErr == nil || h.GetState().IsPersistent {
				t.Fatalf("without its store, the signer has approved or has the state %+v", h.GetState())
			}
			if h.persistent.isDown = false; isRebooted {
				h.reboot()
			}
			h.sign(Request{Fence: &Fence{Entry: id, ReturnsToStore: true}})
			if state := h.GetState(); !h.approve(id, 4) || state.StoreErr != nil || !state.IsPersistent {
				t.Errorf("rebooted %t, lost replies %t: the state after the outage is %+v", isRebooted, losesReplies, state)
			}
		}
	}
}

func TestMoveToAPersistentStoreKeepsTheIDAndEndsEveryEarlierCopy(t *testing.T) {
	h := startHost(nil)
	h.persistent = newMemoryStore()
	h.restart()
	id, backup, volatile := h.GetState().ID, h.copyDisk(), h.volatile
	h.sign(Request{Fence: &Fence{Entry: id, ReturnsToStore: true}})
	if h.reboot(); !h.approve(id, 2) {
		t.Fatalf("the state after the move and a reboot is %+v, expected the ID %v", h.GetState(), id)
	}
	h.disk, h.volatile = backup, volatile
	if h.restart(); h.approve(id, 4) {
		t.Error("a backup from before the move has resumed the incarnation")
	}
}

func TestCandidateApprovesOnlyAListThatHasIt(t *testing.T) {
	h, entry := startHost(nil), types.IncarnationID{1}
	id, round := h.GetState().ID, uint64(0)
	for _, test := range []struct {
		kind                     types.PermitKind
		listed                   types.IncarnationID
		marksStandby, isApproved bool
	}{
		{types.PermitOrdinary, id, false, false},
		{types.PermitMajority, types.IncarnationID{}, false, false},
		{types.PermitMajority, entry, false, false},
		{types.PermitMassRestart, id, false, true},
		{types.PermitMassRestart, id, true, true},
		{types.PermitMajority, id, false, true},
	} {
		round += 2
		fence := &Fence{Entry: entry, Terms: types.PermitTerms{Kind: test.kind}, Listed: test.listed, MarksStandby: test.marksStandby}
		if response := h.sign(Request{Approval: newLink(0, round, 0), Fence: fence}); (response.Approval != nil) != test.isApproved || !response.IsCandidate {
			t.Errorf("%+v: approved %t, as a candidate %t", test, response.Approval != nil, response.IsCandidate)
		}
	}
	if h.reboot(); !h.GetState().IsMarkedStandby {
		t.Error("a reboot has removed the standby's mark")
	}
	if h.approve(h.GetState().ID, round+2); h.GetState().IsMarkedStandby {
		t.Error("a registration has kept the standby's mark")
	}
}

func TestConfirmationLastsUntilItsEntriesOrItsIncarnationEnd(t *testing.T) {
	first, second, other := types.IncarnationID{1}, types.IncarnationID{2}, types.IncarnationID{3}
	confirmHost := func() *host {
		h := startHost(nil)
		h.sign(Request{Fence: &Fence{Entry: first, ConfirmedEntries: []types.IncarnationID{first, second}}})
		h.restart()
		return h
	}
	if h := confirmHost(); !h.approve(first, 2) || !h.approve(second, 4) || h.approve(first, 6) {
		t.Error("the confirmation does not cover exactly its entries, in their order")
	}
	if h := confirmHost(); h.approve(other, 2) || h.approve(second, 4) {
		t.Error("the confirmation has outlasted another registration")
	}
	h := confirmHost()
	if h.reboot(); h.approve(first, 2) {
		t.Error("the confirmation has outlasted its incarnation")
	}
}

func TestProvisionedHomeAdoptsItsIncarnationOncePerStore(t *testing.T) {
	id := types.IncarnationID{1}
	h := &host{disk: vfs.NewCrashableMem(), volatile: newMemoryStore(), startCount: new(byte)}
	testnet.Must(0, ProvisionIncarnation(h.disk, "watermarks", id))
	unused := h.copyDisk()
	if h.restart(); !h.approve(id, 2) || ProvisionIncarnation(h.disk, "watermarks", id) == nil {
		t.Fatal("the first start lacks the incarnation, or a used home was provisioned")
	}
	h.disk = unused
	if h.restart(); h.approve(id, 4) {
		t.Error("the unused home has adopted the incarnation again")
	}
}

func TestRecordOfAnEarlierReleaseKeepsItsWatermarks(t *testing.T) {
	h := &host{disk: vfs.NewCrashableMem(), volatile: newMemoryStore(), startCount: new(byte)}
	h.restart()
	h.sign(Request{Approval: newLink(0, 4, 0), Proofs: []byte{7}})
	if stored := h.restart(); !h.GetState().ID.IsZero() || len(stored.Proofs) != 1 {
		t.Fatalf("before the upgrade, the state is %+v and the proofs are %x", h.GetState(), stored.Proofs)
	}
	h.sign(Request{Fence: &Fence{}})
	if h.restart(); h.approve(h.GetState().ID, 2) || !h.approve(h.GetState().ID, 6) {
		t.Error("the first incarnation does not continue from the watermark")
	}
}

// Rule 11: the approvals of one incarnation have one unbroken watermark, whatever happens to disks and stores.
func TestNoIncarnationApprovesConflictingLinks(t *testing.T) {
	testnet.SeedPropertyTests()
	rapid.Check(t, func(t *rapid.T) {
		first := startHost(map[bool]*memoryStore{true: newMemoryStore()}[rapid.Bool().Draw(t, "persistent")])
		second := &host{disk: first.copyDisk(), persistent: first.persistent, volatile: newMemoryStore(), startCount: first.startCount}
		second.restart()
		backups, approved := []*vfs.MemFS{first.copyDisk()}, map[types.IncarnationID][]types.Link{}
		for range 60 {
			h := rapid.SampledFrom([]*host{first, first, second}).Draw(t, "host")
			switch rapid.IntRange(0, 9).Draw(t, "action") {
			case 0:
				backups = append(backups, h.copyDisk())
			case 1:
				h.disk = rapid.SampledFrom(backups).Draw(t, "backup").CrashClone(vfs.CrashCloneCfg{})
				h.restart()
			case 2:
				h.reboot()
			case 3:
				if store := h.persistent; store != nil {
					store.isDown, store.losesReplies = !store.isDown, rapid.Bool().Draw(t, "loses replies")
				}
			case 4:
				h.sign(Request{Fence: &Fence{ReturnsToStore: true}})
			default:
				id := h.GetState().ID
				link := newLink(0, h.record.approved.Target.Round+rapid.Uint64Range(0, 1).Draw(t, "step"), rapid.ByteMax(1).Draw(t, "variant"))
				if h.sign(Request{Approval: link, Fence: &Fence{Entry: id}}).Approval == nil {
					continue
				}
				for _, earlier := range approved[id] {
					if conflict := types.FindConflict(earlier, link); conflict != types.NoConflict {
						t.Fatalf("incarnation %v has approved %v and %v: %s", id, earlier, link, conflict)
					}
				}
				approved[id] = append(approved[id], link)
			}
		}
	})
}

// The store applies a swap long after it has reported its failure, and the process crashes before its first swap after the outage.
func TestLateSwapDoesNotLookLikeARollback(t *testing.T) {
	h := startHost(newMemoryStore())
	id := h.GetState().ID
	h.persistent.isDown = true
	h.approve(id, 2)
	late := *h.record.suspended
	h.persistent.isDown = false
	var crashed *vfs.MemFS
	var crashedDigest types.Hash
	h.persistent.beforeSwap = func() { crashed, crashedDigest = h.copyDisk(), h.persistent.digests[id] }
	h.sign(Request{Fence: &Fence{Entry: id, ReturnsToStore: true}})
	// The process has crashed before its last swap.
	h.disk, h.persistent.digests[id], h.persistent.beforeSwap = crashed, crashedDigest, nil
	_ = h.persistent.SwapDigest(id, late.previousDigest, late.digest) // It fails if the signer has repeated it.
	if stored := h.restart(); stored.IsOutdated || !h.approve(id, 4) {
		t.Errorf("IsOutdated is %t, and the ID is kept: %t", stored.IsOutdated, h.GetState().ID == id)
	}
}
