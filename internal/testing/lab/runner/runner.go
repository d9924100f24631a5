// Package runner executes a scenario's plan on real processes and records its history.
package runner

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/check"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/internal/testing/lab/load"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/lab/report"
	"marlowe.example/marrow/internal/testing/lab/scenario"
	"marlowe.example/marrow/internal/testing/lab/session"
	"marlowe.example/marrow/types"
)

// Config is what a run needs besides its plan.
type Config struct {
	// LogLevel is that of all nodes.
	LogLevel slog.Level
	Name     string
	// Directory gets the history, and the network in a subdirectory.
	Directory string
	// MarrowPath, if empty, is found or built. LabPath is the marrow-lab executable.
	MarrowPath, LabPath string
	// BasePort, if 0, is the start of any free range.
	BasePort int
	// NodeCPUs, unless empty, has the CPUs of each node.
	NodeCPUs [][]int
	// LoadCPUs, unless empty, are this process's CPUs while it sends the load, and AllowedCPUs afterwards.
	LoadCPUs, AllowedCPUs []int
	// ProfilePath, unless empty, gets a CPU profile of the node at ProfileNode.
	ProfilePath string
	ProfileNode int
	Progress    *log.Logger
}

type runner struct {
	Config
	plan    *scenario.Plan
	network *devnet.Network
	clients []*client.Client
	nodes   []*managedNode
	session *session.Session
	// forwarders are the proxies, or the router. Only the router has namespacePaths, one per node.
	forwarders     []*process.Process
	namespacePaths []string
	// honestNodes neither misbehave nor withdraw.
	honestNodes []int
	// activeFaults belongs to the goroutine that applies the plan.
	activeFaults map[*scenario.Step]record.Time
}

// Run executes plan. Its error means that the run could not be completed; the
// failures of a completed run are in the report.
func Run(ctx context.Context, plan *scenario.Plan, config Config) (*report.History, error) {
	r := &runner{Config: config, plan: plan, activeFaults: map[*scenario.Step]record.Time{}}
	usage, err := r.recordHistory(ctx)
	if err = errors.Join(err, r.stopProcesses()); err != nil {
		return nil, err
	}
	history, err := report.ReadHistory(config.Directory)
	if err != nil {
		return nil, err
	}
	if usage != nil {
		history.Resources = usage.summarize(history.SettledCount, len(r.LoadCPUs) > 0)
	}
	history.Verdicts, err = check.Run(config.Directory)
	return history, errors.Join(err, r.checkLimits(history))
}

// DeleteHomes deletes the keys and data of the run in directory, and keeps its logs.
func DeleteHomes(directory string) error {
	network, err := devnet.Open(filepath.Join(directory, networkDirectory))
	if err != nil {
		return err
	}
	for _, path := range []string{network.Nodes[0].Home, network.Members[0].Key} {
		err = errors.Join(err, os.RemoveAll(filepath.Dir(network.ResolvePath(path))))
	}
	return err
}

func (r *runner) recordHistory(ctx context.Context) (*usageMeter, error) {
	if err := r.createNetwork(ctx); err != nil {
		return nil, err
	}
	manifest, err := r.buildManifest()
	if err != nil {
		return nil, err
	}
	submissions, err := r.prepareSubmissions()
	if err != nil {
		return nil, err
	}
	r.Progress.Printf("starting %d nodes in %s", len(r.nodes), r.network.Directory)
	if err := r.startProcesses(ctx); err != nil {
		return nil, err
	}
	if r.session, err = session.Open(ctx, r.Directory, r.network, r.clients, r.plan.Load, manifest); err != nil {
		return nil, err
	}
	for _, node := range r.nodes {
		node.attachSession(r.session)
	}

	r.Progress.Printf("sending %v transfers/s for %v", r.plan.Load.Rate, r.plan.Duration)
	r.session.ReportProblem(r.writeConditions())
	r.session.ReportProblem(pinProcess(ctx, r.LoadCPUs))
	usage := r.startUsageMeter()
	start := time.Now()
	var faults sync.WaitGroup
	faults.Go(func() { r.applyPlan(ctx, start, submissions) })
	if r.plan.ExpectsFork {
		confirmationCtx, cancel := context.WithTimeout(ctx, r.plan.Duration.Duration)
		defer cancel()
		faults.Go(func() { r.confirmPairedDisks(confirmationCtx) })
	}
	faults.Go(func() { r.sampleResources(ctx, start, r.honestNodes) })
	r.sendLoad(ctx, start)
	usage = usage.stop()
	faults.Wait()
	r.session.ReportProblem(pinProcess(ctx, r.AllowedCPUs))
	r.ProfilePath = ""
	r.session.ReportProblem(r.writeConditions())

	r.Progress.Print("waiting for the nodes, and reading the ledger")
	r.session.ReportProblem(r.waitForFinalState(ctx, r.honestNodes))
	for _, node := range r.nodes {
		node.attachSession(nil)
	}
	return usage, errors.Join(r.session.Close(ctx), context.Cause(ctx))
}

func (r *runner) sendLoad(ctx context.Context, start time.Time) {
	send := func() { r.session.SendLoad(ctx, start, r.plan.Duration.Duration) }
	if r.ProfilePath == "" {
		send()
	} else {
		r.session.ReportProblem(inject.CaptureProfiles(filepath.Join(r.Directory, loadProfileFile), send))
	}
}

func (r *runner) buildManifest() (record.Manifest, error) {
	var misbehaving, leaving types.Bitmap
	for _, step := range r.plan.Steps {
		if validators := r.findValidators(step.TargetNodes); step.Action.ShowsVotes() || step.Action == record.ActionMisbehave {
			misbehaving = misbehaving.Union(validators)
		} else if step.Action == record.ActionWithdraw {
			leaving = leaving.Union(validators)
		}
	}
	var allNodes []int
	for nodeIndex, node := range r.network.Nodes {
		allNodes = append(allNodes, nodeIndex)
		if !misbehaving.Has(node.Index) && !leaving.Has(node.Index) {
			r.honestNodes = append(r.honestNodes, nodeIndex)
		}
	}
	loadNodes := slices.DeleteFunc(slices.Clone(r.honestNodes), func(nodeIndex int) bool {
		return !slices.Contains(r.plan.ClientNodes, nodeIndex)
	})
	shard, err := load.NewShard(r.network.Genesis, allNodes, 0, 1)
	shard.FallbackNodes = r.plan.FallbackNodes
	if shard.LoadNodes = loadNodes; len(loadNodes) == 0 {
		err = fmt.Errorf("all %d nodes that clients use misbehave or withdraw", len(r.plan.ClientNodes))
	}
	return record.Manifest{
		Name: r.Name, Seed: r.plan.Seed, Shard: shard, ExpectsFork: r.plan.ExpectsFork, MisbehavingValidators: slices.Collect(misbehaving.All()),
		HasFaultTimeline: true, ExpectsWait: r.plan.ExpectsWait,
		HasPersistentStores: r.plan.HasPersistentStores(),
	}, err
}

func (r *runner) findValidators(nodeIndexes []int) (validators types.Bitmap) {
	for _, nodeIndex := range nodeIndexes {
		validators.Add(r.network.Nodes[nodeIndex].Index)
	}
	return validators
}
