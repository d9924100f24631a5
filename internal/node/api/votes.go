package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

const maxVotesPerRead = 64

type voteStreamInput struct {
	Resumption
	Cursor string `query:"cursor" doc:"Resumes after this event ID; latest skips the stored votes"`
}

// formatVoteCursor names the votes that a read at offset returns first. An offset
// means nothing in another node's log, or in one that was restored or erased,
// so the cursor also has a checksum of the node and the votes.
func formatVoteCursor(node types.NodeID, offset uint64, votes *types.Aggregate) string {
	checksum := types.HashInDomain("vote-cursor", &node, votes)
	return fmt.Sprintf("%d-%x", offset, checksum[:8])
}

// resolveVoteCursor returns the log offset after cursor, or 0 if the cursor is not of this log.
func (s *feedServer) resolveVoteCursor(node types.NodeID, cursor string) (uint64, error) {
	if cursor == apitypes.CursorLatest {
		_, end, err := s.config.Votes.ReadVotes(math.MaxUint64, 0)
		return end, err
	}
	offsetText, _, _ := strings.Cut(cmp.Or(cursor, "0"), "-")
	offset, err := strconv.ParseUint(offsetText, 10, 64)
	if err != nil {
		return 0, apitypes.NewProblem(apitypes.CodeInvalidRequest, "cursor is %.64q, expected a vote event's ID or %s", cursor, apitypes.CursorLatest)
	}
	votes, _, err := s.config.Votes.ReadVotes(offset, 1)
	if err != nil || len(votes) == 0 || formatVoteCursor(node, offset, &votes[0].Aggregate) != cursor {
		return 0, err
	}
	return votes[0].Cursor, nil
}

func (s *feedServer) streamVotes(stream *eventStream, input *voteStreamInput) error {
	node := *cmp.Or(s.config.Node.GetStatus().NodeID, new(types.NodeID))
	offset, err := s.resolveVoteCursor(node, cmp.Or(input.LastEventID, input.Cursor))
	if err != nil {
		return err
	}
	for class := liveRead; err == nil; {
		var voteCount int
		if offset, voteCount, err = s.bufferVotes(stream, class, node, offset); err != nil {
			return err
		}
		if class = liveRead; voteCount == maxVotesPerRead {
			class = bulkRead
		}
		err = stream.waitUntil(func(ctx context.Context) error { return s.config.Votes.WaitForVotes(ctx, offset) })
	}
	return err
}

// bufferVotes adds the first votes at offset to the stream's buffer, and returns the offset after them.
func (s *feedServer) bufferVotes(stream *eventStream, class readClass, node types.NodeID, offset uint64) (next uint64, voteCount int, _ error) {
	if err := s.replaceWorker(stream.ctx, class); err != nil {
		return 0, 0, err
	}
	votes, next, err := s.config.Votes.ReadVotes(offset, maxVotesPerRead)
	if err != nil {
		return 0, 0, err
	}
	for _, logged := range votes {
		event := apitypes.VoteEvent{Cursor: formatVoteCursor(node, offset, &logged.Aggregate), Aggregate: logged.Aggregate}
		if err := stream.bufferEvent(apitypes.EventVote, event.Cursor, &event); err != nil {
			return 0, 0, err
		}
		offset = logged.Cursor
	}
	return next, len(votes), nil
}
