package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/operator/devnet"
)

const (
	repositoryDirectory = "../.."
	testSlot            = 200 * time.Millisecond
	waitTimeout         = time.Minute
)

// archivePath is the release archive, and marrowPath the program that was extracted from it.
var archivePath, marrowPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "marrow-release")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	for _, name := range []string{"MARROW_NODE", "MARROW_GENESIS", "MARROW_TOKEN_FILE", "MARROW_CA", "MARROW_HOME", "MARROW_PASSPHRASE_FILE"} {
		os.Unsetenv(name)
	}
	os.Setenv("XDG_STATE_HOME", directory)
	// These settings reuse the packages that "go test" has compiled.
	release := exec.Command("sh", "-ec", `
		archive=$(CGO_ENABLED=$(go env CGO_ENABLED) GOFLAGS="-trimpath=false -buildvcs=false $(go env GOFLAGS)" scripts/release.sh "$0")
		tar -xzf "$archive" -C "$0" --strip-components 1
		printf %s "$archive"`, directory)
	release.Dir, release.Stderr = repositoryDirectory, os.Stderr
	output, err := release.Output()
	if err != nil {
		panic(err)
	}
	archivePath, marrowPath = string(output), filepath.Join(directory, "bin", "marrow")
	m.Run()
}

// workspace is a user's working directory and environment.
type workspace struct {
	*testing.T
	directory   string
	environment []string
}

func newWorkspace(t *testing.T) *workspace {
	t.Parallel()
	return &workspace{T: t, directory: t.TempDir()}
}

func (w *workspace) requireNoError(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *workspace) requireEqual(name string, actual, expected any) {
	w.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		w.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func (w *workspace) requireSubstrings(text string, substrings ...string) {
	w.Helper()
	for _, substring := range substrings {
		if !strings.Contains(text, substring) {
			w.Fatalf("output lacks %q:\n%s", substring, text)
		}
	}
}

func (w *workspace) resolvePath(name string) string { return filepath.Join(w.directory, name) }

func (w *workspace) writeFile(name, content string) {
	w.requireNoError(os.WriteFile(w.resolvePath(name), []byte(content), 0o600))
}

func (w *workspace) readFile(name string) string {
	data, err := os.ReadFile(w.resolvePath(name))
	w.requireNoError(err)
	return string(data)
}

// newCommand returns a command with its own process group, which ends with the test.
func (w *workspace) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(w.Context(), program, arguments...)
	command.Dir, command.Env = w.directory, append(os.Environ(), w.environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command
}

type commandOutput struct{ stdout, stderr string }

func (w *workspace) runProgram(expectedCode int, program string, arguments ...string) commandOutput {
	w.Helper()
	var stdout, stderr bytes.Buffer
	command := w.newCommand(program, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState.ExitCode() != expectedCode {
		w.Fatalf("%.200q: got %v, expected exit code %d\n%s%s", arguments, err, expectedCode, &stdout, &stderr)
	}
	return commandOutput{stdout.String(), stderr.String()}
}

// runMarrow runs the words of commandLine, followed by arguments.
func (w *workspace) runMarrow(expectedCode int, commandLine string, arguments ...string) commandOutput {
	w.Helper()
	return w.runProgram(expectedCode, marrowPath, append(strings.Fields(commandLine), arguments...)...)
}

type jsonObject = map[string]any

// runJSON requires that standard output is exactly one JSON object.
func (w *workspace) runJSON(expectedCode int, commandLine string, arguments ...string) jsonObject {
	w.Helper()
	return w.decodeObject(w.runMarrow(expectedCode, "--json "+commandLine, arguments...).stdout)
}

func (w *workspace) decodeObject(text string) (object jsonObject) {
	w.Helper()
	w.requireNoError(json.Unmarshal([]byte(text), &object))
	return object
}

func (w *workspace) requireFields(actual any, expected jsonObject) {
	w.Helper()
	for name, value := range expected {
		w.requireEqual(name, actual.(jsonObject)[name], value)
	}
}

func (w *workspace) waitUntil(description string, isMet func() bool) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), waitTimeout)
	defer cancel()
	for !isMet() {
		if !devnet.SleepFor(ctx, testSlot/4) {
			w.Fatalf("timed out until %s", description)
		}
	}
}

func (w *workspace) findBasePort(portCount int) int {
	basePort, err := devnet.FindBasePort(portCount)
	w.requireNoError(err)
	return basePort
}

// startDevnet runs "PROGRAM devnet" until it has verified its sample transfer.
func (w *workspace) startDevnet(program string, basePort int, flags ...string) *process.Process {
	logName := fmt.Sprintf("devnet-%d.log", time.Now().UnixNano())
	supervisor, err := process.Start(w.resolvePath(logName), nil, append([]string{
		program, "devnet", "--dir", w.resolvePath(devnet.DefaultDirectory), "--slot", testSlot.String(), "--base-port", strconv.Itoa(basePort),
	}, flags...)...)
	w.requireNoError(err)
	w.Cleanup(func() { process.StopAll([]*process.Process{supervisor}) })
	w.waitUntil("the devnet is ready", func() bool {
		return !supervisor.IsRunning() || strings.Contains(w.readFile(logName), "The network is ready")
	})
	w.requireSubstrings(w.readFile(logName), "settled at height", "Receipt verified")
	return supervisor
}

// cluster is a devnet in the working directory whose nodes the test controls.
type cluster struct {
	*workspace
	network *devnet.Network
	urls    []string
	nodes   []*process.Process
}

const payerKey = " --key members/member0.key "

func startCluster(t *testing.T, validatorCount int) *cluster {
	return newWorkspace(t).startCluster(devnet.Spec{ValidatorCount: validatorCount, Slot: testSlot})
}

func (w *workspace) startCluster(spec devnet.Spec) *cluster {
	spec.BasePort = w.findBasePort(spec.CountPorts())
	network, err := devnet.Create(w.directory, spec)
	w.requireNoError(err)
	return w.startNetwork(network, marrowPath)
}

func (w *workspace) startNetwork(network *devnet.Network, program string) *cluster {
	c := &cluster{workspace: w, network: network}
	w.Cleanup(func() { process.StopAll(c.nodes) })
	for index, node := range network.Nodes {
		child, err := network.StartNode(index, program, "node")
		c.requireNoError(err)
		c.urls, c.nodes = append(c.urls, node.API), append(c.nodes, child)
	}
	c.environment = []string{"MARROW_NODE=" + strings.Join(c.urls, ","), "MARROW_GENESIS=genesis.json"}
	for _, url := range c.urls {
		c.runMarrow(0, "status --wait active --timeout 1m --node", url)
	}
	return c
}
