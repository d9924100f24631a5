package devnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node/home"
)

const (
	// FindBasePort stays above the default ports and below Linux's ephemeral range.
	firstSearchedPort   = 10_000
	lastSearchedPort    = 32_767
	portsPerBlock       = 8
	maxPortSearches     = 100
	minMemoryLimitBytes = 64 << 20
	// From this many nodes per core, a node's second thread of Go code costs more in
	// wake-ups than it saves in latency (journal/cpu-per-transfer.md).
	oversubscribedNodesPerCore = 10
	// Such nodes wait longer than oversubscribedTimerSlack for a core, so precise timers only add wake-ups.
	oversubscribedTimerSlack = 8 * time.Millisecond
)

// StartNode starts "COMMAND... --home H" for the node at nodeIndex.
func (n *Network) StartNode(nodeIndex int, command ...string) (started *process.Process, err error) {
	directory, err := filepath.Abs(n.ResolvePath(n.Nodes[nodeIndex].Home))
	if err != nil {
		return nil, err
	}
	logPath := n.ResolvePath(LogDirectory, fmt.Sprintf("node%d.log", nodeIndex))
	var timerSlack time.Duration
	if n.isOversubscribed() {
		timerSlack = oversubscribedTimerSlack
	}
	process.RunWithTimerSlack(timerSlack, func() {
		started, err = process.Start(logPath, n.listRuntimeLimits(), slices.Concat(command, []string{"--home", directory})...)
	})
	return started, err
}

func (n *Network) isOversubscribed() bool {
	return len(n.Nodes) >= oversubscribedNodesPerCore*runtime.GOMAXPROCS(0)
}

// listRuntimeLimits divides the cores and half of the memory among the nodes,
// unless the user has set the variables. The other half is for sockets and the page cache.
func (n *Network) listRuntimeLimits() []string {
	limits := map[string]uint64{"GOMAXPROCS": uint64(max(2, runtime.GOMAXPROCS(0)/len(n.Nodes)))}
	if n.isOversubscribed() {
		limits["GOMAXPROCS"] = 1
	}
	if memoryBytes := process.ReadSystemMemoryBytes(); memoryBytes > 0 {
		limits["GOMEMLIMIT"] = max(minMemoryLimitBytes, memoryBytes/2/uint64(len(n.Nodes)))
	}
	var environment []string
	for name, value := range limits {
		if os.Getenv(name) == "" {
			environment = append(environment, fmt.Sprintf("%s=%d", name, value))
		}
	}
	return environment
}

func (s *Spec) checkPorts() (err error) {
	for offset := 0; offset < s.CountPorts() && err == nil; offset++ {
		err = checkNodeAddress(offset/2, joinAddress(s.Hosts[offset/2%len(s.Hosts)], s.BasePort+offset))
	}
	return err
}

// checkPorts reads the homes, whose addresses the user may have changed.
func (n *Network) checkPorts() error {
	for nodeIndex, node := range n.Nodes {
		config, err := home.ReadConfig(n.ResolvePath(node.Home))
		if err != nil {
			return err
		}
		for _, address := range []string{joinAddress(node.Host, 0), config.APIListen, config.PeerListen} {
			if err := checkNodeAddress(nodeIndex, address); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkNodeAddress(nodeIndex int, address string) error {
	switch err := probeAddress(address); {
	case errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.EACCES):
		return fmt.Errorf("node %d: %w: stop the process that uses the port, or create a network with another --base-port", nodeIndex, err)
	case err != nil:
		return fmt.Errorf("node %d: %w: for other machines use --init-only, copy each home to its host and run marrow node there", nodeIndex, err)
	}
	return nil
}

func probeAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// ProbePorts reports the first busy loopback port of the portCount from basePort on.
func ProbePorts(basePort, portCount int) (err error) {
	for offset := 0; offset < portCount && err == nil; offset++ {
		err = probeAddress(joinAddress("127.0.0.1", basePort+offset))
	}
	return err
}

// portReservations keeps the sockets of reservePorts open until the process exits.
var portReservations sync.Map

// reservePorts binds the first UDP port of each block. That leaves the TCP ports free
// for the nodes, and keeps other searches away while the nodes are not running.
func reservePorts(basePort, portCount int) error {
	var sockets []net.PacketConn
	for offset := 0; offset < portCount; offset += portsPerBlock {
		socket, err := net.ListenPacket("udp", joinAddress("127.0.0.1", basePort+offset))
		if err != nil {
			for _, opened := range sockets {
				opened.Close()
			}
			return err
		}
		sockets = append(sockets, socket)
	}
	portReservations.Store(basePort, sockets)
	return nil
}

// FindBasePort returns the first of portCount consecutive free loopback ports.
// No other search selects them while this process runs.
func FindBasePort(portCount int) (basePort int, err error) {
	for range maxPortSearches {
		basePort = firstSearchedPort + portsPerBlock*rand.IntN((lastSearchedPort-firstSearchedPort-portCount)/portsPerBlock)
		if err = reservePorts(basePort, portCount); err != nil {
			continue
		}
		if err = ProbePorts(basePort, portCount); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports from %d to %d: %w", portCount, firstSearchedPort, lastSearchedPort, err)
}
