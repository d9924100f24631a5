package apitypes

import "marlowe.example/marrow/types"

// CursorLatest starts a stream after everything that the node has now.
const CursorLatest = "latest"

// The names of server-sent events.
const (
	EventEntry = "entry"
	// EventNotice has an Entry of the kind notice.
	EventNotice = "notice"
	// EventStart names the block after which the FinalOutcomes of a stream begin.
	EventStart         = "start"
	EventFinalOutcomes = "final_outcomes"
	EventVote          = "vote"
	// EventProgress only advances the cursor.
	EventProgress = "progress"
	EventOpening  = "opening"
	EventClosing  = "closing"
	// EventProblem ends a stream with a Problem.
	EventProblem = "problem"
)

// FormatCursorSuffix returns the end of the entry cursors of a network. Heights restart on
// a successor, where a cursor of its predecessor would skip entries.
func FormatCursorSuffix(genesis *types.Genesis) string {
	if genesis.Predecessor == nil {
		return ""
	}
	return "-" + genesis.Hash().String()[:8]
}
