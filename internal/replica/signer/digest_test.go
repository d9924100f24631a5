package signer

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A process is killed before each write of one request in turn.
func TestDigestMatchesAfterAKillAtAnyWrite(t *testing.T) {
	for allowedCount, wasKilled := 0, true; wasKilled; allowedCount++ {
		disk, tmpfs, remainingCount := vfs.NewMem(), vfs.NewMem(), -1
		injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			switch {
			case operation.Kind.ReadOrWrite() != errorfs.OpIsWrite:
			case remainingCount == 0:
				wasKilled = true
				return errors.New("killed")
			default:
				remainingCount--
			}
			return nil
		})
		s, _ := openSigner(t, errorfs.Wrap(disk, injector), errorfs.Wrap(tmpfs, injector))
		setActive(t, s, true)
		signRequest(t, s, Request{Vote: newLink(1, 2, 0)})
		remainingCount, wasKilled = allowedCount, false
		_, _ = s.Sign(Request{Vote: newLink(2, 3, 0)})
		if _, stored := openSigner(t, disk, tmpfs); !stored.IsCurrent {
			t.Errorf("IsCurrent is false after a kill that followed %d writes", allowedCount)
		}
	}
}

func TestDigestSurvivesARestartDuringRecovery(t *testing.T) {
	disk, tmpfs := vfs.NewMem(), vfs.NewMem()
	s, _ := openSigner(t, disk, tmpfs)
	setActive(t, s, true)
	signRequest(t, s, Request{Vote: newLink(1, 2, 0)})
	s, _ = openSigner(t, disk, tmpfs)
	signRequest(t, s, Request{Vote: newLink(2, 3, 0)})
	if _, stored := openSigner(t, disk, tmpfs); !stored.IsCurrent {
		t.Error("IsCurrent is false after two restarts without a reboot")
	}
}
