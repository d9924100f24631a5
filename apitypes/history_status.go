package apitypes

// HistoryStatus is the part of Status that tells what the node's history lacks, and why.
type HistoryStatus struct {
	// MissingIDs is nil if the node has all IDs that it must keep.
	MissingIDs *MissingIDs `json:"missing_ids,omitempty"`
	// Archive is nil if the node has none.
	Archive *ArchiveStatus `json:"archive,omitempty"`
	// PrunedHeight is the highest height whose transactions the node reads from an archive or the archive nodes.
	PrunedHeight uint64 `json:"pruned_height,omitzero"`
	// ArchiveNodes is nil before protocol version 5.
	ArchiveNodes *ArchiveNodeList `json:"archive_nodes,omitempty"`
}

// MissingIDs describes the blocks about whose IDs the node must ask its peers.
type MissingIDs struct {
	BlockCount uint64 `json:"block_count"`
	// Cause says how the node is getting them, or why it cannot.
	Cause string `json:"cause"`
}

// ArchiveStatus describes a node's archive.
type ArchiveStatus struct {
	// BlockCount counts the blocks that are archived and indexed.
	BlockCount uint64 `json:"block_count"`
	// MissingBlockCount counts those that are due and are not, or that were found damaged.
	MissingBlockCount uint64 `json:"missing_block_count"`
	// Error is empty unless the last attempt to write, check or repair the archive has failed.
	Error string `json:"error,omitempty"`
}
