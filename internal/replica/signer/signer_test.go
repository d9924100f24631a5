package signer

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"marlowe.example/marrow/internal/base/crypto/bls/blstest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// newLink returns a link between two different blocks.
func newLink(source, target uint64, variant byte) types.Link {
	return types.Link{Source: types.Checkpoint{Round: source, Hash: types.Hash{0xff}}, Target: types.Checkpoint{Round: target, Hash: types.Hash{variant}}}
}

func newConfig(disk, tmpfs vfs.FS) Config {
	return Config{Key: blstest.NewSigner(1), FS: disk, Path: "watermarks", Digest: Digest{FS: tmpfs, Path: "digest"}, Headers: newHeaderStore()}
}

func openSigner(t rapid.TB, disk, tmpfs vfs.FS) (*Signer, Stored) {
	t.Helper()
	s, stored, err := Open(newConfig(disk, tmpfs))
	if err != nil {
		t.Fatal(err)
	}
	return s, stored
}

func signRequest(t rapid.TB, s *Signer, request Request) Response {
	t.Helper()
	response, err := s.Sign(request)
	if err != nil {
		t.Fatal(err)
	}
	return response
}

// Claim 2: an intact disk prevents conflicts, whatever is requested.
func TestNoConflictAcrossPowerLoss(t *testing.T) {
	testnet.SeedPropertyTests()
	rapid.Check(t, func(t *rapid.T) {
		disk := vfs.NewCrashableMem()
		s, _ := openSigner(t, disk, nil)
		var signed []types.Link
		for range 30 {
			if rapid.Bool().Draw(t, "power loss") {
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				s, _ = openSigner(t, disk, nil)
			}
			link := newLink(rapid.Uint64Range(0, 20).Draw(t, "source"), rapid.Uint64Range(0, 20).Draw(t, "target"), rapid.ByteMax(1).Draw(t, "variant"))
			response := signRequest(t, s, Request{Vote: link, Approval: link})
			if (response.Vote == nil) != (response.Approval == nil) || (len(signed) == 0 && link.Validate() == nil && response.Vote == nil) {
				t.Fatalf("link %v got vote %v and approval %v", link, response.Vote != nil, response.Approval != nil)
			}
			if response.Vote == nil {
				continue
			}
			for _, earlier := range signed {
				if conflict := types.FindConflict(earlier, link); conflict != types.NoConflict {
					t.Fatalf("signed %v and %v: %s", earlier, link, conflict)
				}
			}
			signed = append(signed, link)
		}
	})
}

func TestConcurrentConflictingRequestsGetOneSignature(t *testing.T) {
	s, _ := openSigner(t, vfs.NewMem(), nil)
	var signedCount atomic.Int32
	var requests sync.WaitGroup
	for variant := range byte(64) {
		requests.Go(func() {
			if response, err := s.Sign(Request{Vote: newLink(1, 2, variant)}); err == nil && response.Vote != nil {
				signedCount.Add(1)
			}
		})
	}
	requests.Wait()
	if signedCount.Load() != 1 {
		t.Fatalf("got %d signatures, expected 1", signedCount.Load())
	}
}

func TestStorageErrorReleasesNoSignature(t *testing.T) {
	for _, failure := range []error{syscall.EMFILE, syscall.ENOSPC, syscall.EIO} {
		var injected error
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return injected }))
		s, _ := openSigner(t, disk, nil)
		// The second request finds the disk working again, and must fail as well.
		for _, injected = range []error{failure, nil} {
			response, err := s.Sign(Request{Vote: newLink(1, 2, 0), Approval: newLink(2, 3, 0), Timeout: 1})
			if !errors.Is(err, failure) || response.Vote != nil || response.Approval != nil || response.Timeout != nil {
				t.Fatalf("got response %+v and error %v, expected only %v", response, err, failure)
			}
		}
		injected = failure
		if _, _, err := Open(newConfig(disk, nil)); !errors.Is(err, failure) {
			t.Fatalf("Open returned %v, expected %v", err, failure)
		}
	}
}

func TestEmptyFileIsDamagedAndNotCurrent(t *testing.T) {
	disk, tmpfs := vfs.NewMem(), vfs.NewMem()
	s, _ := openSigner(t, disk, tmpfs)
	setActive(t, s, true)
	signRequest(t, s, Request{Vote: newLink(1, 2, 0)})
	if _, err := disk.Create("watermarks", vfs.WriteCategoryUnspecified); err != nil {
		t.Fatal(err)
	}
	if _, stored := openSigner(t, disk, tmpfs); !stored.IsDamaged || stored.IsCurrent {
		t.Fatalf("got %+v, expected a damaged record that is not current", stored)
	}
}

// Counterexample 9: the floor of recovery restricts approvals only.
func TestApprovalFloorPersistsAndAllowsVotes(t *testing.T) {
	disk := vfs.NewMem()
	s, _ := openSigner(t, disk, nil)
	signRequest(t, s, Request{ApprovalFloor: 10})
	s, _ = openSigner(t, disk, nil)
	below := newLink(9, 12, 0)
	if response := signRequest(t, s, Request{Vote: below, Approval: below}); response.Vote == nil || response.Approval != nil {
		t.Fatalf("below the floor got %+v, expected only a vote", response)
	}
	if signRequest(t, s, Request{Approval: newLink(10, 12, 0)}).Approval == nil {
		t.Fatal("approval at the floor was refused")
	}
}

func setActive(t *testing.T, s *Signer, isActive bool) {
	t.Helper()
	if err := s.SetActive(isActive); err != nil {
		t.Fatal(err)
	}
}

func TestDigestVouchesOnlyForTheLastActiveRecord(t *testing.T) {
	for _, event := range []string{"restart", "reboot", "restore", "restore and undo", "standby", "vote while recovering and restore"} {
		t.Run(event, func(t *testing.T) {
			disk, tmpfs := vfs.NewCrashableMem(), vfs.NewMem()
			s, _ := openSigner(t, disk, tmpfs)
			setActive(t, s, true)
			signRequest(t, s, Request{Vote: newLink(1, 2, 0)})
			older := disk.CrashClone(vfs.CrashCloneCfg{})
			signRequest(t, s, Request{Vote: newLink(2, 3, 0)})
			switch event {
			case "reboot":
				tmpfs = vfs.NewMem()
			case "restore":
				disk = older
			case "restore and undo":
				openSigner(t, older, tmpfs)
			case "standby":
				setActive(t, s, false)
			case "vote while recovering and restore":
				s, _ = openSigner(t, disk.CrashClone(vfs.CrashCloneCfg{}), tmpfs)
				signRequest(t, s, Request{Vote: newLink(3, 4, 0)})
			}
			if _, stored := openSigner(t, disk, tmpfs); stored.IsCurrent != (event == "restart") {
				t.Fatalf("IsCurrent is %v", stored.IsCurrent)
			}
		})
	}
}

func TestEndOfRecoveryAllowsNoApprovalFromBelowTheLastVote(t *testing.T) {
	s, _ := openSigner(t, vfs.NewMem(), nil)
	justifying := newLink(40, 44, 0)
	signRequest(t, s, Request{Vote: justifying, Approval: types.NewFinalizingLink(justifying.Target)})
	signRequest(t, s, Request{EndsRecovery: true, ApprovalFloor: 37})
	if link := newLink(37, 56, 0); signRequest(t, s, Request{Approval: link}).Approval != nil {
		t.Errorf("approved %v, which surrounds %v", link, justifying)
	}
	if link := newLink(40, 58, 0); signRequest(t, s, Request{Approval: link}).Approval == nil {
		t.Errorf("refused %v, expected an approval after the loss of permit(%v)", link, justifying)
	}
}
