package command

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/load"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/lab/report"
	"marlowe.example/marrow/internal/testing/lab/session"
)

type loadFlags struct {
	outputFlags
	profile                load.Profile
	duration               time.Duration
	seed                   uint64
	networkDirectory       string
	urls                   []string
	nodes, fallbackNodes   indexList
	shardIndex, shardCount int
	start                  time.Time
	expectsFork            bool
}

func newLoadCommand() *cobra.Command {
	f := loadFlags{profile: load.NewProfile()}
	command := &cobra.Command{
		Use:   "load",
		Short: "Send open-loop load to a running devnet, and record every request and answer",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := f.recordHistory(command.Context())
			if err != nil {
				return err
			}
			history, err := report.ReadHistory(directory)
			if err != nil {
				return err
			}
			return errors.Join(history.WriteFiles(), history.Print(command.OutOrStdout(), f.isJSON))
		},
	}
	flags := command.Flags()
	f.addFlags(flags)
	addLoadFlags(flags, &f.profile, &f.duration, &f.seed)
	flags.StringVar(&f.networkDirectory, "dir", devnet.DefaultDirectory, "devnet directory with the genesis, member keys, token and CA")
	flags.StringSliceVar(&f.urls, "node", nil, "`URL`s that replace the nodes of devnet.json")
	flags.Var(&f.nodes, "nodes", "indexes of the nodes to use, such as 0-9,20 (default all)")
	flags.Var(&f.fallbackNodes, "fallback-nodes", "each client lists its own node and one of these (default its shard's other nodes)")
	flags.IntVar(&f.shardIndex, "shard-index", 0, "index of this process among the shards")
	flags.IntVar(&f.shardCount, "shard-count", 1, "number of processes that share the rate, the accounts and the nodes")
	flags.BoolVar(&f.expectsFork, "expect-fork", false, "the network will fork and halt, so read no final ledger")
	addTimeFlag(flags, &f.start, "start", "common start `TIME` of the shards")
	return command
}

func (f *loadFlags) validate() error {
	if f.duration <= 0 {
		return fmt.Errorf("--duration is %v, expected a positive value", f.duration)
	}
	if f.shardCount > 1 && f.start.IsZero() {
		return errors.New("--shard-count needs --start, so that all shards run at the same time")
	}
	return errors.Join(f.profile.Validate(), f.checkStart())
}

func (f *loadFlags) checkStart() error {
	if delay := time.Since(f.start); !f.start.IsZero() && delay > 0 {
		return fmt.Errorf("--start was %v ago: choose a time that allows for reading the opening balances", delay.Round(time.Millisecond))
	}
	return nil
}

func (f *loadFlags) recordHistory(ctx context.Context) (directory string, err error) {
	if err := f.validate(); err != nil {
		return "", markUsageError(err)
	}
	network, clients, err := f.connectNetwork(ctx)
	if err != nil {
		return "", err
	}
	shard, err := f.buildShard(network)
	if err != nil {
		return "", markUsageError(err)
	}
	if directory, err = f.createDirectory("load"); err != nil {
		return "", err
	}
	manifest := record.Manifest{Name: "load", Seed: f.seed, Shard: shard, ExpectsFork: f.expectsFork}
	s, err := session.Open(ctx, directory, network, clients, f.profile, manifest)
	if err != nil {
		return "", err
	}
	s.ReportProblem(f.checkStart())
	if f.start.IsZero() {
		f.start = time.Now()
	}
	s.SendLoad(ctx, f.start, f.duration)
	return directory, errors.Join(s.Close(ctx), context.Cause(ctx))
}

func (f *loadFlags) buildShard(network *devnet.Network) (record.Shard, error) {
	if len(f.nodes) == 0 {
		f.nodes.addRange(0, len(network.Nodes)-1)
	}
	if highest := slices.Max(slices.Concat(f.nodes, f.fallbackNodes)); highest >= len(network.Nodes) {
		return record.Shard{}, fmt.Errorf("--nodes or --fallback-nodes has index %d, but the network has %d nodes", highest, len(network.Nodes))
	}
	shard, err := load.NewShard(network.Genesis, f.nodes, f.shardIndex, f.shardCount)
	shard.FallbackNodes = f.fallbackNodes
	return shard, err
}

func (f *loadFlags) connectNetwork(ctx context.Context) (*devnet.Network, []*client.Client, error) {
	network, err := devnet.Open(f.networkDirectory)
	if err != nil {
		return nil, nil, fmt.Errorf("--dir must name a devnet directory: %w", err)
	}
	if len(f.urls) > 0 {
		network.Nodes = nil
	}
	for _, url := range f.urls {
		network.Nodes = append(network.Nodes, devnet.Node{API: url})
	}
	clients, err := network.NewClients()
	if err != nil {
		return nil, nil, err
	}
	for nodeIndex, url := range f.urls {
		status, err := clients[nodeIndex].GetStatus(ctx)
		if err != nil {
			return nil, nil, err
		}
		if status.NodeID == nil || status.GenesisHash != network.Genesis.Hash() {
			return nil, nil, fmt.Errorf("%s is not a node of the network in %s", url, f.networkDirectory)
		}
		network.Nodes[nodeIndex].Index = *status.NodeID
	}
	return network, clients, nil
}
