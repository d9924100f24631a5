package voteindex

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestUnreadableIndexIsRebuiltAndUnreadableVotesAreRefused(t *testing.T) {
	const tipHeight = 100
	blocks := blockVotes{}
	blocks.storeBlocks(1, tipHeight)
	for name, expected := range map[string]error{manifestName: nil, pagesName: nil, votesName: syscall.EIO, pendingName: syscall.EIO} {
		f, isRemoved := newFixture(t, 10), false
		f.mustAddStoredBlocks(blocks, tipHeight)
		failing := errorfs.Wrap(f.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isAffected := strings.HasSuffix(operation.Path, name+".log")
			if isRemoved = isRemoved || (isAffected && operation.Kind == errorfs.OpRemove); isAffected && !isRemoved && operation.Kind == errorfs.OpFileReadAt {
				return syscall.EIO
			}
			return nil
		}))
		opened, err := Open(failing, f.directory, testScheme, discardLogger, acceptAnyKey)
		if !errors.Is(err, expected) {
			t.Errorf("with EIO in %s the error is %v, expected %v", name, err, expected)
		} else if f.Slasher = opened; err == nil {
			f.mustAddVotes(Unsolicited, newLink(49, 50, 1), 2)
			f.requireOffenders(2)
		}
	}
}
