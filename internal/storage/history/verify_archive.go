package history

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/types"
)

// maxVerificationReads bounds the concurrent reads, each of which holds a block.
const maxVerificationReads = 16

// ArchiveVerifier reads a node's whole archive. It writes nothing, so the node may be running.
type ArchiveVerifier struct {
	FS vfs.FS
	// Directory is that of the node's Index.
	Directory string
	Genesis   *types.Genesis
	Source    Source
	Archive   *archive.Archive
	// HasRetention is false for a node that archives each group when it is complete.
	HasRetention bool
	// OnProgress is called before each block is read.
	OnProgress func(height, lastHeight uint64)
}

// ArchiveReport is the result of a verification.
type ArchiveReport struct {
	// LastHeight is the height through which the archive must have all blocks.
	LastHeight uint64
	// DamagedBlocks have no intact object, and DamagedIndex no intact segment. MissingHeaders
	// cannot be checked, because the store lacks their headers.
	DamagedBlocks, DamagedIndex, MissingHeaders interval.Set
	// UnindexedHeights have no segment in the manifest, as during a backfill. The archive may have an intact one.
	UnindexedHeights interval.Set
}

// VerifyObjects checks each block against its stored header, and each segment against the
// manifest. It returns an error if the archive or the disk cannot be read.
func (v *ArchiveVerifier) VerifyObjects(ctx context.Context) (*ArchiveReport, error) {
	listed, err := readManifest(v.FS, v.Directory, v.Genesis.Hash(), slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	var segments []*run
	if listed != nil {
		segments = listed.runs[familyArchived]
	}
	indexed := listHeights(segments)
	heights := v.selectHeights(indexed)
	report := &ArchiveReport{LastHeight: heights.Last, UnindexedHeights: indexed.ListGaps(heights)}

	var mutex sync.Mutex
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(maxVerificationReads)
	recordResult := func(failed *interval.Set, checked interval.Range, err error) error {
		if !errors.Is(err, archive.ErrDamaged) && !isAbsent(err) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		*failed = failed.Add(checked)
		return nil
	}
	for height := heights.First; height <= heights.Last && readContext.Err() == nil; height++ {
		v.OnProgress(height, heights.Last)
		reads.Go(func() error {
			header, err := v.Source.ReadHeader(height)
			if err != nil {
				return recordResult(&report.MissingHeaders, interval.New(height, height), err)
			}
			_, err = v.Archive.ReadBlock(readContext, header)
			return recordResult(&report.DamagedBlocks, interval.New(height, height), err)
		})
	}
	for _, segment := range segments {
		reads.Go(func() error {
			return recordResult(&report.DamagedIndex, segment.heights, v.Archive.CheckBlob(readContext, segment.blob))
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return report, ctx.Err()
}

func (v *ArchiveVerifier) selectHeights(indexed interval.Set) interval.Range {
	lastHeight, tipHeight := v.Source.PrunedHeight(), v.Source.Tip().Header.Height
	if groupSize := v.Source.GroupSize(); !v.HasRetention && tipHeight >= groupSize {
		// The node may still be uploading the newest complete group.
		lastHeight = max(lastHeight, alignHeights(tipHeight+1-groupSize, groupSize).First-1)
	}
	for _, heights := range indexed {
		lastHeight = max(lastHeight, min(heights.Last, tipHeight))
	}
	return interval.New(1, lastHeight)
}
