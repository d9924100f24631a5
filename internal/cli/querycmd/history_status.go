package querycmd

import (
	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/view"
)

func printHistoryStatus(a *app.App, status apitypes.HistoryStatus) {
	if ids := status.MissingIDs; ids != nil {
		a.PrintLine("The IDs of %d blocks are missing: %s", ids.BlockCount, ids.Cause)
	}
	if status.ArchiveNodes != nil {
		view.PrintArchiveNodeStatus(a, status.ArchiveNodes)
	}
	if remote := status.Archive; remote != nil {
		a.PrintLine("The archive has %d blocks, and lacks %d.", remote.BlockCount, remote.MissingBlockCount)
		if remote.Error != "" {
			a.PrintLine("The archive is failing: %s", remote.Error)
		}
	}
}
