package record

import (
	"fmt"
	"path/filepath"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/strictjson"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

// Version is the format version of a history, and covers all its files.
const Version = 2

// The files of a history that are not streams.
const (
	ManifestFile = "run.json"
	GenesisFile  = home.GenesisFile
)

// Time is the recording machine's wall clock in Unix microseconds.
type Time int64

// Now returns the current time.
func Now() Time { return NewTime(time.Now()) }

// NewTime converts instant.
func NewTime(instant time.Time) Time { return Time(instant.UnixMicro()) }

// Sub returns t minus earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Manifest is the content of run.json. It is written last.
type Manifest struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	Seed    uint64 `json:"seed"`
	// Load and faults are scheduled from Start to End. Retries and the
	// observation of nodes continue until Finish.
	Start  Time `json:"start_us"`
	End    Time `json:"end_us"`
	Finish Time `json:"finish_us"`

	Nodes []Node `json:"nodes"`
	Shard Shard  `json:"shard"`
	// MisbehavingValidators sign unprotected votes or run modified software at
	// some time. Failover pairs are not listed: they are Nodes with one validator.
	MisbehavingValidators []types.NodeID `json:"misbehaving_validators"`
	ExpectsFork           bool           `json:"expect_fork"`
	// ExpectsWait lets the faults leave a connected quorum without a possible permit.
	ExpectsWait bool `json:"expect_wait,omitzero"`
	// HasPersistentStores says that a reboot keeps each node's incarnation.
	HasPersistentStores bool `json:"persistent_stores,omitzero"`
	// ExpectsOverload lets refused and unsent transfers end without a receipt.
	ExpectsOverload bool `json:"expect_overload,omitzero"`
	// MaxAttempts, unless 0, bounds the requests per transaction, so a refused one may stay unfinished.
	MaxAttempts int `json:"max_attempts,omitzero"`
	// HasFaultTimeline is true if Faults and ProcessEvents list every fault of the run.
	HasFaultTimeline bool `json:"fault_timeline"`

	// Opening and Closing are the ledger before Start and after Finish. Closing
	// is nil if no node served it, as after a fork. The streams that are read at
	// the end (Blocks, Eras, Entries, ExportedEvidence, ClosingBalances) are then incomplete.
	Opening *LedgerState `json:"opening"`
	Closing *LedgerState `json:"closing"`
	// Problems are the failures that the recorder noticed by itself.
	Problems []string `json:"problems"`
}

// Node is one process, which keeps its index across restarts.
type Node struct {
	Validator types.NodeID `json:"validator"`
	URL       string       `json:"url"`
}

// Shard is the part of a split load that one history covers. Its transfers stay
// within its own accounts, so it can be checked without the other shards.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
	// Nodes are the nodes that this shard observes. LoadNodes, which get its
	// transfers and reads, omit those that a scenario removes from the validator set.
	Nodes     []int `json:"nodes"`
	LoadNodes []int `json:"load_nodes"`
	// FallbackNodes, unless empty, replace the other load nodes as the targets of a failover.
	FallbackNodes []int `json:"fallback_nodes,omitempty"`
	// The shard uses AccountCount account numbers of every member, from
	// FirstAccount on. Account 0, which gets rewards and payouts, is never among them.
	FirstAccount uint32 `json:"first_account"`
	AccountCount uint32 `json:"account_count"`
}

// CoversAccount reports whether the history has the account's balances and
// entries: those of the shard, and every account 0.
func (s *Shard) CoversAccount(account types.Account) bool {
	return account.Number == 0 || s.OwnsAccount(account)
}

// OwnsAccount reports whether the shard's load, and no other client, pays from account.
func (s *Shard) OwnsAccount(account types.Account) bool {
	return account.Number-s.FirstAccount < s.AccountCount
}

// LedgerState is what nodes answered at one end of the run.
type LedgerState struct {
	// Height is that of the balances of the accounts numbered 0.
	Height     uint64                `json:"height"`
	Validators *client.ValidatorList `json:"validators"`
	Penalties  *client.PenaltyList   `json:"penalties"`
	Governance
}

// Governance is the proposals and what they change.
type Governance struct {
	Proposals        []client.Proposal `json:"proposals,omitempty"`
	Parameters       map[string]string `json:"parameters,omitempty"`
	SuspendedMembers []string          `json:"suspended_members,omitempty"`
}

// ReadManifest reads the run.json in directory.
func ReadManifest(directory string) (*Manifest, error) {
	return home.ParseFile(filepath.Join(directory, ManifestFile), func(data []byte) (*Manifest, error) {
		manifest := new(Manifest)
		if err := strictjson.Decode(data, manifest); err != nil {
			return nil, err
		}
		if manifest.Version != Version {
			return nil, fmt.Errorf("history version is %d, expected %d", manifest.Version, Version)
		}
		return manifest, nil
	})
}

// Verdict is the checker's result for one promise, which held if there is no violation.
type Verdict struct {
	// Promise is the promise's number, or 0 for a property that has none.
	Promise    int      `json:"promise"`
	Name       string   `json:"name"`
	Violations []string `json:"violations"`
	// Waits are the gaps in finality that exceed the deadline only because no permit was possible.
	Waits []string `json:"waits,omitempty"`
	// IsExercised is false if the history never tested the promise. Note then says why.
	IsExercised bool   `json:"exercised"`
	Note        string `json:"note,omitzero"`
	// Figures are what the checker measured. Their names end in their units.
	Figures map[string]float64 `json:"figures,omitempty"`
}
