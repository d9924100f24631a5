package voteindex

import (
	"errors"
	"reflect"
	"testing"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

func TestPageRestoresOmittedFields(t *testing.T) {
	entries := entryList{{newLink(0, 1, 1), types.NewBitmap(0), []byte{0}}}
	// The entries cover every combination of flags.
	for index := uint64(1); index < maxPageEntries; index++ {
		link := newLink(index, index+1, 1)
		if index%2 == 0 {
			link.Source = entries[index-1].link.Target
		}
		entries = append(entries, entry{link, types.NewBitmap(types.NodeID(index / 3)), []byte{byte(index)}})
	}
	requireEntries := func(vote *rounds, expected entryList) {
		t.Helper()
		if actual, err := appendEntries(nil, entries.appendPage(nil), vote); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("entries for vote %v are %v with error %v, expected %v", vote, actual, err, expected)
		}
	}
	requireEntries(nil, entries)
	requireEntries(&rounds{2, 9}, entries[3:9])
	for index := range entries {
		requireEntries(new(getRounds(&entries[index].link)), entries[index:index+1])
	}
}

func TestIndexOfAnotherVersionIsRebuilt(t *testing.T) {
	f := newFixture(t, 1)
	f.mustAddVotes(Permitted, newLink(1, 2, 0), 1)
	for _, name := range []string{manifestName, pagesName} {
		requireNoError(t, f.memory.Remove(f.getPath(name)))
		file, err := f.openFile(name, indexVersion-1)
		requireNoError(t, err)
		requireNoError(t, file.Close())
		if _, err := f.openFile(name, indexVersion); !errors.Is(err, recordlog.ErrFormatMismatch) {
			t.Fatalf("opening %s returned %v, expected a format mismatch", name, err)
		}
	}
	f.reopenFiles()
	f.mustAddVotes(Unsolicited, newLink(1, 2, 1), 1)
	f.requireOffenders(1)
}
