package record

import (
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// The streams of the fault injector.
const (
	Faults        Stream[Fault]        = "faults"
	ProcessEvents Stream[ProcessEvent] = "process-events"
	Submissions   Stream[Submission]   = "evidence-submissions"
	Operations    Stream[Operation]    = "operations"
)

// Action names what a fault does. docs/lab-faults.md describes each.
type Action string

// The actions.
const (
	ActionKill         Action = "kill"
	ActionRestart      Action = "restart"
	ActionReboot       Action = "reboot"
	ActionPause        Action = "pause"
	ActionSnapshot     Action = "snapshot"
	ActionRestore      Action = "restore"
	ActionErase        Action = "erase"
	ActionCorrupt      Action = "corrupt"
	ActionFillDisk     Action = "fill_disk"
	ActionFailStore    Action = "fail_digest_store"
	ActionSlowDisk     Action = "slow_disk"
	ActionCapBandwidth Action = "cap_bandwidth"
	ActionOffsetClock  Action = "offset_clock"
	ActionPartition    Action = "partition"
	ActionDegrade      Action = "degrade"
	ActionMisbehave    Action = "misbehave"
	ActionShowVotes    Action = "show_votes"
	ActionShowEvidence Action = "show_evidence"
	ActionDeposit      Action = "deposit"
	ActionWithdraw     Action = "withdraw"
	ActionConfirm      Action = "confirm"
)

// Actions lists all actions.
var Actions = []Action{
	ActionKill, ActionRestart, ActionReboot, ActionPause, ActionSnapshot, ActionRestore, ActionErase, ActionCorrupt, ActionFillDisk,
	ActionOffsetClock, ActionPartition, ActionDegrade, ActionMisbehave, ActionShowVotes, ActionShowEvidence, ActionDeposit, ActionWithdraw,
	ActionSlowDisk, ActionCapBandwidth, ActionConfirm, ActionFailStore,
}

// IsAnyOf reports whether a is among actions.
func (a Action) IsAnyOf(actions ...Action) bool { return slices.Contains(actions, a) }

// IsLasting reports whether the action, given no duration, lasts until the end of the run.
func (a Action) IsLasting() bool {
	return a.IsAnyOf(ActionKill, ActionPause) || a.IsCondition()
}

// IsCondition reports whether child processes apply the action, which they learn of by polling.
func (a Action) IsCondition() bool {
	return a == ActionCapBandwidth || a.ImpairsLinks() || a.NeedsLabNode()
}

// StopsNode reports whether the target's processes are down while the fault lasts.
func (a Action) StopsNode() bool {
	return a.IsAnyOf(ActionKill, ActionRestart, ActionReboot, ActionRestore, ActionErase, ActionCorrupt)
}

// ImpairsLinks reports whether the action is a network fault.
func (a Action) ImpairsLinks() bool {
	return a.IsAnyOf(ActionPartition, ActionDegrade)
}

// NeedsLabNode reports whether the target must run as "marrow-lab node".
func (a Action) NeedsLabNode() bool {
	return a.IsAnyOf(ActionFillDisk, ActionSlowDisk, ActionFailStore, ActionOffsetClock, ActionMisbehave)
}

// ShowsVotes reports whether the action signs unprotected votes with the target's keys.
func (a Action) ShowsVotes() bool { return a.IsAnyOf(ActionShowVotes, ActionShowEvidence) }

// SendsRequests reports whether the action consists of API requests.
func (a Action) SendsRequests() bool {
	return a.ShowsVotes() || a.IsAnyOf(ActionDeposit, ActionWithdraw, ActionConfirm)
}

// Fault is one applied fault. It had no effect before Begin or after End,
// except on the content of a disk. Faults may overlap.
type Fault struct {
	Begin  Time   `json:"begin_us"`
	End    Time   `json:"end_us"`
	Action Action `json:"action"`
	Nodes  []int  `json:"nodes"`
	// Peers are the other side of a network fault. If it is one-way, it affects only what Nodes send to Peers.
	Peers                   []int   `json:"peers,omitempty"`
	IsOneWay                bool    `json:"one_way,omitzero"`
	DelayMilliseconds       int64   `json:"delay_ms,omitzero"`
	LossRatio               float64 `json:"loss,omitzero"`
	ClockOffsetMilliseconds int64   `json:"offset_ms,omitzero"`
	Behavior                string  `json:"behavior,omitzero"`
}

// ProcessState is the state that a ProcessEvent enters.
type ProcessState string

// The process states. Every node is running at Manifest.Start.
const (
	ProcessStarted ProcessState = "started"
	// ProcessKilled is a stop by the lab, and ProcessExited one by the node itself.
	ProcessKilled  ProcessState = "killed"
	ProcessExited  ProcessState = "exited"
	ProcessPaused  ProcessState = "paused"
	ProcessResumed ProcessState = "resumed"
)

// ProcessEvent is a change of a node's process.
type ProcessEvent struct {
	Time   Time         `json:"time_us"`
	Node   int          `json:"node"`
	State  ProcessState `json:"state"`
	Detail string       `json:"detail,omitzero"`
}

// Submission is one request that shows votes or evidence to a node. After an
// Error, the node may have stored any part of it.
type Submission struct {
	Exchange
	// IsForged marks a request whose signatures are all invalid on purpose.
	IsForged bool                     `json:"forged,omitzero"`
	Request  client.EvidenceRequest   `json:"request"`
	Response *client.EvidenceResponse `json:"response,omitzero"`
}

// Operation is one attempt to submit a deposit, a withdrawal, a proposal or a vote on one.
type Operation struct {
	Exchange
	Member    string          `json:"member"`
	Operation types.Operation `json:"operation"`
	Outcome   Outcome         `json:"outcome,omitzero"`
}

// NewOperation describes the submission of transaction, which has an operation.
func NewOperation(exchange Exchange, transaction *types.Transaction, outcomes []client.Outcome) Operation {
	attempt := Operation{Exchange: exchange, Member: transaction.Member, Operation: *transaction.Operation}
	if len(outcomes) > 0 {
		attempt.Outcome = NewOutcome(&outcomes[0])
	}
	return attempt
}

// NewOutcome converts the client's form of an outcome.
func NewOutcome(outcome *client.Outcome) Outcome {
	converted := Outcome{Status: outcome.Status, Reason: outcome.Reason, Height: outcome.Height, Index: outcome.Index}
	if outcome.Error != nil {
		converted.Refusal = outcome.Error.Code
	} else if outcome.IsPartialRepeat {
		converted.Status, converted.Refusal = "", client.CodePartialRepeat
	}
	return converted
}
