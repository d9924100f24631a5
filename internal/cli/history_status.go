package cli

import "marlowe.example/marrow/apitypes"

func (a *app) printHistoryStatus(status apitypes.HistoryStatus) {
	if ids := status.MissingIDs; ids != nil {
		a.printLine("The IDs of %d blocks are missing: %s", ids.BlockCount, ids.Cause)
	}
	if status.ArchiveNodes != nil {
		a.printArchiveNodeStatus(status.ArchiveNodes)
	}
	if remote := status.Archive; remote != nil {
		a.printLine("The archive has %d blocks, and lacks %d.", remote.BlockCount, remote.MissingBlockCount)
		if remote.Error != "" {
			a.printLine("The archive is failing: %s", remote.Error)
		}
	}
}
