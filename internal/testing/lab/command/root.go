// Package command implements the marrow-lab command.
package command

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/testing/lab/load"
)

const defaultOutputParent = "lab-output"

// NewRootCommand returns the marrow-lab command.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "marrow-lab", Short: "Load, faults and checks for Marrow test networks"}
	root.AddCommand(
		newRunCommand(), newBenchCommand(), newBenchAPICommand(), newLoadCommand(), newCheckCommand(), newSummarizeCommand(),
		newSignVoteCommand(), newShowEvidenceCommand(), newNodeCommand(), newProxyCommand(), newRouterCommand(),
		newBuildChainCommand(), newMeasureHistoryCommand(), newPrintCommand())
	return root
}

func markUsageError(err error) error { return app.WithExitCode(app.ExitUsage, err) }

// outputFlags are the flags of the commands that record a history.
type outputFlags struct {
	directory string
	isJSON    bool
}

func (o *outputFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.directory, "output", "", "new or empty directory for the history and the report (default under "+defaultOutputParent+"/)")
	addJSONFlag(flags, &o.isJSON)
}

func addJSONFlag(flags *pflag.FlagSet, isJSON *bool) {
	flags.BoolVar(isJSON, "json", false, "print JSON")
}

func addTimeFlag(flags *pflag.FlagSet, value *time.Time, name, usage string) {
	flags.Func(name, usage+", in Unix seconds or RFC 3339 (default now)", func(text string) (err error) {
		if seconds, parseErr := strconv.ParseInt(text, 10, 64); parseErr == nil {
			*value = time.Unix(seconds, 0)
		} else {
			*value, err = time.Parse(time.RFC3339, text)
		}
		return err
	})
}

// createDirectory returns an empty output directory for a run called name.
func (o *outputFlags) createDirectory(name string) (string, error) {
	if o.directory == "" {
		if err := os.MkdirAll(defaultOutputParent, 0o755); err != nil {
			return "", err
		}
		return os.MkdirTemp(defaultOutputParent, name+time.Now().Format("-20060102-150405-"))
	}
	if entries, _ := os.ReadDir(o.directory); len(entries) > 0 {
		return "", markUsageError(fmt.Errorf("--output %s is not empty", o.directory))
	}
	return filepath.Clean(o.directory), os.MkdirAll(o.directory, 0o755)
}

// addLoadFlags defines a flag for each key of a scenario's [load] table, and for its duration and seed.
func addLoadFlags(flags *pflag.FlagSet, p *load.Profile, duration *time.Duration, seed *uint64) {
	flags.DurationVar(duration, "duration", 30*time.Second, "how long transfers are scheduled")
	flags.Uint64Var(seed, "seed", 1, "seed of the accounts and amounts")
	flags.Float64Var(&p.Rate, "rate", p.Rate, "transfers per second, over all shards")
	flags.IntVar(&p.TransfersPerTransaction, "transfers-per-transaction", p.TransfersPerTransaction, "transfers under one signature")
	flags.IntVar(&p.TransactionsPerRequest, "transactions-per-request", 0, "request size (default 5 ms of load)")
	flags.Float64Var(&p.Skew, "skew", p.Skew, "Zipf exponent of senders and receivers; 0 is uniform")
	flags.Float64Var(&p.HotRatio, "hot-ratio", p.HotRatio, "additional share of senders and receivers that are the busiest account")
	flags.Float64Var(&p.BurstFactor, "burst-factor", p.BurstFactor, "multiplier of the rate during a burst")
	flags.DurationVar(&p.BurstInterval.Duration, "burst-interval", p.BurstInterval.Duration, "period of the bursts")
	flags.DurationVar(&p.BurstDuration.Duration, "burst-duration", p.BurstDuration.Duration, "length of a burst")
	flags.IntVar(&p.BurstCount, "burst-count", 0, "number of bursts (default unlimited)")
	flags.Float64Var(&p.BatchRatio, "batch-ratio", p.BatchRatio, "share of transactions that are payment batches")
	flags.IntVar(&p.BatchSize, "batch-size", p.BatchSize, "transfers in a payment batch")
	flags.Float64Var(&p.DuplicateRatio, "duplicate-ratio", p.DuplicateRatio, "repeated or conflicting IDs per transaction")
	flags.Float64Var(&p.InvalidRatio, "invalid-ratio", p.InvalidRatio, "invalid transactions per transaction")
	flags.Float64Var(&p.OverdraftRatio, "overdraft-ratio", p.OverdraftRatio, "overdraft races per transaction")
	flags.Float64Var(&p.OldIDRatio, "old-id-ratio", 0, "share of transactions that are signed again after --old-id-age")
	flags.DurationVar(&p.OldIDAge.Duration, "old-id-age", p.OldIDAge.Duration, "age of the IDs that are sent again")
	flags.BoolVar(&p.HasCounterIDs, "counter-ids", false, "use counters as IDs (default random UUIDs)")
	flags.BoolVar(&p.UsesAnyNode, "any-node", false, "send to the nodes in turn (default each member's own node)")
	flags.Float64Var(&p.SecondaryIDRatio, "secondary-id-ratio", 0, "share of transactions with secondary IDs, and with repeats of one")
	flags.Float64Var(&p.DetailsRatio, "details-ratio", 0, "share of transactions with encrypted details")
	flags.Float64Var(&p.HoldRatio, "hold-ratio", 0, "share of transactions that are holds")
	flags.DurationVar(&p.HoldDuration.Duration, "hold-duration", p.HoldDuration.Duration, "time from a hold's send to its deadline")
	flags.DurationVar(&p.PayeeDelay.Duration, "payee-delay", p.PayeeDelay.Duration, "time from a hold's event to its payee's answer")
	flags.IntVar(&p.AnswersPerTransaction, "answers-per-transaction", p.AnswersPerTransaction, "a payee's answers under one signature")
	flags.Float64Var(&p.AllEventsRatio, "all-events-ratio", 0, "share of payees that read all their events, and not only incoming holds")
	flags.Float64Var(&p.RejectRatio, "reject-ratio", 0, "share of holds that are rejected")
	flags.Float64Var(&p.SilenceRatio, "silence-ratio", 0, "share of holds without an answer")
	flags.Float64Var(&p.RaceRatio, "race-ratio", 0, "share of holds and queued payments with competing resolutions")
	flags.Float64Var(&p.QueueRatio, "queue-ratio", 0, "queued payments or cycles per transaction")
	flags.IntVar(&p.QueueAccountCount, "queue-accounts", p.QueueAccountCount, "accounts with queues in each shard")
	flags.DurationVar(&p.QueueDuration.Duration, "queue-duration", p.QueueDuration.Duration, "time from a queued payment's send to its deadline")
	flags.Float64Var(&p.CycleRatio, "cycle-ratio", p.CycleRatio, "share of --queue-ratio that is cycles")
	flags.Float64Var(&p.CancelRatio, "cancel-ratio", p.CancelRatio, "share of queued payments that get a cancel")
	flags.BoolVar(&p.HasProposals, "proposals", false, "create, approve, withdraw and object to proposals")
	flags.Float64Var(&p.PollRate, "poll-rate", p.PollRate, "status lookups per second, over all shards")
	flags.IntVar(&p.SlowReaderCount, "slow-readers", p.SlowReaderCount, "streams that are read at one event per second, over all shards")
	flags.IntVar(&p.MaxAttempts, "max-attempts", p.MaxAttempts, "requests per transaction (default unlimited)")
	flags.BoolVar(&p.ExpectsOverload, "expect-overload", false, "refused and unsent transfers need no receipt")
	flags.DurationVar(&p.RetryInterval.Duration, "retry-interval", 0, "fixed retry delay, without failover")
	flags.DurationVar(&p.DrainTimeout.Duration, "drain-timeout", p.DrainTimeout.Duration, "wait for receipts after the last scheduled send")
}
