package history

import (
	"cmp"
	"errors"
	"slices"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/types"
)

// The scrubber runs one step per finalized block. A store charges for requests and for bytes.
const (
	existenceChecksPerStep = 16
	// Whole blocks are read at up to contentChecksPerStep and, on average, contentBytesPerStep.
	contentChecksPerStep = 4
	contentBytesPerStep  = 128 << 10
	// startupSteps run at once after Open, since the archive's settings may have changed.
	startupSteps = 16
	// writeProbeBlocks separate the test writes, each of which leaves an object.
	writeProbeBlocks = 256
)

// scrubber finds the objects that the archive has lost, before a client needs them.
type scrubber struct {
	*Index
	// The cursors cycle through the archived blocks and index parts. They start at random, so
	// that restarts, and the nodes that share an archive, check different objects.
	existenceCursor, contentCursor, partCursor scrubCursor
	// excessBytes were read beyond the budget of earlier steps.
	excessBytes int
	// stepHeight is the finalized height at the last step. extraStepCount steps need no new block.
	stepHeight     uint64
	extraStepCount int
}

type scrubCursor uint64

// advance returns the next index below count, in descending order.
func (c *scrubCursor) advance(count uint64) uint64 {
	*c = scrubCursor((uint64(*c)%count + count - 1) % count)
	return uint64(*c)
}

// advanceHeight returns the next of heights, which must not be empty.
func (c *scrubCursor) advanceHeight(heights interval.Set) uint64 {
	index := c.advance(heights.Count())
	for ; index >= heights[0].Count(); heights = heights[1:] {
		index -= heights[0].Count()
	}
	return heights[0].First + index
}

func newScrubber(x *Index) *scrubber {
	start := scrubCursor(x.drawRandom())
	return &scrubber{
		Index: x, existenceCursor: start, contentCursor: start, partCursor: start, extraStepCount: startupSteps,
	}
}

func (s *scrubber) runStep() (hasProgress bool, _ error) {
	s.mutex.RLock()
	height, heights, segments := s.coverage.Height, s.archived, slices.Clone(s.manifest.runs[familyArchived])
	s.mutex.RUnlock()
	if height == s.stepHeight && s.extraStepCount == 0 {
		return false, s.saveDamagedBlocks()
	}
	err := s.options.Archive.Probe(s.lifetime)
	if s.probeFailure.set(err); err == nil && len(segments) > 0 {
		err = cmp.Or(s.checkExistence(heights), s.checkContent(heights), s.checkIndexPart(segments))
	}
	if err == nil {
		s.stepHeight, s.extraStepCount = height, max(s.extraStepCount-1, 0)
	}
	return s.extraStepCount > 0, cmp.Or(err, s.saveDamagedBlocks())
}

// checkBlock records the damage that read finds. Losses are correlated, so new damage makes
// another step due at once.
func (s *scrubber) checkBlock(height uint64, read func(*types.Header) error) error {
	header, err := s.source.ReadHeader(height)
	if err = cmp.Or(s.yield(), err); err == nil {
		err = read(header)
	}
	if s.checkBlockDamage(height, err) {
		s.extraStepCount = max(s.extraStepCount, 2)
	}
	if isAbsent(err) || errors.Is(err, archive.ErrDamaged) {
		return nil
	}
	return err
}

func (s *scrubber) checkExistence(heights interval.Set) (err error) {
	for count := min(existenceChecksPerStep, heights.Count()); count > 0 && err == nil; count-- {
		err = s.checkBlock(s.existenceCursor.advanceHeight(heights), func(header *types.Header) error {
			return s.options.Archive.CheckBlockExists(s.lifetime, header)
		})
	}
	return err
}

func (s *scrubber) checkContent(heights interval.Set) (err error) {
	for count := 0; count < contentChecksPerStep && s.excessBytes < contentBytesPerStep && err == nil; count++ {
		err = s.checkBlock(s.contentCursor.advanceHeight(heights), func(header *types.Header) error {
			block, err := s.options.Archive.ReadBlock(s.lifetime, header)
			if err == nil {
				s.excessBytes += block.CountBatchBytes()
			}
			return err
		})
	}
	s.excessBytes = max(s.excessBytes-contentBytesPerStep, 0)
	return err
}

func (s *scrubber) checkIndexPart(segments []*run) error {
	var partCount uint64
	for _, segment := range segments {
		partCount += segment.blob.CountParts()
	}
	partIndex := s.partCursor.advance(partCount)
	for ; partIndex >= segments[0].blob.CountParts(); segments = segments[1:] {
		partIndex -= segments[0].blob.CountParts()
	}
	err := s.options.Archive.CheckBlobPart(s.lifetime, segments[0].blob, partIndex, s.drawRandom())
	if errors.Is(s.checkDamage(err, segments[0]), archive.ErrDamaged) {
		return nil
	}
	return err
}

// newWriteProbeStep returns a task step that finds a full or read-only store before a group is due.
// It is a task of its own, because such a store still serves the scrubber and all other reads.
func (x *Index) newWriteProbeStep() func() (bool, error) {
	var nextPeriod uint64
	return func() (hasProgress bool, err error) {
		if height := x.PeekCoverage().Height; height/writeProbeBlocks >= nextPeriod {
			if err = x.options.Archive.ProbeWrite(x.lifetime, x.options.NodeKey, height); err == nil {
				nextPeriod = height/writeProbeBlocks + 1
			}
		}
		return false, err
	}
}
