package history

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// backfillingSource is a pruning node's store after a snapshot sync, before any backfill.
type backfillingSource struct{ Source }

func (backfillingSource) PrunedHeight() uint64 { return 7 }

func (backfillingSource) GroupSize() uint64 { return 8 }

func (backfillingSource) Tip() types.Justification {
	return types.Justification{Header: types.Header{Height: 100}}
}

func (backfillingSource) ReadHeader(uint64) (*types.Header, error) {
	return nil, blockstore.ErrNotFound
}

func TestArchiveVerificationReportsNoDamageWhileTheNodeLacksItsIndex(t *testing.T) {
	verifier := ArchiveVerifier{
		FS: vfs.NewMem(), Directory: "history", Genesis: testnet.New(testnet.Config{}).Genesis,
		Source: backfillingSource{}, HasRetention: true, OnProgress: func(uint64, uint64) {},
	}
	report := testnet.Must(verifier.VerifyObjects(t.Context()))
	if len(report.DamagedIndex) > 0 || !slices.Equal(report.UnindexedHeights, interval.Set{interval.New(1, 7)}) {
		t.Errorf("report is %+v, expected no damage, and the unindexed heights 1 to 7", report)
	}
}
