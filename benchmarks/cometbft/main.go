// Command cometbft measures the throughput and latency of a CometBFT network on one Linux machine, for a comparison with `marrow-lab bench`.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const startTimeout = 90 * time.Second

type options struct {
	validatorCount, basePort, leafThreadCount, nodeIndex   int
	rate                                                   float64
	isSigned                                               bool
	cpus, directory                                        string
	duration, drainTimeout                                 time.Duration
	commitTimeout, reapInterval, gossipSleep, flushTimeout time.Duration
}

// report has the names of marrow-lab's figures. A percentile that falls on an unfinished transfer is null.
type report struct {
	SettledCount    int     `json:"settled_count"`
	UnfinishedCount int     `json:"unfinished_count"`
	P50Milliseconds *int64  `json:"p50_ms"`
	P99Milliseconds *int64  `json:"p99_ms"`
	CPUMicroseconds float64 `json:"cpu_us_per_transfer"`
}

func main() {
	var o options
	flag.IntVar(&o.validatorCount, "validators", 16, "number of validators, with equal voting power")
	flag.Float64Var(&o.rate, "rate", 1000, "transfers per second")
	flag.DurationVar(&o.duration, "duration", 20*time.Second, "how long transfers are scheduled")
	flag.DurationVar(&o.drainTimeout, "drain-timeout", 10*time.Second, "wait for replies after the last scheduled send")
	flag.BoolVar(&o.isSigned, "signed", false, "verify each transfer's signature, and store blocks and state on disk")
	flag.StringVar(&o.cpus, "cpus", "0-3", "CPUs that the validators share")
	flag.IntVar(&o.basePort, "base-port", 22000, "first of one port per validator")
	flag.IntVar(&o.leafThreadCount, "leaf-threads", 2, "GOMAXPROCS of each validator but the star's center")
	flag.DurationVar(&o.commitTimeout, "commit-timeout", 0, "CometBFT's timeout_commit")
	flag.DurationVar(&o.reapInterval, "reap-interval", 250*time.Millisecond, "CometBFT's reap_interval")
	flag.DurationVar(&o.gossipSleep, "gossip-sleep", 25*time.Millisecond, "CometBFT's peer_gossip_sleep_duration")
	flag.DurationVar(&o.flushTimeout, "flush-timeout", 10*time.Millisecond, "CometBFT's flush_throttle_timeout")
	flag.IntVar(&o.nodeIndex, "node", -1, "internal: run only the validator with this index")
	flag.StringVar(&o.directory, "directory", "", "internal: directory of the validators' homes")
	flag.Parse()

	run := runBenchmark
	if o.nodeIndex >= 0 {
		run = runNode
	}
	if err := run(o); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func startNode(o options, index int) (*exec.Cmd, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.Command("taskset", slices.Concat([]string{"-c", o.cpus, executable}, os.Args[1:], []string{"-directory", o.directory, "-node", fmt.Sprint(index)})...)
	command.Env = append(os.Environ(), "GOGC=400")
	if index > 0 {
		command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", o.leafThreadCount))
	}
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command, command.Start()
}

func dialUntilTimeout(network, address string) (net.Conn, error) {
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		connection, err := net.Dial(network, address)
		if err == nil {
			return connection, nil
		}
		if time.Since(start) > startTimeout {
			return nil, fmt.Errorf("no validator listens on %s after %v: %w", address, startTimeout, err)
		}
	}
}

func sumCPUSeconds(nodes []*exec.Cmd) (float64, error) {
	var seconds float64
	for _, command := range nodes {
		process, err := procfs.NewProc(command.Process.Pid)
		if err != nil {
			return 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		seconds += stat.CPUTime()
	}
	return seconds, nil
}

func runBenchmark(o options) (err error) {
	if o.validatorCount < 1 || o.rate*o.duration.Seconds() < 1 {
		return fmt.Errorf("-validators is %d, -rate %v and -duration %v, expected at least one validator and one transfer", o.validatorCount, o.rate, o.duration)
	}
	if o.directory, err = os.MkdirTemp("", "cometbft"); err != nil {
		return err
	}
	var nodes []*exec.Cmd
	defer func() {
		for _, command := range nodes {
			_ = command.Process.Kill()
		}
		for _, command := range nodes {
			_ = command.Wait()
		}
		err = errors.Join(err, os.RemoveAll(o.directory))
	}()
	for index := range o.validatorCount {
		command, err := startNode(o, index)
		if err != nil {
			return err
		}
		nodes = append(nodes, command)
		if index == 0 {
			// A failed first dial of the center delays a validator by 5 s.
			connection, err := dialUntilTimeout("tcp", fmt.Sprint("127.0.0.1:", o.basePort))
			if err != nil {
				return err
			}
			_ = connection.Close()
		}
	}
	connections := make([]net.Conn, o.validatorCount)
	for index := range connections {
		if connections[index], err = dialUntilTimeout("unix", getSocketPath(o.directory, index)); err != nil {
			return err
		}
		// A node exits when its connection closes, so each must stay open until all replies have arrived.
		defer connections[index].Close()
	}
	secondsBefore, err := sumCPUSeconds(nodes)
	if err != nil {
		return err
	}
	latencies, scheduledCount, err := applyLoad(o, connections)
	if err != nil {
		return err
	}
	secondsAfter, err := sumCPUSeconds(nodes)
	if err != nil {
		return err
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) *int64 {
		if index := scheduledCount * percent / 100; index < len(latencies) {
			return new(latencies[index].Milliseconds())
		}
		return nil
	}
	return json.NewEncoder(os.Stdout).Encode(report{
		SettledCount: len(latencies), UnfinishedCount: scheduledCount - len(latencies),
		P50Milliseconds: getPercentile(50), P99Milliseconds: getPercentile(99),
		CPUMicroseconds: (secondsAfter - secondsBefore) * 1e6 / float64(o.validatorCount*max(1, len(latencies))),
	})
}
