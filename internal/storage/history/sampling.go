package history

import (
	"maps"
	"slices"
	"sync"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

const (
	// A node samples one block per group. It repeats a failed sample retriesPerGroup times as often.
	retriesPerGroup = 32
	// minReportedFailures keeps a restart or a busy moment of an archive node from raising an alert.
	minReportedFailures = 3
)

// SampleFailure is an attested block that an archive node has repeatedly failed to serve.
type SampleFailure struct {
	Height uint64
	Cause  error
	count  int
}

// sampler is the task that checks the attestations of the archive nodes.
type sampler struct {
	*Index
	nextSampleHeight, nextRetryHeight uint64
	// failuresMutex guards failures, which only the task writes.
	failuresMutex sync.Mutex
	failures      map[types.NodeID]SampleFailure
}

func (s *sampler) runStep() (hasProgress bool, _ error) {
	height, groupSize := s.PeekCoverage().Height, s.source.GroupSize()
	if s.nextSampleHeight == 0 {
		s.nextSampleHeight = height + 1 + s.drawRandom()%groupSize
	}
	isSampleDue, isRetryDue := height >= s.nextSampleHeight, len(s.failures) > 0 && height >= s.nextRetryHeight
	if !isSampleDue && !isRetryDue {
		return false, nil
	}
	records := slices.DeleteFunc(s.options.Network.ListAttestations(), func(record ledger.ArchiveRecord) bool {
		return record.LastHeight < record.FirstHeight
	})
	sampledIndex := -1
	if isSampleDue && len(records) > 0 {
		sampledIndex = int(s.drawRandom() % uint64(len(records)))
	}
	failures := map[types.NodeID]SampleFailure{}
	for index, record := range records {
		if failure, hasFailed := s.failures[record.Node]; hasFailed || index == sampledIndex {
			if failure = s.sampleNode(&record, failure); failure.count > 0 {
				failures[record.Node] = failure
			}
		}
	}
	if s.nextRetryHeight = height + max(groupSize/retriesPerGroup, 1); isSampleDue {
		s.nextSampleHeight = height + groupSize
	}
	s.failuresMutex.Lock()
	defer s.failuresMutex.Unlock()
	s.failures = failures
	return false, nil
}

// sampleNode asks for the block of the previous failure while that is attested, and else for a random one.
func (s *sampler) sampleNode(record *ledger.ArchiveRecord, previous SampleFailure) SampleFailure {
	attested := interval.New(record.FirstHeight, record.LastHeight)
	if !attested.Contains(previous.Height) {
		previous = SampleFailure{Height: attested.First + s.drawRandom()%attested.Count()}
	}
	header, err := s.allHeaders.ReadHeader(previous.Height)
	if err != nil {
		return SampleFailure{}
	}
	query := encodeQuery(&heightQuery{queryBlock, previous.Height})
	if previous.Cause = s.options.Network.FetchFrom(s.lifetime, record.Node, query, func(reply []byte) error {
		_, err := decodeBlock(reply, header)
		return err
	}); previous.Cause == nil {
		return SampleFailure{}
	}
	previous.count++
	return previous
}

func (s *sampler) listFailures() map[types.NodeID]SampleFailure {
	s.failuresMutex.Lock()
	defer s.failuresMutex.Unlock()
	failures := maps.Clone(s.failures)
	maps.DeleteFunc(failures, func(_ types.NodeID, failure SampleFailure) bool {
		return failure.count < minReportedFailures
	})
	return failures
}
