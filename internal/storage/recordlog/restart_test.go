package recordlog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func appendDurably(fs vfs.FS, path string) error {
	if err := MakeDirectory(fs, fs.PathDir(path)); err != nil {
		return err
	}
	log, err := Open(fs, path, testFormat, nil)
	if err != nil {
		return err
	}
	_, err = log.Append([]byte("record"))
	return errors.Join(err, log.Sync(), log.Close())
}

// A killed process leaves directory entries that exist but are not durable.
func TestSyncedRecordSurvivesKillDuringCreationThenPowerLoss(t *testing.T) {
	const path = "home/data/blocks/log"
	for killIndex, isKilled := 0, true; isKilled; killIndex++ {
		fs, operationCount := vfs.NewCrashableMem(), 0
		isKilled = appendDurably(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount++; operationCount > killIndex {
				return errorfs.ErrInjected
			}
			return nil
		})), path) != nil
		requireNoError(t, appendDurably(fs, path))
		if _, err := ReadFile(fs.CrashClone(vfs.CrashCloneCfg{}), path, testFormat); err != nil {
			t.Errorf("kill before operation %d, restart and power loss: %v", killIndex, err)
		}
	}
}
