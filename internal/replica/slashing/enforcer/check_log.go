package enforcer

import (
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

const checkLogName = "checks.log"

var checkLogFormat = recordlog.Format{Name: "slasher-checks", Version: 1, IsReplaceable: true}

// loggedCheck is the immutable record of a vote beyond the quotas that peers have to compare, or of a peer's copy.
type loggedCheck struct {
	sender sender
	votes  types.Aggregate
}

func (l *loggedCheck) Code(c *codec.Coder) {
	c.String(&l.sender.client, recordlog.MaxRecordBytes)
	l.sender.node.Code(c)
	l.votes.Code(c)
}

// checkLog makes the checks of votes that wait for no block survive a restart. It belongs to LaneSlasher.
type checkLog struct {
	fs   vfs.FS
	path string
	file *recordlog.Log
	// running has the checks that have not ended. The file has recordCount records, including ended ones.
	running     []*loggedCheck
	recordCount int
}

// openCheckLog skips damaged records.
func openCheckLog(fs vfs.FS, directory string) (_ *checkLog, err error) {
	l := &checkLog{fs: fs, path: fs.PathJoin(directory, checkLogName)}
	l.file, err = recordlog.Open(fs, l.path, checkLogFormat, func(_ recordlog.Location, payload []byte) error {
		if check := new(loggedCheck); codec.Decode(payload, check) == nil {
			l.running = append(l.running, check)
		}
		l.recordCount++
		return nil
	})
	return l, err
}

// ReadCheckedVotes returns the votes in the check log of the stopped enforcer in directory. Copies from peers may be
// unverified. It modifies no file.
func ReadCheckedVotes(fs vfs.FS, directory string) (votes []types.Aggregate, _ error) {
	file, err := recordlog.OpenReadOnly(fs, fs.PathJoin(directory, checkLogName), checkLogFormat)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	err = file.Scan(0, func(_ recordlog.Location, payload []byte) error {
		if check := new(loggedCheck); codec.Decode(payload, check) == nil {
			votes = append(votes, check.votes)
		}
		return nil
	})
	return votes, errors.Join(err, file.Close())
}

// CheckVoteLogs returns the damage in all logs of votes and evidence in directory. It modifies no file.
func CheckVoteLogs(fs vfs.FS, directory string) []error {
	return voteindex.CheckFiles(fs, directory, map[string]recordlog.Format{checkLogName: checkLogFormat})
}

// appendCheck makes check durable with the next Sync of the file.
func (l *checkLog) appendCheck(check *loggedCheck) error {
	l.running, l.recordCount = append(l.running, check), l.recordCount+1
	_, err := l.file.Append(codec.Encode(check))
	return err
}

// removeChecks rewrites the file once most of its records have ended. Until then, a restart repeats their checks.
func (l *checkLog) removeChecks(isEnded map[*loggedCheck]bool) error {
	l.running = slices.DeleteFunc(l.running, func(check *loggedCheck) bool { return isEnded[check] })
	if l.recordCount <= 2*len(l.running) {
		return nil
	}
	if err := recordlog.Replace(l.fs, l.path, checkLogFormat, func(replacement *recordlog.Log) error {
		for _, check := range l.running {
			if _, err := replacement.Append(codec.Encode(check)); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	reopened, err := recordlog.Open(l.fs, l.path, checkLogFormat, nil)
	if err == nil {
		err = l.file.Close()
		l.file, l.recordCount = reopened, len(l.running)
	}
	return err
}
