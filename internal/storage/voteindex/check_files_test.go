package voteindex

import (
	"bytes"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestDamageInsideTheVoteLogIsReported(t *testing.T) {
	const path = votesName + fileExtension
	fs := vfs.NewMem()
	log := testnet.Must(recordlog.Open(fs, path, getFormat(votesName, votesVersion), nil))
	var locations []recordlog.Location
	for range 3 {
		locations = append(locations, testnet.Must(log.Append([]byte("votes"))))
	}
	content := testnet.Must(fs.UnsafeGetFileDataBuffer(path))
	if content[locations[2].End()-1]++; len(CheckFiles(fs, "", nil)) > 0 {
		t.Errorf("the damage is %v, expected none for an incomplete last record", CheckFiles(fs, "", nil))
	}
	content[locations[0].End()-1]++
	if damage := CheckFiles(fs, "", nil); len(damage) != 1 || !strings.Contains(damage[0].Error(), path) {
		t.Errorf("the damage is %v, expected that of %s", damage, path)
	}
}

func TestOnlyAnInterruptedWriteIsNotReportedAfterARestart(t *testing.T) {
	tearLastRecord := func(content []byte) []byte { return content[:len(content)-1] }
	appendBytes := func(value byte) func([]byte) []byte {
		return func(content []byte) []byte { return append(content, bytes.Repeat([]byte{value}, 100_000)...) }
	}
	for name, test := range map[string]struct {
		// With the checkpoint interval of 3, a checkpoint covers the first three records.
		recordCount  uint64
		transform    func([]byte) []byte
		expectsError bool
	}{
		"full disk":            {4, tearLastRecord, false},
		"power loss":           {4, appendBytes(0), false},
		"long damage":          {4, appendBytes(1), true},
		"truncated checkpoint": {3, tearLastRecord, true},
		"damaged checkpoint":   {3, func(content []byte) []byte { content[len(content)-1]++; return content }, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			for round := range test.recordCount {
				f.mustAddVotes(Permitted, newLink(round, round+1, 0), 0)
			}
			f.rewriteFile(votesName, test.transform)
			for round := range uint64(2) {
				f.reopenFiles()
				f.mustAddVotes(Permitted, newLink(10+round, 11+round, 0), 0)
			}
			if damage := CheckFiles(f.memory, f.directory, nil); (len(damage) > 0) != test.expectsError {
				t.Errorf("the damage is %v, expected any: %t", damage, test.expectsError)
			}
			f.reopenFiles()
			f.mustAddVotes(Unsolicited, newLink(10, 11, 1), 0)
			f.requireOffenders(0)
		})
	}
}
