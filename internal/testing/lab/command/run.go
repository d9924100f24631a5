package command

import (
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/internal/testing/lab/runner"
	"marlowe.example/marrow/internal/testing/lab/scenario"
	"marlowe.example/marrow/internal/testing/lab/wan"
)

// runFlags are the flags that run and bench share.
type runFlags struct {
	outputFlags
	cpuFlags
	config     runner.Config
	keepsHomes bool
}

func (f *runFlags) addFlags(flags *pflag.FlagSet) {
	f.outputFlags.addFlags(flags)
	flags.StringVar(&f.config.MarrowPath, "marrow", "", "marrow executable (default beside marrow-lab, else built from the checkout, else in PATH)")
	flags.IntVar(&f.config.BasePort, "base-port", 0, "first of four ports per node (default any free range)")
	flags.Var(&f.cpus, "cpus", "pins the nodes to these CPUs, in rotation, with taskset")
	flags.IntSliceVar(&f.coreCounts, "cores-per-node", nil,
		"pins each node to `N` CPUs, and the load to the others; in a list such as 4,2, the last number repeats")
	flags.StringVar(&f.config.ProfilePath, "cpu-profile", "", "`FILE` for one validator's CPU profile; its heap profile is FILE"+inject.HeapProfileSuffix)
	flags.IntVar(&f.config.ProfileNode, "profile-node", 0, "index of the profiled validator")
	flags.TextVar(&f.config.LogLevel, "log-level", slog.LevelInfo, "the nodes' log `LEVEL`; debug adds each view, timeout and step of a block")
	flags.BoolVar(&f.keepsHomes, "keep", false, "keep the nodes' keys and data also after a passed run")
}

func newRunCommand() *cobra.Command {
	var flags runFlags
	var seed uint64
	command := &cobra.Command{
		Use:   "run SCENARIO.toml",
		Short: "Start real processes, apply a scenario's load and faults, and check the promises",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			s, err := home.ParseFile(arguments[0], scenario.Parse)
			if err != nil {
				return markUsageError(err)
			}
			if command.Flag("seed").Changed {
				s.Seed = seed
			}
			return flags.runScenario(command, strings.TrimSuffix(filepath.Base(arguments[0]), ".toml"), s)
		},
	}
	flags.addFlags(command.Flags())
	command.Flags().Uint64Var(&seed, "seed", 0, "replaces the scenario's seed")
	return command
}

func newBenchCommand() *cobra.Command {
	var flags runFlags
	var loadNodes indexList
	var stakes []uint
	s := scenario.New()
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure throughput, latency, CPU and memory without faults",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if s.Network.ValidatorCount < 1 || s.Load.Rate == 0 {
				return markUsageError(errors.New("--validators and --rate must be positive"))
			}
			if len(loadNodes) > 0 {
				s.Groups = map[string]scenario.Group{"load-nodes": {Selector: scenario.Selector{Indexes: loadNodes}}}
				s.Network.Clients = []string{"load-nodes"}
			}
			for _, stake := range stakes {
				s.Network.Stakes = append(s.Network.Stakes, uint64(stake))
			}
			return flags.runScenario(command, "bench", s)
		},
	}
	set := command.Flags()
	flags.addFlags(set)
	addLoadFlags(set, &s.Load, &s.Duration.Duration, &s.Seed)
	set.IntVar(&s.Network.ValidatorCount, "validators", 4, "number of validators, with stakes that span 100x")
	set.IntVar(&s.Network.MemberCount, "members", 0, "number of signing members (default 640, or one per validator)")
	set.IntVar(&s.Network.AccountCount, "accounts", 0, "total number of accounts (default 100 per member)")
	set.DurationVar(&s.Network.Slot.Duration, "slot", 0, "slot duration (default 2s)")
	set.UintSliceVar(&stakes, "stakes", nil, "each validator's stake (default a range of 100x)")
	set.Var((*indexList)(&s.Network.ArchiveNodeIndexes), "archive-nodes", "three or more (default the five largest)")
	set.Var(&loadNodes, "load-nodes", "the nodes that get the load (default all)")
	set.DurationVar(&s.Network.Retention.Duration, "retention", 0, "replaces the nodes' retention")
	set.Uint64Var(&s.Network.GroupBlocks, "group-blocks", 0, "blocks that pruning removes at once (default 1024)")
	return command
}

func (f *runFlags) runScenario(command *cobra.Command, name string, s *scenario.Scenario) error {
	plan, err := s.BuildPlan()
	if err != nil {
		return markUsageError(fmt.Errorf("%s: %w", name, err))
	}
	config := f.config
	if count, index := plan.Spec.ValidatorCount, config.ProfileNode; index < 0 || index >= count {
		return markUsageError(fmt.Errorf("--profile-node is %d, expected 0 to %d", index, count-1))
	}
	if len(f.coreCounts) > 0 {
		if config.AllowedCPUs, err = readAllowedCPUs(); err != nil {
			return err
		}
	}
	nodeCount := plan.Spec.ValidatorCount + len(plan.Spec.Pairs)
	if config.NodeCPUs, config.LoadCPUs, err = f.assignCPUs(nodeCount, config.AllowedCPUs); err != nil {
		return markUsageError(err)
	}
	if plan.NeedsRouter() {
		if err := wan.IsolateProcess(); err != nil {
			return fmt.Errorf("%s emulates links: %w", name, err)
		}
	}
	config.Name, config.Progress = name, log.New(command.ErrOrStderr(), "", log.Ltime)
	if config.LabPath, err = os.Executable(); err != nil {
		return err
	}
	if config.Directory, err = f.createDirectory(name); err != nil {
		return err
	}
	history, err := runner.Run(command.Context(), plan, config)
	if err != nil {
		return err
	}
	if err := errors.Join(history.WriteFiles(), history.Print(command.OutOrStdout(), f.isJSON)); err != nil || f.keepsHomes {
		return err
	}
	return runner.DeleteHomes(config.Directory)
}
