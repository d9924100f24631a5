package command

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/internal/testing/lab/misbehave"
)

type nodeFlags struct {
	directory, conditionsPath string
	nodeIndex                 int
	behaviors                 []string
	start                     time.Time
	duration, period          time.Duration
	profilePath               string
	retention                 time.Duration
	groupBlocks               uint64
}

// newNodeCommand returns the process that replaces "marrow node" for software
// faults, and for faults that cannot be applied from outside without root.
func newNodeCommand() *cobra.Command {
	var f nodeFlags
	command := &cobra.Command{
		Use:   "node --home DIRECTORY --misbehave BEHAVIOR",
		Short: "Run a misbehaving validator; some behaviors cost its deposit",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return f.runNode(command.Context()) },
	}
	flags := command.Flags()
	flags.StringVar(&f.directory, "home", "", "home of the node")
	flags.StringSliceVar(&f.behaviors, "misbehave", nil, "any of "+strings.Join(misbehave.Behaviors, ", "))
	addTimeFlag(flags, &f.start, "start", "`TIME` from which the node misbehaves or is profiled")
	flags.DurationVar(&f.duration, "for", 0, "how long it does so (default until it exits)")
	flags.DurationVar(&f.period, "every", 0, "period at which the misbehavior repeats")
	flags.StringVar(&f.profilePath, "cpu-profile", "", "write a CPU profile to `FILE`, and a heap profile to FILE.heap")
	flags.DurationVar(&f.retention, "retention", 0, "replaces the home's retention, also by one below the minimum")
	flags.Uint64Var(&f.groupBlocks, "group-blocks", 0, "blocks that pruning removes at once; keep it from a home's first start")
	flags.StringVar(&f.conditionsPath, "conditions", "", "file in which run publishes the active faults")
	flags.IntVar(&f.nodeIndex, "index", 0, "index of the node in that file")
	cobra.CheckErr(command.MarkFlagRequired("home"))
	cobra.CheckErr(flags.MarkHidden("conditions"))
	cobra.CheckErr(flags.MarkHidden("index"))
	command.MarkFlagsMutuallyExclusive("misbehave", "conditions")
	return command
}

func (f *nodeFlags) runNode(ctx context.Context) error {
	if err := misbehave.Validate(f.behaviors...); err != nil {
		return markUsageError(err)
	}
	f.start = cmp.Or(f.start, time.Now())
	h, err := home.Load(f.directory)
	if err != nil {
		return err
	}
	if h.ValidatorKey == nil {
		return fmt.Errorf("%s has no %s", f.directory, home.ValidatorKeyFile)
	}
	h.Config.Retention.Duration = cmp.Or(f.retention, h.Config.Retention.Duration)
	options := node.Options{BlockGroupSize: f.groupBlocks}
	if f.conditionsPath != "" {
		return f.runUnderConditions(ctx, h, options)
	}
	group, ctx := errgroup.WithContext(ctx)
	if len(f.behaviors) > 0 {
		misbehave.Configure(ctx, h, &options, func(behavior string) bool { return slices.Contains(f.behaviors, behavior) && f.isInWindow() })
	}
	if f.profilePath != "" {
		group.Go(func() error {
			devnet.SleepFor(ctx, time.Until(f.start))
			return inject.CaptureProfiles(f.profilePath, func() { devnet.SleepFor(ctx, cmp.Or(f.duration, math.MaxInt64)) })
		})
	}
	group.Go(func() error { return node.Run(ctx, h, options) })
	return group.Wait()
}

func (f *nodeFlags) isInWindow() bool {
	elapsed := time.Since(f.start)
	return elapsed >= 0 && (f.duration == 0 || elapsed%cmp.Or(f.period, math.MaxInt64) < f.duration)
}

func (f *nodeFlags) runUnderConditions(ctx context.Context, h *home.Home, options node.Options) error {
	watcher, err := inject.WatchConditions(ctx, f.conditionsPath)
	if err != nil {
		return err
	}
	getCondition := func() inject.NodeCondition { return watcher.GetNodeCondition(f.nodeIndex) }
	slowDisk := inject.NewSlowDisk(vfs.Default, func() inject.Limits { return getCondition().Limits })
	options.Now = func() time.Time { return time.Now().Add(getCondition().ClockOffset) }
	options.FS = inject.NewFillableDisk(slowDisk, func() bool { return getCondition().IsDiskFull })
	options.WrapDigestStore = func(store signer.DigestStore) signer.DigestStore {
		return &inject.FailingStore{DigestStore: store, IsDown: func() bool { return getCondition().IsStoreDown }}
	}
	group, ctx := errgroup.WithContext(ctx)
	misbehave.Configure(ctx, h, &options, func(behavior string) bool { return slices.Contains(getCondition().Behaviors, behavior) })
	group.Go(func() error { return watcher.ProfileNode(ctx, f.nodeIndex) })
	group.Go(func() error { return node.Run(ctx, h, options) })
	return group.Wait()
}
