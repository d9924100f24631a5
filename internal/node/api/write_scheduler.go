//nolint:staticcheck // Only the deprecated types of x/net/http2 can replace the scheduler.
package api

import (
	"slices"

	"golang.org/x/net/http2"
)

// writeScheduler writes the responses of an HTTP/2 connection oldest request first, so the
// time to write a block's responses adds to the shortest waits. It passes one stream per frame
// to the random scheduler, which applies flow control. The default scheduler visits every
// open stream after each frame, and nearly all streams are idle while they wait for finality.
type writeScheduler struct {
	http2.WriteScheduler
	framesByStream map[uint32][]http2.FrameWriteRequest
	// streamIDs ascend, and include the keys of framesByStream. The connection's own frames have 0.
	streamIDs []uint32
}

func newWriteScheduler() http2.WriteScheduler {
	return &writeScheduler{
		WriteScheduler: http2.NewRandomWriteScheduler(), framesByStream: map[uint32][]http2.FrameWriteRequest{},
	}
}

func (s *writeScheduler) Push(frame http2.FrameWriteRequest) {
	streamID := frame.StreamID()
	if index, isListed := slices.BinarySearch(s.streamIDs, streamID); !isListed {
		s.streamIDs = slices.Insert(s.streamIDs, index, streamID)
	}
	s.framesByStream[streamID] = append(s.framesByStream[streamID], frame)
}

func (s *writeScheduler) Pop() (http2.FrameWriteRequest, bool) {
	for len(s.streamIDs) > 0 {
		s.passFrames(s.streamIDs[0])
		s.streamIDs = s.streamIDs[1:]
		if frame, isReady := s.WriteScheduler.Pop(); isReady {
			return frame, true
		}
	}
	return s.WriteScheduler.Pop()
}

func (s *writeScheduler) CloseStream(streamID uint32) {
	// The random scheduler drops the frames, except for a reset.
	s.passFrames(streamID)
	s.WriteScheduler.CloseStream(streamID)
	if index, isListed := slices.BinarySearch(s.streamIDs, streamID); isListed {
		s.streamIDs = slices.Delete(s.streamIDs, index, index+1)
	}
}

func (s *writeScheduler) passFrames(streamID uint32) {
	for _, frame := range s.framesByStream[streamID] {
		s.WriteScheduler.Push(frame)
	}
	delete(s.framesByStream, streamID)
}
