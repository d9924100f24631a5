package voteindex

import (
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
