package blockstore

import (
	"fmt"

	"marlowe.example/marrow/internal/storage/recordlog"
)

// Each format has its own version. A change of its bytes raises that version and
// adds an entry to its Migrations.
var (
	checkpointFormat = recordlog.Format{
		Name: "marrow-checkpoint", Version: 3, Migrations: map[uint32]recordlog.Migration{1: nil, 2: nil},
		IsReplaceable: true,
	}
	snapshotFormat = recordlog.Format{
		Name: "marrow-snapshot", Version: 2, Migrations: map[uint32]recordlog.Migration{1: nil},
	}
	packFormat      = recordlog.Format{Name: "marrow-snapshot-pack", Version: 1}
	incrementFormat = recordlog.Format{Name: "marrow-increment", Version: 1}
	minHeightFormat = recordlog.Format{Name: "marrow-min-height", Version: 1, IsReplaceable: true}
	stateFormat     = recordlog.Format{Name: "marrow-state", Version: 1}

	pinnedHeaderFormat = recordlog.Format{Name: "marrow-pinned-header", Version: 1, IsReplaceable: true}
	// Other files hold the locations of a block log's records, so its migrations must
	// be nil: a new version adds record types.
	blockLogFormat = recordlog.Format{
		Name: "network", Version: 2, Migrations: map[uint32]recordlog.Migration{1: nil}, IsReplaceable: true,
	}
)

// selectFormat returns version 1, which has the same bytes, until the tip has a protocol version that the
// releases of that format lack. Those must then refuse the store: they would take its snapshots for damage.
// Version 3 adds only historyBase.
func (p *checkpoint) selectFormat() recordlog.Format {
	const lastProtocolOfVersion1 = 3
	if p.tip.Header.Version <= lastProtocolOfVersion1 {
		return recordlog.Format{Name: checkpointFormat.Name, Version: 1}
	} else if p.historyBase.BlockCount == 0 {
		return recordlog.Format{Name: checkpointFormat.Name, Version: 2}
	}
	return checkpointFormat
}

// indexEntryVersion is stored in each entry, because entries are overwritten singly.
const indexEntryVersion = 1

// getLogFormat includes a prefix of the genesis hash, so that another network's
// files are refused even if the checkpoint is lost.
func (l *layout) getLogFormat() recordlog.Format {
	format := blockLogFormat
	format.Name = fmt.Sprintf("%s-%x", format.Name, l.genesisHash[:10])
	return format
}
