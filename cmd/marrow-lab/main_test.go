package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/cli"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// nodeProgramVariable selects marrow for the "node" command. A devnet starts its
// nodes by the executable's real path, which does not show the link's name.
const nodeProgramVariable = "TEST_NODE_PROGRAM"

// TestMain lets the test binary act as either program, through a link with its name.
func TestMain(m *testing.M) {
	switch {
	case filepath.Base(os.Args[0]) == "marrow" || (os.Getenv(nodeProgramVariable) == "marrow" && os.Args[1] == "node"):
		os.Exit(app.Execute(cli.NewRootCommand()))
	case len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-"):
		main()
	default:
		m.Run()
	}
}

func requireSuccess(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// enterWorkspace changes to a new directory with the links ./marrow and ./marrow-lab.
func enterWorkspace(t *testing.T) {
	executable, err := os.Executable()
	t.Chdir(t.TempDir())
	requireSuccess(t, err, os.Symlink(executable, "marrow"), os.Symlink(executable, "marrow-lab"))
}

// runProgram runs commandLine, split at spaces, and returns its standard output.
func runProgram(t *testing.T, expectedExitCode int, commandLine string) []byte {
	t.Helper()
	words := strings.Fields(commandLine)
	command := exec.CommandContext(t.Context(), "./"+words[0], words[1:]...)
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.Output()
	if command.ProcessState.ExitCode() != expectedExitCode {
		t.Errorf("%s: %v, expected exit code %d\n%s%s", commandLine, err, expectedExitCode, output, &diagnostics)
	}
	return output
}

func decodeFields(t *testing.T, data []byte) (fields map[string]any) {
	t.Helper()
	requireSuccess(t, json.Unmarshal(data, &fields))
	return fields
}

// startDevnet returns once the devnet has verified its sample receipt, with its output until then.
func startDevnet(t *testing.T, flags string) (child *process.Process, output []byte) {
	logPath := filepath.Join(t.TempDir(), "log")
	child, err := process.Start(logPath, nil, strings.Fields("./marrow devnet "+flags)...)
	requireSuccess(t, err)
	t.Cleanup(child.Stop)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireSuccess(t, devnet.WaitUntil(ctx, func() error {
		if output, _ = os.ReadFile(logPath); !bytes.Contains(output, []byte("Receipt verified")) {
			return fmt.Errorf("output is %s", output)
		}
		return nil
	}))
	return child, output
}

func TestDevnetServesShardedLoadWithoutOneNodeAndReopens(t *testing.T) {
	enterWorkspace(t)
	t.Setenv(nodeProgramVariable, "marrow")
	basePort, err := devnet.FindBasePort(8)
	requireSuccess(t, err)
	child, output := startDevnet(t, fmt.Sprint("--slot 500ms --base-port ", basePort))
	runProgram(t, app.ExitFailure, "marrow devnet")
	processID, err := strconv.Atoi(string(regexp.MustCompile(`node 0: .* process (\d+)`).FindSubmatch(output)[1]))
	requireSuccess(t, err)
	requireSuccess(t, syscall.Kill(processID, syscall.SIGKILL))

	start := time.Now().Add(4 * time.Second).Unix()
	var shards sync.WaitGroup
	for index := range 2 {
		shards.Go(func() {
			runProgram(t, 0, fmt.Sprintf("marrow-lab load --rate 200 --duration 1s --shard-count 2 --shard-index %d --output shard%[1]d --start %d", index, start))
		})
	}
	shards.Wait()
	runProgram(t, 0, "marrow-lab check shard0 shard1")
	runProgram(t, app.ExitFailure, "marrow-lab check shard1 --misbehaving 2")
	if fields := decodeFields(t, runProgram(t, 0, "marrow-lab summarize --json shard0 shard1/summary.json")); fields["settled_count"] != 200.0 || fields["retried_count"] == 0.0 {
		t.Errorf("figures are %v, expected 200 settled transfers, some after a retry", fields)
	}
	child.Stop()
	requireSuccess(t, devnet.ProbePorts(basePort, 8))
	startDevnet(t, "")
}

func TestShardsAnswerAndCheckTheirOwnHoldsAndQueues(t *testing.T) {
	enterWorkspace(t)
	t.Setenv(nodeProgramVariable, "marrow")
	basePort, err := devnet.FindBasePort(8)
	requireSuccess(t, err)
	startDevnet(t, fmt.Sprint("--slot 500ms --members 6 --base-port ", basePort))
	const load = "marrow-lab load --rate 200 --duration 2s --hold-ratio 1 --hold-duration 3s --payee-delay 100ms --all-events-ratio 0.5 " +
		"--reject-ratio 0.1 --race-ratio 0.2 --queue-ratio 0.3 --queue-accounts 4 --queue-duration 2s --poll-rate 50"
	start := time.Now().Add(3 * time.Second).Unix()
	var shards sync.WaitGroup
	for index := range 2 {
		shards.Go(func() {
			runProgram(t, 0, fmt.Sprintf("%s --shard-count 2 --shard-index %d --output shard%[2]d --start %d", load, index, start))
		})
	}
	shards.Wait()
	runProgram(t, 0, "marrow-lab check shard1")
	if output := runProgram(t, 0, "marrow-lab check shard0 shard1"); !bytes.Contains(output, []byte("PASS  holds and queued payments")) {
		t.Errorf("the report is %s, expected a verdict on holds and queues", output)
	}
	fields := decodeFields(t, runProgram(t, 0, "marrow-lab summarize --json shard0 shard1/summary.json"))
	if fields["scheduled_count"] != 400.0 || fields["unfinished_count"] != 0.0 || fields["settled_count"] == 0.0 || fields["stages"] == nil {
		t.Errorf("figures are %v, expected 400 holds with final receipts and stages", fields)
	}
}

func TestScenarioPenalizesOnlyTheOffender(t *testing.T) {
	enterWorkspace(t)
	requireSuccess(t, os.WriteFile("test.toml", []byte(`
		duration = "6s"
		network = { stakes = [10, 10, 10, 1], members = 4, slot = "1s" }
		load = { rate = 50, duplicate_ratio = 0.1, invalid_ratio = 0.1, overdraft_ratio = 0.05, secondary_id_ratio = 0.1, old_id_age = "2s", poll_rate = 5 }
		groups = { offender = { indexes = [3] }, victim = { indexes = [2] } }
		faults = [
			{ action = "show_evidence", target = ["offender"], conflict = "surround", invalid_count = 2 },
			{ action = "degrade", target = ["victim"], delay = "5ms" },
			{ action = "offset_clock", target = ["victim"], offset = "20ms" },
			{ action = "snapshot", target = ["victim"] },
			{ at = "4s", action = "restore", target = ["victim"] },
		]`), 0o600))
	if fields := decodeFields(t, runProgram(t, 0, "marrow-lab run test.toml --marrow ./marrow --json")); fields["penalty_count"] != 1.0 || fields["settled_count"] != 300.0 {
		t.Errorf("report is %v, expected 1 penalty and 300 settled transfers", fields)
	}
}

func TestSignedVotesFormValidEvidence(t *testing.T) {
	enterWorkspace(t)
	runProgram(t, 0, "marrow devnet --init-only")
	const signVote = "marrow-lab sign-vote --home marrow-devnet/nodes/2 "
	runProgram(t, app.ExitUsage, signVote+"--source-round 2 --target-round 2")
	outer, outerErr := verify.ParseDocument(runProgram(t, 0, signVote+"--source-round 0 --target-round 18446744073709551615"))
	inner, innerErr := verify.ParseDocument(runProgram(t, 0, signVote+"--source-round 1 --target-round 2 --target-hash "+strings.Repeat("ab", 32)))
	network, err := devnet.Open(devnet.DefaultDirectory)
	requireSuccess(t, outerErr, innerErr, err)
	evidence := types.NewEvidenceRecord(network.Genesis.Hash(), types.Evidence{First: outer.Vote.Aggregate, Second: inner.Vote.Aggregate})
	if err := verify.New(network.Genesis).VerifyEvidence(evidence); err != nil || evidence.Offenders[0] != 2 {
		t.Errorf("offenders are %v with error %v, expected validator 2", evidence.Offenders, err)
	}
}
