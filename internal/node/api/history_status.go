package api

import (
	"cmp"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/storage/history"
)

func describeHistory(status history.Status) (described apitypes.HistoryStatus) {
	described.PrunedHeight = status.PrunedHeight
	if cause := status.MissingIDCause; cause != nil {
		described.MissingIDs = &apitypes.MissingIDs{BlockCount: status.MissingIDBlockCount, Cause: cause.Error()}
	}
	if remote := status.Archive; remote != nil {
		described.Archive = &apitypes.ArchiveStatus{
			BlockCount: remote.BlockCount, MissingBlockCount: remote.MissingBlockCount,
		}
		if remote.Failure != nil {
			described.Archive.Error = remote.Failure.Error()
		}
	}
	return described
}

func (s metricSink) sendHistoryGauges(status apitypes.HistoryStatus) {
	ids := cmp.Or(status.MissingIDs, new(apitypes.MissingIDs))
	s.sendGauge("missing_id_blocks", "Blocks of which the node lacks IDs that it must keep.", float64(ids.BlockCount))
	remote := cmp.Or(status.Archive, new(apitypes.ArchiveStatus))
	s.sendGauge("archive_failing", "1 if the last use of the archive has failed.", convertBool(remote.Error != ""))
	s.sendGauge("archive_blocks", "Blocks that are archived and indexed.", float64(remote.BlockCount))
	s.sendGauge("archive_missing_blocks", "Due blocks that the archive lacks.", float64(remote.MissingBlockCount))
}
