package voteindex

import (
	"bytes"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestOnlyAnInterruptedWriteIsNotReported(t *testing.T) {
	const path, sectorBytes, payloadBytes = votesName + fileExtension, 512, 300
	const lastOffset = recordlog.FirstOffset + 2*(recordlog.FrameBytes+payloadBytes)
	const endOffset = lastOffset + recordlog.FrameBytes + 2*sectorBytes
	for name, test := range map[string]struct {
		transform    func([]byte)
		expectsError bool
	}{
		"unwritten record":     {func(content []byte) { clear(content[lastOffset:]) }, false},
		"unwritten sector":     {func(content []byte) { clear(content[2*sectorBytes:]) }, false},
		"first payload":        {func(content []byte) { content[recordlog.FirstOffset+recordlog.FrameBytes]++ }, true},
		"last marker":          {func(content []byte) { content[lastOffset]++ }, true},
		"last length":          {func(content []byte) { content[lastOffset+9]++ }, true},
		"last payload":         {func(content []byte) { content[endOffset-1]++ }, true},
		"zero inside a sector": {func(content []byte) { content[endOffset-1] = 0 }, true},
	} {
		fs := vfs.NewMem()
		log := testnet.Must(recordlog.Open(fs, path, getFormat(votesName, votesVersion), nil))
		for _, sizeBytes := range []int{payloadBytes, payloadBytes, 2 * sectorBytes} {
			testnet.Must(log.Append(bytes.Repeat([]byte{1}, sizeBytes)))
		}
		test.transform(testnet.Must(fs.UnsafeGetFileDataBuffer(path)))
		damage := CheckFiles(fs, "", nil)
		isReported := len(damage) == 1 && strings.Contains(damage[0].Error(), path)
		if isReported != test.expectsError || (!test.expectsError && len(damage) > 0) {
			t.Errorf("%s: the damage is %v, expected that of %s: %t", name, damage, path, test.expectsError)
		}
	}
}

func TestTruncationOfSyncedVotesIsReported(t *testing.T) {
	knownissue.ExpectFailure(t, "A log of votes can lose its end unnoticed.", "CheckFiles reports no damage", func(t *testing.T) {
		f := newFixture(t, 3)
		f.mustAddVotes(Permitted, newLink(0, 1, 0), 0)
		requireNoError(t, f.Sync())
		f.rewriteFile(votesName, func(content []byte) []byte { return content[:len(content)-1] })
		if len(CheckFiles(f.memory, f.directory, nil)) == 0 {
			t.Error("CheckFiles reports no damage, expected that of a synced record")
		}
	})
}

func TestIncompleteLastRecordIsNotReportedBeforeARestart(t *testing.T) {
	f := newFixture(t, 3)
	testnet.Must(f.votes.file.Append(bytes.Repeat([]byte{1}, 2000)))
	f.rewriteFile(votesName, func(content []byte) []byte { return content[:len(content)-1] })
	if damage := CheckFiles(f.memory, f.directory, nil); len(damage) > 0 {
		t.Errorf("the damage is %v, expected none", damage)
	}
}

func TestShortRecordLeavesNoRestOfATornOne(t *testing.T) {
	f := newFixture(t, 3)
	testnet.Must(f.votes.file.Append(bytes.Repeat([]byte{1}, 2000)))
	f.rewriteFile(votesName, func(content []byte) []byte { return content[:len(content)-1] })
	f.reopenFiles()
	f.mustAddVotes(Permitted, newLink(0, 1, 0), 0)
	if damage := CheckFiles(f.memory, f.directory, nil); len(damage) > 0 {
		t.Errorf("the damage is %v, expected none", damage)
	}
}

func TestOnlyAnInterruptedWriteIsNotReportedAfterARestart(t *testing.T) {
	tearLastRecord := func(content []byte) []byte { return content[:len(content)-1] }
	damageLastRecord := func(content []byte) []byte { content[len(content)-1]++; return content }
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
		"damaged checkpoint":   {3, damageLastRecord, true},
		"damaged last record":  {4, damageLastRecord, true},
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
