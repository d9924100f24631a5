package main

import (
	"bufio"
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
)

func createSingleNodeHome(t *testing.T) (_ *workspace, directory string) {
	w := newWorkspace(t)
	spec := devnet.Spec{ValidatorCount: 1, Slot: testSlot}
	spec.BasePort = w.findBasePort(spec.CountPorts())
	network, err := devnet.Create(w.directory, spec)
	w.requireNoError(err)
	w.environment = []string{"MARROW_NODE=" + network.Nodes[0].API, "MARROW_GENESIS=genesis.json"}
	return w, network.ResolvePath(network.Nodes[0].Home)
}

func openFullPipe(t *testing.T, w *workspace) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	w.requireNoError(err)
	t.Cleanup(func() { writer.Close() })
	w.requireNoError(writer.SetWriteDeadline(time.Now().Add(testSlot)))
	_, err = writer.WriteString(strings.Repeat("\n", 4<<20))
	w.requireEqual("timeout of the write that fills the pipe", os.IsTimeout(err), true)
	return reader, writer
}

func TestFailedNodeExitsWithAFullLogPipe(t *testing.T) {
	w, directory := createSingleNodeHome(t)
	dataPath := filepath.Join(directory, "data")
	w.requireNoError(errors.Join(os.RemoveAll(dataPath), os.WriteFile(dataPath, nil, 0o600)))
	reader, writer := openFullPipe(t, w)
	defer reader.Close()
	node := w.newCommand(marrowPath, "node", "--home", directory)
	node.Stderr = writer
	w.requireNoError(node.Start())
	defer time.AfterFunc(waitTimeout, func() { _ = node.Process.Kill() }).Stop()
	t.Log(node.Wait())
	w.requireEqual("exit code", node.ProcessState.ExitCode(), 1)
}

func TestNodeSurvivesAFullLogPipeSIGHUPAndAClosedPipe(t *testing.T) {
	w, directory := createSingleNodeHome(t)
	settleTransfer := func() {
		w.requireFields(w.runJSON(0, "transfer"+payerKey+"--to treasury --amount 1"), jsonObject{"status": "settled"})
	}

	reader, writer := openFullPipe(t, w)
	node := w.newCommand(marrowPath, "node", "--home", directory)
	node.Stderr = writer
	w.requireNoError(node.Start())
	w.runMarrow(0, "status --wait active --timeout 1m")
	settleTransfer()

	w.requireNoError(node.Process.Signal(syscall.SIGHUP))
	w.requireNoError(reader.SetReadDeadline(time.Now().Add(waitTimeout)))
	for lines, line := bufio.NewReader(reader), ""; !strings.Contains(line, "ignoring SIGHUP"); {
		var err error
		line, err = lines.ReadString('\n')
		w.requireNoError(err)
	}

	w.requireNoError(reader.Close())
	w.requireNoError(node.Process.Signal(syscall.SIGHUP))
	settleTransfer()
	w.requireNoError(node.Process.Signal(syscall.SIGTERM))
	w.requireNoError(node.Wait())
}

func TestNodeSurvivesSIGHUPWhileItLoadsItsHome(t *testing.T) {
	w, directory := createSingleNodeHome(t)
	path := filepath.Join(directory, home.ConfigFile)
	config, err := os.ReadFile(path)
	w.requireNoError(errors.Join(err, os.Remove(path), syscall.Mkfifo(path, 0o600)))
	handleSIGHUP(t)
	node := w.newCommand(marrowPath, "node", "--home", directory)
	w.requireNoError(node.Start())
	// Opening the FIFO blocks until the node reads its configuration.
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	w.requireNoError(errors.Join(err, node.Process.Signal(syscall.SIGHUP)))
	_, err = writer.Write(config)
	w.requireNoError(errors.Join(err, writer.Close()))
	w.runMarrow(0, "status --wait active --timeout 1m")
	w.requireNoError(node.Process.Signal(syscall.SIGTERM))
	w.requireNoError(node.Wait())
}

// handleSIGHUP gives child processes the default action: they inherit an ignored signal, as under nohup, but not a handler.
func handleSIGHUP(t *testing.T) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	t.Cleanup(func() { signal.Stop(hangups) })
}

func TestNodeSurvivesSIGHUPWhileItsLibrariesInitialize(t *testing.T) {
	w, directory := createSingleNodeHome(t)
	handleSIGHUP(t)
	node := w.newCommand(marrowPath, "node", "--home", directory)
	node.Env = append(node.Env, "GODEBUG=inittrace=1")
	stderr, err := node.StderrPipe()
	w.requireNoError(errors.Join(err, node.Start()))
	signalCount := 0
	for lines := bufio.NewScanner(stderr); lines.Scan() && !strings.Contains(lines.Text(), "node started"); {
		if strings.HasPrefix(lines.Text(), "init github.com/prometheus/") {
			w.requireNoError(node.Process.Signal(syscall.SIGHUP))
			signalCount++
		}
	}
	w.requireNoError(errors.Join(node.Process.Signal(syscall.SIGTERM), node.Wait()))
	w.requireEqual("whether a SIGHUP was sent", signalCount > 0, true)
}
