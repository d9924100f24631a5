package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// connectPeers lets the node fetch the blocks at heights.
func (n *prunedNode) connectPeers(heights ...interval.Range) {
	n.options.FetchBlock = func(_ context.Context, header *types.Header) *types.Block {
		if !(interval.Set{}).Add(heights...).Contains(header.Height) {
			return nil
		}
		return n.store.chain[header.Height-1].Block
	}
}

func (b *faultyBucket) findBlockName(height uint64) (found string) {
	for name := range b.objects {
		if strings.Contains(name, fmt.Sprintf("/%012d-", height)) {
			found = name
		}
	}
	return found
}

func (n *prunedNode) requireStatus(isComplete bool, missingBlockCount uint64, failure string) {
	n.t.Helper()
	status := n.GetStatus()
	hasFailure := strings.Contains(fmt.Sprint(status.Archive.Failure), failure)
	if status.IsComplete != isComplete || status.Archive.MissingBlockCount != missingBlockCount || !hasFailure {
		n.t.Fatalf("status is %+v with archive %+v, expected IsComplete %t, %d missing blocks and failure %q",
			status, *status.Archive, isComplete, missingBlockCount, failure)
	}
}

func TestLostObjectsAreRepairedWithoutARead(t *testing.T) {
	t.Parallel()
	const height = 21
	for name, damage := range map[string]func(objects map[string][]byte, block string){
		"deleted block":   func(objects map[string][]byte, block string) { delete(objects, block) },
		"truncated block": func(objects map[string][]byte, block string) { objects[block] = objects[block][:99] },
		"batch hash":      func(objects map[string][]byte, block string) { objects[block][20] ^= 1 },
		"empty bucket":    func(objects map[string][]byte, _ string) { clear(objects) },
		"deleted index": func(objects map[string][]byte, _ string) {
			maps.DeleteFunc(objects, func(name string, _ []byte) bool { return strings.Contains(name, "/index/") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newPrunedNode(t, newBucket())
			n.connectPeers(interval.New(1, chainLength))
			n.advanceTo(45)
			damage(n.bucket.objects, n.bucket.findBlockName(height))
			n.advanceTo(chainLength)
			n.requireStatus(true, 0, "<nil>")
			n.reopenIndex()
			n.runUntilIdle()
			n.checkWholeHistory()
		})
	}
}

func TestNodeWithoutARetentionRepairsItsArchiveFromItsDisk(t *testing.T) {
	t.Parallel()
	n := newPrunedNode(t, newBucket())
	n.options.Retention = 0
	n.Index = openIndex(t, n.disk, n.store, n.options)
	n.advanceTo(50)
	name := n.bucket.findBlockName(3)
	delete(n.bucket.objects, name)
	if n.advanceTo(chainLength); n.bucket.objects[name] == nil {
		t.Fatalf("the archive lacks %q", name)
	}
}

func TestStatusNamesALostBlockUntilAPeerSuppliesIt(t *testing.T) {
	t.Parallel()
	n := newPrunedNode(t, newBucket())
	n.advanceTo(50)
	delete(n.bucket.objects, n.bucket.findBlockName(20))
	n.advanceTo(chainLength)
	n.requireStatus(false, 1, "block 20: it is not in the archive")
	n.reopenIndex()
	n.requireStatus(false, 1, "<nil>")
	n.connectPeers(interval.New(20, 20))
	n.runUntilIdle()
	n.requireStatus(true, 0, "<nil>")
}

func TestStatusNamesAFailingArchiveBeforeAnyBlockIsDue(t *testing.T) {
	t.Parallel()
	n := newPrunedNode(t, newBucket())
	n.bucket.fault = func(bool, []byte) ([]byte, error) { return nil, errors.New("wrong secret") }
	n.advanceTo(1)
	n.requireStatus(true, 0, "wrong secret")
	n.advanceTo(chainLength)
	n.requireStatus(true, expectedPrunedHeight, "wrong secret")
	n.bucket.fault = nil
	n.runUntilIdle()
	n.requireStatus(true, 0, "<nil>")
}

func TestStatusNamesAnArchiveThatRefusesOnlyWrites(t *testing.T) {
	t.Parallel()
	bucket := newBucket()
	newPrunedNode(t, bucket).advanceTo(1)
	bucket.fault = func(isPut bool, data []byte) ([]byte, error) {
		if isPut {
			return nil, errors.New("quota exceeded")
		}
		return data, nil
	}
	n := newPrunedNode(t, bucket)
	n.editOptions = func(options *Options) { options.NodeKey[0]++ }
	n.reopenIndex()
	n.advanceTo(1)
	n.requireStatus(true, 0, "quota exceeded")
	bucket.fault = nil
	n.runUntilIdle()
	n.requireStatus(true, 0, "<nil>")
}

func TestRestartProbesTheArchiveWithANewWrite(t *testing.T) {
	t.Parallel()
	bucket := newBucket()
	n := newPrunedNode(t, bucket)
	n.advanceTo(1)
	n.advanceTo(2)
	bucket.fault = func(isPut bool, data []byte) ([]byte, error) {
		if isPut {
			return nil, errors.New("read-only file system")
		}
		return data, nil
	}
	n.reopenIndex()
	n.advanceTo(3)
	n.requireStatus(true, 0, "read-only file system")
}

func TestLostBlocksAtBothEndsOfAGapHideNoOtherBlock(t *testing.T) {
	t.Parallel()
	n := newPrunedNode(t, newBucket())
	available := interval.Set{}.Add(interval.New(5, 19), interval.New(21, 41))
	n.store.tipHeight, n.store.prunedHeight = expectedPrunedHeight, expectedPrunedHeight
	n.connectPeers(available...)
	n.advanceTo(chainLength)
	for height := uint64(1); height <= expectedPrunedHeight; height++ {
		if _, err := n.ReadBlock(height); (err == nil) != available.Contains(height) {
			t.Errorf("block %d has error %v, and the peers have the heights %v", height, err, available)
		}
	}
	// The groups of the heights 1, 20 and 47 cannot be indexed.
	const expectedMissingCount = 3*testGroupSize - 1
	n.requireStatus(false, expectedMissingCount, "it is not in the archive")
	if status := n.GetStatus(); status.MissingIDBlockCount != expectedMissingCount || status.MissingIDCause == nil {
		t.Errorf("status is %+v, expected %d blocks without IDs, and a cause", status, expectedMissingCount)
	}

	peer := newPrunedNode(t, nil)
	for peer.advanceTo(chainLength); testnet.Must(n.ImportIDPage(peer.ReadIDPage)); {
		n.runUntilIdle()
	}
	if status := n.GetStatus(); status.MissingIDBlockCount != 0 || status.IsComplete {
		t.Errorf("status is %+v, expected all IDs and an incomplete history", status)
	}
	n.connectPeers(interval.New(1, chainLength))
	n.runUntilIdle()
	n.requireStatus(true, 0, "<nil>")
	n.checkWholeHistory()
}

func TestPruningDoesNotTrustAnOldVerification(t *testing.T) {
	t.Parallel()
	n := newPrunedNode(t, newBucket())
	n.store.tipHeight, n.store.missing = 30, interval.New(7, 7)
	n.reopenIndex()
	n.runUntilIdle()
	n.requirePrunedHeight(0)
	clear(n.bucket.objects)
	n.advanceTo(chainLength)
	n.store.missing = interval.Range{}
	n.runUntilIdle()
	n.requirePrunedHeight(expectedPrunedHeight)
	n.checkWholeHistory()
}

func TestIDPagesFromAnArchiveEqualThoseFromLists(t *testing.T) {
	t.Parallel()
	listing, archiving := newPrunedNode(t, nil), newPrunedNode(t, newBucket())
	chain := generateSizedChain(t, 1, 20, []int{5, idsPerPage + 1, 0, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9})
	for _, n := range []*prunedNode{listing, archiving} {
		n.store.chain = chain
		n.advanceTo(20)
	}
	for _, request := range []IDPageRequest{{Position{1, 0}, 7}, {Position{2, idsPerPage - 5}, 12}, {Position{3, 0}, 3}} {
		expected, actual := testnet.Must(listing.ReadIDPage(request)), testnet.Must(archiving.ReadIDPage(request))
		if string(actual) != string(expected) {
			t.Errorf("page %+v has %d bytes that differ from the expected %d", request, len(actual), len(expected))
		}
	}
}
