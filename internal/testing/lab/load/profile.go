package load

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/base/tomlfile"
	"marlowe.example/marrow/types"
)

const (
	maxRate        = 10_000_000
	maxPollRate    = 100_000
	maxBurstFactor = 100
	maxSlowReaders = 100_000
	// maxQueueAccounts bounds the permutation from which each queued payment's accounts are drawn.
	maxQueueAccounts = 1024
	// defaultOldIDAge exceeds Rules.IDRetention, so execution has forgotten the ID.
	defaultOldIDAge = 6 * time.Minute
)

// Profile describes the traffic. Ratios are probabilities per payment transaction.
type Profile struct {
	// Rate is in transfers per second, outside bursts and over all shards.
	Rate                    float64 `toml:"rate"`
	TransfersPerTransaction int     `toml:"transfers_per_transaction"`
	// TransactionsPerRequest, unless 0, splits the payments of one tick into several requests.
	TransactionsPerRequest int `toml:"transactions_per_request"`
	// Skew is the exponent of the Zipf distribution of senders and receivers, or 0 for a uniform one.
	Skew float64 `toml:"skew"`
	// HotRatio is the additional share of senders and receivers that are the busiest account.
	HotRatio float64 `toml:"hot_ratio"`

	// HasCounterIDs replaces the random UUIDs by counters, which compress better.
	HasCounterIDs bool `toml:"counter_ids"`
	// UsesAnyNode sends each tick's payments to the next node in turn, and not to their members' own nodes.
	UsesAnyNode bool `toml:"any_node"`

	// The rate is BurstFactor times as high in the last BurstDuration of each BurstInterval.
	BurstFactor   float64           `toml:"burst_factor"`
	BurstInterval tomlfile.Duration `toml:"burst_interval"`
	BurstDuration tomlfile.Duration `toml:"burst_duration"`
	// BurstCount, unless 0, ends the bursts after that many.
	BurstCount int `toml:"burst_count"`

	// BatchRatio of the payments have BatchSize transfers. Half of these are atomic.
	BatchRatio     float64 `toml:"batch_ratio"`
	BatchSize      int     `toml:"batch_size"`
	DuplicateRatio float64 `toml:"duplicate_ratio"`
	InvalidRatio   float64 `toml:"invalid_ratio"`
	OverdraftRatio float64 `toml:"overdraft_ratio"`
	// OldIDRatio of the payments are signed and sent again after OldIDAge.
	OldIDRatio float64           `toml:"old_id_ratio"`
	OldIDAge   tomlfile.Duration `toml:"old_id_age"`
	// DetailsRatio of the payments have encrypted details on their first transfer.
	DetailsRatio float64 `toml:"details_ratio"`
	// SecondaryIDRatio of the payments have two secondary IDs on their first transfer. Each also adds two
	// transfers with one secondary ID, and a third after OldIDAge.
	SecondaryIDRatio float64 `toml:"secondary_id_ratio"`

	// HoldRatio of the payments that are not atomic are holds, with a deadline HoldDuration after their scheduled send.
	HoldRatio    float64           `toml:"hold_ratio"`
	HoldDuration tomlfile.Duration `toml:"hold_duration"`
	// A payee answers PayeeDelay after its event stream has delivered a hold, with up to AnswersPerTransaction under one signature.
	PayeeDelay            tomlfile.Duration `toml:"payee_delay"`
	AnswersPerTransaction int               `toml:"answers_per_transaction"`
	// AllEventsRatio of the members read all their events, and the others only their incoming holds.
	AllEventsRatio float64 `toml:"all_events_ratio"`
	// RejectRatio of the holds are rejected, and SilenceRatio get no answer.
	RejectRatio  float64 `toml:"reject_ratio"`
	SilenceRatio float64 `toml:"silence_ratio"`
	// RaceRatio of the holds get competing or late answers, and as many queued payments get funds and a cancel at once.
	RaceRatio float64 `toml:"race_ratio"`
	// QueueRatio of the payments add a large payment between two of each shard's QueueAccountCount accounts. It waits for QueueDuration.
	QueueRatio        float64           `toml:"queue_ratio"`
	QueueAccountCount int               `toml:"queue_accounts"`
	QueueDuration     tomlfile.Duration `toml:"queue_duration"`
	// CycleRatio of those are cycles instead, and CancelRatio of the others get a cancel.
	CycleRatio  float64 `toml:"cycle_ratio"`
	CancelRatio float64 `toml:"cancel_ratio"`

	// HasProposals makes shard 0 submit proposals and votes.
	HasProposals bool `toml:"proposals"`
	// PollRate is in status lookups per second, over all shards.
	PollRate float64 `toml:"poll_rate"`
	// SlowReaderCount streams, over all shards, are read at one event per second.
	SlowReaderCount int `toml:"slow_readers"`

	// MaxAttempts bounds the nodes that one transaction is sent to. With 0, only DrainTimeout does.
	MaxAttempts int `toml:"max_attempts"`
	// ExpectsOverload lets refused and unsent transfers end without a receipt.
	ExpectsOverload bool `toml:"expect_overload"`
	// RetryInterval, unless 0, replaces the client's retry policy: a failed request is sent
	// to the same node again after this time, whatever the node has advised.
	RetryInterval tomlfile.Duration `toml:"retry_interval"`
	// DrainTimeout is how long after the last scheduled send a transfer counts as unfinished.
	DrainTimeout tomlfile.Duration `toml:"drain_timeout"`
}

// NewProfile returns the default: skewed, individually signed, valid transfers.
func NewProfile() Profile {
	p := Profile{Rate: 500, TransfersPerTransaction: 1, Skew: 1.01, BurstFactor: 1, BatchSize: 100}
	p.BurstInterval.Duration, p.BurstDuration.Duration, p.DrainTimeout.Duration = 10*time.Second, time.Second, 30*time.Second
	p.OldIDAge.Duration = defaultOldIDAge
	p.HoldDuration.Duration, p.PayeeDelay.Duration, p.AnswersPerTransaction = 7*time.Second, time.Second, 1
	p.QueueDuration.Duration, p.QueueAccountCount, p.CycleRatio, p.CancelRatio = 10*time.Second, 32, 0.1, 0.2
	return p
}

// Validate reports every value that is out of range.
func (p *Profile) Validate() error {
	return errors.Join(
		checkRange("rate", p.Rate, 0, maxRate),
		checkRange("transfers_per_transaction", p.TransfersPerTransaction, 1, types.MaxTransfersPerTransaction),
		checkRange("transactions_per_request", p.TransactionsPerRequest, 0, 1_000_000),
		checkRange("skew", cmp.Or(p.Skew, 10), 1.001, 10),
		checkRange("hot_ratio", p.HotRatio, 0, 1),
		checkRange("burst_factor", p.BurstFactor, 1, maxBurstFactor),
		checkRange("burst_interval", p.BurstInterval.Duration, tickInterval, 24*time.Hour),
		checkRange("burst_duration", p.BurstDuration.Duration, 0, p.BurstInterval.Duration),
		checkRange("burst_count", p.BurstCount, 0, 1_000_000),
		checkRange("batch_ratio", p.BatchRatio, 0, 1),
		checkRange("batch_size", p.BatchSize, 1, types.MaxTransfersPerTransaction),
		checkRange("duplicate_ratio", p.DuplicateRatio, 0, 1),
		checkRange("invalid_ratio", p.InvalidRatio, 0, 1),
		checkRange("overdraft_ratio", p.OverdraftRatio, 0, 1),
		checkRange("old_id_ratio", p.OldIDRatio, 0, 1),
		checkRange("old_id_age", p.OldIDAge.Duration, tickInterval, 24*time.Hour),
		checkRange("details_ratio", p.DetailsRatio, 0, 1),
		checkRange("secondary_id_ratio", p.SecondaryIDRatio, 0, 1),
		p.validateOpenPayments(),
		checkRange("poll_rate", p.PollRate, 0, maxPollRate),
		checkRange("slow_readers", p.SlowReaderCount, 0, maxSlowReaders),
		checkRange("max_attempts", p.MaxAttempts, 0, 1_000_000),
		checkRange("retry_interval", p.RetryInterval.Duration, 0, time.Hour),
		checkRange("drain_timeout", p.DrainTimeout.Duration, 0, 24*time.Hour))
}

func (p *Profile) validateOpenPayments() error {
	checkDuration := func(key string, duration time.Duration, ratio float64) error {
		if ratio > 0 && duration >= p.DrainTimeout.Duration {
			return fmt.Errorf("%s is %v, expected less than drain_timeout, which is %v", key, duration, p.DrainTimeout.Duration)
		}
		return checkRange(key, duration, 0, types.MaxOpenDuration)
	}
	return errors.Join(
		checkRange("hold_ratio", p.HoldRatio, 0, 1),
		checkDuration("hold_duration", p.HoldDuration.Duration, p.HoldRatio),
		checkDuration("payee_delay", p.PayeeDelay.Duration, p.HoldRatio),
		checkRange("answers_per_transaction", p.AnswersPerTransaction, 1, types.MaxTransfersPerTransaction),
		checkRange("all_events_ratio", p.AllEventsRatio, 0, 1),
		checkRange("reject_ratio", p.RejectRatio, 0, 1),
		checkRange("silence_ratio", p.SilenceRatio, 0, 1),
		checkRange("race_ratio", p.RaceRatio, 0, 1),
		checkRange("the sum of reject_ratio, silence_ratio and race_ratio", p.RejectRatio+p.SilenceRatio+p.RaceRatio, 0, 1),
		checkRange("queue_ratio", p.QueueRatio, 0, 1),
		checkRange("queue_accounts", p.QueueAccountCount, 2, maxQueueAccounts),
		checkDuration("queue_duration", p.QueueDuration.Duration, p.QueueRatio),
		checkRange("cycle_ratio", p.CycleRatio, 0, 1),
		checkRange("cancel_ratio", p.CancelRatio, 0, 1))
}

func checkRange[T int | float64 | time.Duration](key string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum { // False for NaN.
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", key, value, minimum, maximum)
}

func (p *Profile) getRateAt(elapsed time.Duration) float64 {
	hasEnded := p.BurstCount > 0 && int(elapsed/p.BurstInterval.Duration) >= p.BurstCount
	if !hasEnded && elapsed%p.BurstInterval.Duration >= p.BurstInterval.Duration-p.BurstDuration.Duration {
		return p.Rate * p.BurstFactor
	}
	return p.Rate
}
