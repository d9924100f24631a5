// Package scenario parses scenario files and resolves their groups and random
// faults into a plan that depends only on the file and its seed.
package scenario

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/tomlfile"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/internal/testing/lab/load"
	"marlowe.example/marrow/internal/testing/lab/misbehave"
	"marlowe.example/marrow/internal/testing/lab/record"
)

// Version is the format version of scenario files.
const Version = 1

// Scenario is the content of a scenario file. docs/lab-scenario-files.md describes each key.
type Scenario struct {
	Version     int               `toml:"version"`
	Description string            `toml:"description"`
	Seed        uint64            `toml:"seed"`
	Duration    tomlfile.Duration `toml:"duration"`
	ExpectsFork bool              `toml:"expect_fork"`
	ExpectsWait bool              `toml:"expect_wait"`
	Network     Network           `toml:"network"`
	Links       *Links            `toml:"links"`
	Load        load.Profile      `toml:"load"`
	Groups      map[string]Group  `toml:"groups"`
	Faults      []Fault           `toml:"faults"`
	Random      *Random           `toml:"random"`
	Limits      *Limits           `toml:"limits"`
}

// Limits are what a run must meet besides the promises. A zero field is not checked.
type Limits struct {
	PenaltyCount        *float64 `toml:"penalty_count"`
	MaxMissedSlots      *float64 `toml:"max_missed_slots"`
	MinSettledPerSecond *float64 `toml:"min_settled_per_second"`
	MaxRSSMiB           *float64 `toml:"max_rss_mib"`
	// Growth is measured between GrowthFrom and GrowthUntil, by default over the whole run.
	GrowthFrom          tomlfile.Duration `toml:"growth_from"`
	GrowthUntil         tomlfile.Duration `toml:"growth_until"`
	MaxRSSGrowthMiB     *float64          `toml:"max_rss_growth_mib"`
	MaxDataGrowthMiB    *float64          `toml:"max_data_growth_mib"`
	MaxCPUGrowthPercent *float64          `toml:"max_cpu_growth_percent"`
	// MaxP99 applies to the whole run and to each of Windows.
	MaxP99     tomlfile.Duration `toml:"max_p99"`
	Windows    []Window          `toml:"windows"`
	MaxCatchUp tomlfile.Duration `toml:"max_catch_up"`
}

// Window selects payments by their scheduled send time. Until defaults to the end.
type Window struct {
	Name  string            `toml:"name"`
	From  tomlfile.Duration `toml:"from"`
	Until tomlfile.Duration `toml:"until"`
	// Clients lists the groups whose payments count, by default all.
	Clients []string `toml:"clients"`
	// MaxWorstP99 applies to each 10 s of the window.
	MaxWorstP99 tomlfile.Duration `toml:"max_10s_p99"`
}

// Network describes the validators. Zero fields take the devnet's defaults.
type Network struct {
	ValidatorCount int               `toml:"validators"`
	Stakes         []uint64          `toml:"stakes"`
	MemberCount    int               `toml:"members"`
	AccountCount   int               `toml:"accounts"`
	Slot           tomlfile.Duration `toml:"slot"`
	Unbonding      tomlfile.Duration `toml:"unbonding"`
	// DigestStore is that of devnet.Spec. No fault restores it.
	DigestStore string `toml:"digest_store"`
	// EarlierTransferCount transfers are on the chain before the nodes start.
	EarlierTransferCount int `toml:"earlier_transfers"`
	// EarlierIDCount further IDs are only in the indexes.
	EarlierIDCount uint64 `toml:"earlier_ids"`
	// Retention and GroupBlocks, unless 0, replace the nodes' retention and the blocks that pruning removes at once.
	Retention   tomlfile.Duration `toml:"retention"`
	GroupBlocks uint64            `toml:"group_blocks"`
	// ArchiveNodeCount, unless 0, is the number of the largest validators that the genesis names as archive nodes.
	ArchiveNodeCount int `toml:"archive_nodes"`
	// ArchiveNodeIndexes, unless empty, names them instead.
	ArchiveNodeIndexes []int `toml:"-"`
	// Pairs names the group of validators that run a second instance.
	Pairs string `toml:"pairs"`
	// Clients lists the groups that get the load, by default all.
	Clients []string `toml:"clients"`
	// Fallbacks, unless empty, lists groups of which each client gets one node as its only other one.
	Fallbacks []string `toml:"fallbacks"`
}

// Fault is one action on a set of nodes.
type Fault struct {
	At     tomlfile.Duration `toml:"at"`
	For    tomlfile.Duration `toml:"for"`
	Action record.Action     `toml:"action"`
	// Target and Peers list groups. Peers are the other side of a network
	// fault, or the recipients of a request. They default to all other nodes.
	Target []string `toml:"target"`
	Peers  []string `toml:"peers"`
	// Pick selects among the target's validators, anew for each random draw.
	Pick *Selector `toml:"pick"`

	IsOneWay    bool              `toml:"one_way"`
	Delay       tomlfile.Duration `toml:"delay"`
	LossRatio   float64           `toml:"loss"`
	ClockOffset tomlfile.Duration `toml:"offset"`
	Behavior    string            `toml:"behavior"`
	Amount      string            `toml:"amount"`
	inject.Limits

	// Conflict is one of the Conflict constants.
	Conflict string `toml:"conflict"`
	// Half is 1 or 2 to show only that vote of the two.
	Half int `toml:"half"`
	// BlocksBeforePayout postpones the action until the first target's payout is that near.
	BlocksBeforePayout uint64 `toml:"blocks_before_payout"`
	ValidCount         int    `toml:"valid_count"`
	InvalidCount       int    `toml:"invalid_count"`
}

// The values of Fault.Conflict.
const (
	ConflictDouble   = "double"
	ConflictSurround = "surround"
	// ConflictChain is one vote whose other half exists only in a certificate.
	ConflictChain = "chain"
)

// Random draws faults between From and Until, on average MeanGap apart. They may overlap.
type Random struct {
	From    tomlfile.Duration `toml:"from"`
	Until   tomlfile.Duration `toml:"until"`
	MeanGap tomlfile.Duration `toml:"mean_gap"`
	Faults  []Fault           `toml:"faults"`
}

// maxFloodRecords bounds the evidence records of one fault, which are built in memory.
const maxFloodRecords = 1_000_000

// New returns a scenario with the default load and no faults.
func New() *Scenario { return &Scenario{Version: Version, Load: load.NewProfile()} }

// Parse decodes a scenario file. Unknown keys are errors; BuildPlan checks the values.
func Parse(data []byte) (*Scenario, error) {
	s := New()
	if err := tomlfile.Decode(data, s); err != nil {
		return nil, err
	}
	return s, nil
}

// Validate refuses a missing key, and a key that the action would ignore.
func (f *Fault) Validate() error {
	if !slices.Contains(record.Actions, f.Action) {
		return fmt.Errorf("action is %q, expected one of %v", f.Action, record.Actions)
	}
	var problems []error
	checkKey := func(key string, isSet, isAllowed, isValid bool) {
		if isSet && !isAllowed {
			problems = append(problems, fmt.Errorf("action %s has no key %s", f.Action, key))
		} else if isAllowed && !isValid {
			problems = append(problems, fmt.Errorf("key %s of action %s is missing or out of range", key, f.Action))
		}
	}
	is, showsVotes := f.Action.IsAnyOf, f.Action.ShowsVotes()
	checkKey("target", true, true, len(f.Target) > 0)
	checkKey("for", f.For.Duration != 0, f.Action.IsLasting() || f.Action.StopsNode() || is(record.ActionShowEvidence), f.For.Duration >= 0)
	hasSides := is(record.ActionPartition, record.ActionDegrade)
	checkKey("peers", len(f.Peers) > 0, hasSides || (f.Action.SendsRequests() && !is(record.ActionConfirm)), true)
	checkKey("one_way", f.IsOneWay, hasSides, true)
	checkKey("iops", f.DiskIOPS != 0, is(record.ActionSlowDisk), f.DiskIOPS > 0)
	checkKey("mib_per_second", f.DiskMiBPerSecond != 0, is(record.ActionSlowDisk), f.DiskMiBPerSecond > 0)
	checkKey("mbit_per_second", f.LinkMbitPerSecond != 0, is(record.ActionCapBandwidth), f.LinkMbitPerSecond > 0)
	checkKey("delay", f.Delay.Duration != 0, is(record.ActionDegrade), f.Delay.Duration > 0 || (f.Delay.Duration == 0 && f.LossRatio > 0))
	checkKey("loss", f.LossRatio != 0, is(record.ActionDegrade), f.LossRatio >= 0 && f.LossRatio < 1)
	checkKey("offset", f.ClockOffset.Duration != 0, is(record.ActionOffsetClock), f.ClockOffset.Duration != 0)
	checkKey("behavior", f.Behavior != "", is(record.ActionMisbehave), f.Behavior != "")
	checkKey("amount", f.Amount != "", is(record.ActionDeposit, record.ActionWithdraw), f.Amount != "" || is(record.ActionWithdraw))
	isChain := f.Conflict == ConflictChain && is(record.ActionShowVotes) && f.Half == 0
	checkKey("conflict", f.Conflict != "", showsVotes, f.Conflict == ConflictDouble || f.Conflict == ConflictSurround || isChain)
	checkKey("half", f.Half != 0, is(record.ActionShowVotes), f.Half >= 0 && f.Half <= 2)
	checkKey("blocks_before_payout", f.BlocksBeforePayout != 0, showsVotes, true)
	checkKey("valid_count", f.ValidCount != 0, is(record.ActionShowEvidence), f.ValidCount >= 0 && f.ValidCount <= maxFloodRecords)
	checkKey("invalid_count", f.InvalidCount != 0, is(record.ActionShowEvidence), f.InvalidCount >= 0 && f.InvalidCount <= maxFloodRecords)
	if f.Behavior != "" {
		problems = append(problems, misbehave.Validate(f.Behavior))
	}
	return errors.Join(problems...)
}
