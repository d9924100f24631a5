package main

import (
	"bufio"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"marlowe.example/marrow/internal/cli/devnet"
)

func TestNodeSurvivesAFullLogPipeSIGHUPAndAClosedPipe(t *testing.T) {
	w := newWorkspace(t)
	spec := devnet.Spec{ValidatorCount: 1, Slot: testSlot}
	spec.BasePort = w.findBasePort(spec.CountPorts())
	network, err := devnet.Create(w.directory, spec)
	w.requireNoError(err)
	w.environment = []string{"MARROW_NODE=" + network.Nodes[0].API, "MARROW_GENESIS=genesis.json"}
	settleTransfer := func() {
		w.requireFields(w.runJSON(0, "transfer"+payerKey+"--to treasury --amount 1"), jsonObject{"status": "settled"})
	}

	reader, writer, err := os.Pipe()
	w.requireNoError(err)
	defer writer.Close()
	w.requireNoError(writer.SetWriteDeadline(time.Now().Add(testSlot)))
	_, err = writer.WriteString(strings.Repeat("\n", 4<<20))
	w.requireEqual("timeout of the write that fills the pipe", os.IsTimeout(err), true)
	node := w.newCommand(marrowPath, "node", "--home", network.ResolvePath(network.Nodes[0].Home))
	node.Stderr = writer
	w.requireNoError(node.Start())
	w.runMarrow(0, "status --wait active --timeout 1m")
	settleTransfer()

	w.requireNoError(node.Process.Signal(syscall.SIGHUP))
	w.requireNoError(reader.SetReadDeadline(time.Now().Add(waitTimeout)))
	for lines, line := bufio.NewReader(reader), ""; !strings.Contains(line, "ignoring SIGHUP"); {
		line, err = lines.ReadString('\n')
		w.requireNoError(err)
	}

	w.requireNoError(reader.Close())
	w.requireNoError(node.Process.Signal(syscall.SIGHUP))
	settleTransfer()
	w.requireNoError(node.Process.Signal(syscall.SIGTERM))
	w.requireNoError(node.Wait())
}
