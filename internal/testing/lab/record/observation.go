package record

import (
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// The streams that are written while the run lasts.
const (
	// Statuses has about two samples per slot of each of the shard's nodes.
	Statuses Stream[StatusSample] = "statuses"
	// Votes has each aggregate in those nodes' vote streams, from their beginnings, at least once.
	Votes Stream[Vote] = "votes"
	// Resources has a sample of each running process every few seconds, if the scenario has limits.
	Resources Stream[ResourceSample] = "resources"
)

// The streams that are read from the nodes before and after the run.
const (
	OpeningBalances Stream[Balances] = "opening-balances"
	ClosingBalances Stream[Balances] = "closing-balances"
	// Blocks has the heights from Opening.Height+1 to Closing.Height, in order.
	Blocks Stream[client.Block] = "blocks"
	// EarlierHashes has the hashes of the blocks below Opening.Height, from 0. It is
	// empty if the recorder found that too many.
	EarlierHashes Stream[types.Hash] = "earlier-hashes"
	// Entries has the entries of the recorded blocks, in order, except the transfers between two accounts that the shard
	// does not cover. A hold, queued payment, resolution or later outcome that moves no money has the kind types.EntryNotice.
	Entries Stream[Entry] = "entries"
	// Eras has the proofs that end era 0, 1 and so on.
	Eras Stream[types.EraProof] = "eras"
	// ExportedEvidence has the record of each penalty in Closing.Penalties, in order.
	ExportedEvidence Stream[types.EvidenceRecord] = "exported-evidence"
	// ForkReports has the report of each node that serves one at the end.
	ForkReports Stream[ForkReport] = "fork-reports"
)

// StatusSample is a node's status, or the error of the request for it.
type StatusSample struct {
	Exchange
	Status *client.Status `json:"status,omitzero"`
}

// ResourceSample is the memory of a node's process and the size of its data directory.
type ResourceSample struct {
	Time         Time   `json:"time_us"`
	Node         int    `json:"node"`
	RSSBytes     uint64 `json:"rss_bytes"`
	PeakRSSBytes uint64 `json:"peak_rss_bytes"`
	DataBytes    uint64 `json:"data_bytes"`
	// CPUTime is that of the current process since its start.
	CPUTime time.Duration `json:"cpu_time_ns"`
}

// Vote is an aggregate with the node that streamed it first.
type Vote struct {
	Time Time `json:"time_us"`
	Node int  `json:"node"`
	types.Aggregate
}

// Balances are those of a member's consecutive accounts at one height.
type Balances struct {
	Height       uint64   `json:"height"`
	Member       string   `json:"member"`
	FirstAccount uint32   `json:"first_account"`
	Amounts      []uint64 `json:"amounts"`
	// Reserved has the part of each amount that holds have reserved. It is empty if the node has not told.
	Reserved []uint64 `json:"reserved,omitempty"`
}

// Entry is one ledger entry. The account "deposit/N" is the deposit of validator N.
type Entry struct {
	Height uint64          `json:"height"`
	Index  uint32          `json:"index"`
	Kind   types.EntryKind `json:"kind"`
	// Transfer has no ID, memo, details, deadline or priority in a later outcome.
	Transfer
	// The remaining fields are zero unless Transfer.Kind is set.
	OutcomeCode uint8 `json:"outcome_code,omitzero"`
	// FirstHeight and FirstIndex are set in a later outcome, and locate the leaf of the payment's item.
	FirstHeight uint64 `json:"first_height,omitzero"`
	FirstIndex  uint32 `json:"first_index,omitzero"`
	IsGrouped   bool   `json:"grouped,omitzero"`
}

// ForkReport is the report that one node serves.
type ForkReport struct {
	Node   int               `json:"node"`
	Report *types.ForkReport `json:"report"`
}
