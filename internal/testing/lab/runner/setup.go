package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/agedchain"
	"marlowe.example/marrow/internal/testing/lab/scenario"
	"marlowe.example/marrow/internal/testing/lab/wan"
)

const (
	networkDirectory = "network"
	conditionsFile   = "conditions.json"
	loadProfileFile  = "load.prof"
	marrowPackage    = "marlowe.example/marrow/cmd/marrow"

	earlierTransfersPerBlock       = 8000
	earlierTransfersPerTransaction = 100
)

func (r *runner) createNetwork(ctx context.Context) (err error) {
	spec := r.plan.Spec
	// The proxies' ports follow the nodes' ports, and are as many.
	if spec.BasePort = r.BasePort; r.plan.NeedsRouter() {
		spec.Hosts = make([]string, spec.ValidatorCount+len(spec.Pairs))
		for nodeIndex := range spec.Hosts {
			spec.Hosts[nodeIndex] = wan.GetAddress(nodeIndex).String()
		}
	} else if spec.BasePort == 0 {
		spec.BasePort, err = devnet.FindBasePort(2 * spec.CountPorts())
	} else {
		err = devnet.ProbePorts(spec.BasePort, 2*spec.CountPorts())
	}
	directory, pathErr := filepath.Abs(filepath.Join(r.Directory, networkDirectory))
	if err := errors.Join(err, pathErr); err != nil {
		return err
	}
	if r.network, err = r.createDevnet(ctx, directory, spec); err != nil {
		return err
	}
	if r.MarrowPath == "" {
		if r.MarrowPath, err = r.findMarrow(ctx); err != nil {
			return err
		}
	}
	for nodeIndex := range r.network.Nodes {
		if err := r.addNode(nodeIndex); err != nil {
			return err
		}
	}
	r.clients, err = r.network.NewClients()
	return err
}

func (r *runner) createDevnet(ctx context.Context, directory string, spec devnet.Spec) (*devnet.Network, error) {
	transferCount := r.plan.Network.EarlierTransferCount
	if transferCount == 0 {
		return devnet.Create(directory, spec)
	}
	r.Progress.Printf("building a chain with %d transfers", transferCount)
	return agedchain.Build(ctx, directory, agedchain.Spec{
		Network: spec, TransferCount: transferCount, SyntheticIDCount: r.plan.Network.EarlierIDCount, Participation: 1,
		TransfersPerBlock: earlierTransfersPerBlock, TransfersPerTransaction: earlierTransfersPerTransaction,
	})
}

// findMarrow prefers the executables that are most likely of this version: the
// one beside marrow-lab, then a build of the current checkout, then PATH.
func (r *runner) findMarrow(ctx context.Context) (string, error) {
	if path, err := exec.LookPath(filepath.Join(filepath.Dir(r.LabPath), "marrow")); err == nil {
		return path, nil
	}
	builtPath := r.network.ResolvePath("marrow")
	if exec.CommandContext(ctx, "go", "list", "-find", marrowPackage).Run() == nil {
		r.Progress.Print("building marrow")
		if output, err := exec.CommandContext(ctx, "go", "build", "-o", builtPath, marrowPackage).CombinedOutput(); err != nil {
			return "", fmt.Errorf("build %s: %w\n%s", marrowPackage, err, output)
		}
		return builtPath, nil
	}
	path, err := exec.LookPath("marrow")
	if err != nil {
		return "", fmt.Errorf("marrow is not beside marrow-lab, and the working directory is not in its source tree: pass --marrow: %w", err)
	}
	return path, nil
}

// loadHome avoids home.Load, which would parse the genesis file once per node.
func (r *runner) loadHome(nodeIndex int) (*home.Home, error) {
	h := &home.Home{Directory: r.network.ResolvePath(r.network.Nodes[nodeIndex].Home), Genesis: r.network.Genesis}
	return h, h.LoadConfigAndKeys()
}

// buildNodeCommand selects the lab's node only for what the product's cannot do.
func (r *runner) buildNodeCommand(nodeIndex int) []string {
	network := &r.plan.Network
	hasFault := slices.ContainsFunc(r.plan.Steps, func(step *scenario.Step) bool {
		return step.Action.NeedsLabNode() && slices.Contains(step.TargetNodes, nodeIndex)
	})
	isProfiled := r.ProfilePath != "" && r.ProfileNode == nodeIndex
	if !hasFault && !isProfiled && network.Retention.Duration == 0 && network.GroupBlocks == 0 {
		return []string{r.MarrowPath, "node"}
	}
	return []string{
		r.LabPath, "node", "--conditions", r.network.ResolvePath(conditionsFile), "--index", strconv.Itoa(nodeIndex),
		"--retention", network.Retention.String(), "--group-blocks", strconv.FormatUint(network.GroupBlocks, 10),
	}
}

func (r *runner) addNode(nodeIndex int) error {
	h, err := r.loadHome(nodeIndex)
	if err != nil {
		return err
	}
	h.Config.LogLevel = r.LogLevel
	if err := home.WriteConfig(h.Directory, h.Config); err != nil {
		return err
	}
	command := r.buildNodeCommand(nodeIndex)
	if len(r.NodeCPUs) > 0 {
		// Without GOMAXPROCS, the runtime sizes itself as on a machine with only these CPUs.
		cpuList := formatCPUList(r.NodeCPUs[nodeIndex])
		command = append([]string{"env", "-u", "GOMAXPROCS", "taskset", "--cpu-list", cpuList}, command...)
	}
	r.nodes = append(r.nodes, &managedNode{index: nodeIndex, home: h, startProcess: func() (*process.Process, error) {
		var prefix []string
		if r.namespacePaths != nil {
			prefix = []string{"nsenter", "--net=" + r.namespacePaths[nodeIndex]}
		}
		child, err := r.network.StartNode(nodeIndex, slices.Concat(prefix, command)...)
		// A few proxies carry the traffic of all nodes. At equal priority they
		// starve on a saturated machine, and the nodes' redials keep it saturated.
		if err == nil && len(r.forwarders) > 1 {
			child.LowerPriority()
		}
		return child, err
	}})
	return nil
}

func (r *runner) startProcesses(ctx context.Context) error {
	err := r.writeConditions()
	if r.plan.NeedsRouter() {
		err = errors.Join(err, r.startRouter(ctx))
	} else {
		err = errors.Join(err, r.startProxies())
	}
	if err != nil {
		return err
	}
	for _, node := range r.nodes {
		if err := node.setState(nodeState{isUp: true}); err != nil {
			return err
		}
	}
	return r.waitForMesh(ctx)
}

func (r *runner) stopProcesses() (err error) {
	children := r.forwarders
	for _, node := range r.nodes {
		children = append(children, node.releaseProcess())
	}
	process.StopAll(children)
	for _, node := range r.nodes {
		err = errors.Join(err, node.deleteDigest())
	}
	if r.network != nil {
		err = errors.Join(err, os.RemoveAll(r.network.ResolvePath("marrow")))
	}
	return err
}
