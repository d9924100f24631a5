package apitypes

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
