package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"marlowe.example/marrow/apitypes"
	marrownode "marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/types"
)

// Instances 0 to 6 run validators 0 to 6. The other validators never run: the load signs conflicting votes with their
// keys.
const (
	stakeList                            = "20,18,16,15,14,12,8,1,1,1,1,1"
	firstOffender, genesisValidatorCount = 7, 12

	pairPrimary, pairSecondary = 6, 7
	observerInstance           = 8
	// Instance firstColdHost+i is a copy of instance i, and runs only during the fault second-hosts.
	firstColdHost, coldHostCount = 9, 3
	instanceCount                = firstColdHost + coldHostCount

	portCount = 250

	observerID types.NodeID = 1_000_000
)

type instance struct {
	process       *os.Process
	exited        chan struct{}
	isExitPlanned atomic.Bool
	// isAvailable is false while the process is stopped, paused or misbehaving.
	isAvailable atomic.Bool
	// usesPreviousRelease is set until the instance is upgraded.
	usesPreviousRelease atomic.Bool
	// isCandidate is set from a fault that can end the incarnation until the instance is active again.
	isCandidate atomic.Bool
	// hasDamagedDisk is set from a restore, an erasure or a corruption until the instance is active again.
	hasDamagedDisk atomic.Bool
	// These change the configuration at the next start.
	keepsAllIDs, omitsDigestStore, omitsArchive bool
	// startTime is in Unix milliseconds.
	startTime atomic.Int64
	// status is the latest sample, or nil after a failed request.
	status atomic.Pointer[apitypes.Status]
}

func (i *instance) getState() apitypes.State {
	if status := i.status.Load(); status != nil {
		return status.State
	}
	return ""
}

var (
	instances [instanceCount]instance
	// isBlocked[a][b] stalls the bytes from instance a to instance b.
	isBlocked [instanceCount][instanceCount]atomic.Bool
	// focusNode is the target of the latest fault, and gets extra requests.
	focusNode atomic.Int64
)

func getAPIAddress(node int) string { return fmt.Sprintf("127.0.0.1:%d", *basePort+40+node) }

func formatURL(node int) string { return "http://" + getAPIAddress(node) }

func getPeerAddress(node int) string { return fmt.Sprintf("127.0.0.1:%d", *basePort+60+node) }

func getProxyAddress(from, to int) string {
	return fmt.Sprintf("127.0.0.1:%d", *basePort+100+from*instanceCount+to)
}

func getHome(node int) string {
	if node > pairPrimary {
		return filepath.Join(*directory, "hosts", fmt.Sprint(node))
	}
	return filepath.Join(*directory, "network/nodes", fmt.Sprint(node))
}

func getDigestStore(node int) string { return filepath.Join(*directory, "digests", fmt.Sprint(node)) }

func getArchiveDirectory(node int) string {
	return filepath.Join(*directory, "archives", fmt.Sprint(node))
}

func getLogPath(node int) string { return filepath.Join(*directory, fmt.Sprintf("node%d.log", node)) }

func getMarrowPath() string { return filepath.Join(*release, "marrow") }

func pickNode() int {
	if drawPercent(25) {
		return int(focusNode.Load())
	}
	return rand.IntN(firstColdHost)
}

func runCommand(arguments ...string) ([]byte, error) {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = buildEnvironment()
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", arguments, err, output)
	}
	return output, err
}

func buildEnvironment() []string {
	return append(
		os.Environ(),
		"GOMAXPROCS=4",
		"XDG_STATE_HOME="+filepath.Join(*directory, "state"),
		"XDG_CACHE_HOME="+filepath.Join(*directory, "cache"),
	)
}

func startCluster() {
	must(0, devnet.ProbePorts(*basePort, portCount))
	program := getMarrowPath()
	if *previousRelease != "" {
		program = filepath.Join(*previousRelease, "marrow")
	}
	must(
		runCommand(
			program,
			"devnet",
			"--init-only",
			"--stakes",
			stakeList,
			"--members",
			"12",
			"--accounts",
			"480",
			"--slot",
			slot.String(),
			"--unbonding",
			(24 * *slot).String(),
			"--dir",
			filepath.Join(*directory, "network"),
			"--base-port",
			fmt.Sprint(*basePort),
		),
	)
	genesisPath := filepath.Join(*directory, "network/genesis.json")
	initializeModel(must(os.ReadFile(genesisPath)))
	must(0, os.MkdirAll(filepath.Join(*directory, "hosts"), 0o700))
	must(runCommand("cp", "-a", getHome(pairPrimary), getHome(pairSecondary)))
	// The data of an unused devnet home would make the copy a registered incarnation too.
	must(0, os.RemoveAll(getDataDirectory(pairSecondary)))
	// The observer gets an unused validator key, which "marrow-lab node" requires.
	must(runCommand(program, "init", "--home", getHome(observerInstance)))
	must(runCommand("cp", genesisPath, getHome(observerInstance)))
	for node := range instanceCount {
		must(0, errors.Join(os.MkdirAll(getDigestStore(node), 0o700), os.MkdirAll(getArchiveDirectory(node), 0o700)))
		instances[node].usesPreviousRelease.Store(*previousRelease != "" && node < firstColdHost)
		for peer := range instanceCount {
			go serveProxy(getProxyAddress(node, peer), getPeerAddress(peer), &isBlocked[node][peer], &isBlocked[peer][node])
		}
	}
	for node := range observerInstance {
		startNode(node)
	}
	if !waitUntil(time.Minute, func() bool {
		status := getStatus(0)
		return status != nil && status.IsReady
	}) {
		must(0, errors.New("node 0 is not ready after 60 s"))
	}
}

// startObserver registers an observer for a member that has no running validator.
func startObserver() {
	operation := types.Operation{
		Kind:         "register_observer",
		TransportKey: readTransportKey(getHome(observerInstance)),
		Addresses:    []string{getPeerAddress(observerInstance)},
	}
	if !waitUntil(time.Minute, func() bool { return executeOperation(findValidatorMember(firstOffender), operation) }) {
		must(0, errors.New("register_observer has not settled after 60 s"))
	}
	restartNodes(observerInstance)
}

func writeConfig(node int) {
	config := fmt.Sprintf("version = 1\npeer_listen = %q\napi_listen = %q\n", getPeerAddress(node), getAPIAddress(node))
	target := &instances[node]
	config += fmt.Sprintf("keep_all_ids = %v\n", target.keepsAllIDs)
	hasArchive := node < *archiveCount && !target.omitsArchive
	if node < *persistentStoreCount && !target.omitsDigestStore {
		config += fmt.Sprintf("digest_store = %q\n", getDigestStore(node))
	}
	if hasArchive && *bucketURL != "" {
		config += fmt.Sprintf("archive = \"%s/%d\"\narchive_credentials_file = %q\n", *bucketURL, node, *bucketCredentials)
	} else if hasArchive {
		config += fmt.Sprintf("archive = %q\n", getArchiveDirectory(node))
	}
	config += "[dial_overrides]\n"
	for peer := range pairPrimary {
		addresses := fmt.Sprintf("%q", getProxyAddress(node, peer))
		if peer < coldHostCount {
			addresses += fmt.Sprintf(", %q", getProxyAddress(node, firstColdHost+peer))
		}
		config += fmt.Sprintf("%d = [%s]\n%d = [%s]\n", peer, addresses, genesisValidatorCount+peer, addresses)
	}
	config += fmt.Sprintf(
		"%d = [%q, %q]\n",
		pairPrimary,
		getProxyAddress(node, pairPrimary),
		getProxyAddress(node, pairSecondary),
	)
	config += fmt.Sprintf("%d = [%q]\n", uint32(observerID), getProxyAddress(node, observerInstance))
	must(0, os.WriteFile(filepath.Join(getHome(node), "config.toml"), []byte(config), 0o600))
}

func serveProxy(address, targetAddress string, isRequestBlocked, isResponseBlocked *atomic.Bool) {
	listener := must(net.Listen("tcp", address))
	copyBytes := func(source, target net.Conn, blocked *atomic.Bool) {
		defer source.Close()
		defer target.Close()
		for buffer := make([]byte, 64<<10); ; {
			count, err := source.Read(buffer)
			for blocked.Load() {
				time.Sleep(20 * time.Millisecond)
			}
			if _, writeErr := target.Write(buffer[:count]); err != nil || writeErr != nil {
				return
			}
		}
	}
	for {
		client := must(listener.Accept())
		server, err := net.Dial("tcp", targetAddress)
		if err != nil {
			client.Close()
			continue
		}
		go copyBytes(client, server, isRequestBlocked)
		go copyBytes(server, client, isResponseBlocked)
	}
}

// buildNodeCommand uses "marrow-lab node", which is "marrow node" with a shorter retention and smaller groups.
func buildNodeCommand(node int, extraArguments []string) *exec.Cmd {
	arguments := []string{"node", "--home", getHome(node), "--retention", retention.String(), "--group-blocks", fmt.Sprint(*groupBlockCount)}
	return exec.Command(getNodeProgram(node, "marrow-lab"), append(arguments, extraArguments...)...)
}

func startNode(node int, extraArguments ...string) {
	writeConfig(node)
	command, target, exited := buildNodeCommand(node, extraArguments), &instances[node], make(chan struct{})
	logFile := must(os.OpenFile(getLogPath(node), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600))
	// Through a pipe, the log is exempt from the file size limit of the fault write-error.
	command.Stderr, command.Env = struct{ io.Writer }{logFile}, buildEnvironment()
	must(0, command.Start())
	target.process, target.exited = command.Process, exited
	target.isExitPlanned.Store(false)
	target.startTime.Store(time.Now().UnixMilli())
	target.isAvailable.Store(len(extraArguments) == 0)
	go func() {
		defer close(exited)
		err := command.Wait()
		logFile.Close()
		target.isAvailable.Store(false)
		tail, _ := runCommand("tail", "-n", "2", getLogPath(node))
		isOutdated := target.usesPreviousRelease.Load() && strings.Contains(string(tail), "supports versions up to")
		if !target.isExitPlanned.Load() && !isOutdated {
			reportViolation("node exit", nil, "node %d: %v: %s", node, err, tail)
		}
	}()
}

func stopNode(node int, signal syscall.Signal) {
	target := &instances[node]
	if target.process == nil {
		return
	}
	target.isExitPlanned.Store(true)
	target.isAvailable.Store(false)
	_ = target.process.Signal(signal)
	select {
	case <-target.exited:
	case <-time.After(30 * time.Second):
		reportViolation("deadline: shutdown", nil, "node %d still runs 30 s after %v", node, signal)
		_ = target.process.Signal(syscall.SIGQUIT)
		<-target.exited
	}
}

func killAllNodes() {
	var workers sync.WaitGroup
	for node := range instanceCount {
		workers.Go(func() { stopNode(node, syscall.SIGKILL) })
	}
	workers.Wait()
}

func stopCluster() {
	stopGateways()
	powerOffNodes()
}

func powerOffNodes() {
	killAllNodes()
	for node := range instanceCount {
		clearTmpfs(node)
	}
}

// clearTmpfs deletes the tmpfs digest of one instance, as a reboot does.
func clearTmpfs(node int) {
	if node >= *persistentStoreCount || instances[node].omitsDigestStore {
		instances[node].isCandidate.Store(true)
	}
	if loaded, err := home.Load(getHome(node)); err == nil {
		_ = os.Remove(marrownode.GetDigestLinkPath(loaded))
		if os.Remove(marrownode.DigestPath(loaded)) == nil {
			addCount("removed digests", 1)
		}
	}
}

func getStatus(node int) *apitypes.Status {
	e := sendRequest(node, "/v1/status", nil, 0, 2*time.Second)
	status := decodeAnswer[apitypes.Status](e)
	if status != nil {
		deferCheck("status", status.Finalized.Height, func() {
			if status.State == "halted" ||
				(status.Finalized.Height > 0 && blocks[status.Finalized.Height].hash != status.Finalized.Hash) {
				reportViolation("status", e, "%s", e.Answer)
			}
		})
	}
	return status
}

// restartNodes returns when the nodes are ready and registered, which keeps faulty stake within promise 1's
// precondition.
func restartNodes(nodes ...int) {
	startHeight := tipHeight.Load()
	for _, node := range nodes {
		startNode(node)
	}
	for _, node := range nodes {
		waitUntilRecovered(node, startHeight)
	}
}

func waitUntilRecovered(node int, startHeight uint64) {
	var status *apitypes.Status
	target := &instances[node]
	isRecovered := waitUntil(time.Minute, func() bool {
		select {
		case <-target.exited:
			time.Sleep(time.Second)
			target.usesPreviousRelease.Store(target.usesPreviousRelease.Load() && !hasNewestVersion())
			startNode(node)
		default:
		}
		if status = getStatus(node); status == nil {
			return false
		}
		if status.State == "active" && status.Finalized.Height+8 < startHeight {
			reportViolation(
				"active before catch-up",
				nil,
				"node %d is active at height %d, start height %d",
				node,
				status.Finalized.Height,
				startHeight,
			)
		}
		return status.IsReady && status.State != "recovering"
	})
	if !isRecovered {
		reportViolation("recovery", nil, "node %d after 60 s: %s", node, must(json.Marshal(status)))
		return
	}
	// A standby's disk is not known to have all signatures of its key, but the operator never confirms a pair.
	target.hasDamagedDisk.Store(false)
	target.isCandidate.Store(false)
}

// confirmIntactNode acts as the runbook's operator: during a wait for registered stake, it confirms one intact disk.
func confirmIntactNode() {
	time.Sleep(6 * *slot)
	confirmationMutex.Lock()
	defer confirmationMutex.Unlock()
	for _, node := range rand.Perm(pairPrimary) {
		status := instances[node].status.Load()
		if status == nil || status.Fencing == nil || !seesWait(node) || status.Fencing.ConfirmationCode == "" ||
			instances[node].hasDamagedDisk.Load() {
			continue
		}
		_, err := runCommand(
			getNodeProgram(node, "marrow"),
			"confirm-intact",
			status.Fencing.ConfirmationCode,
			"--home",
			getHome(node),
			"--timeout",
			"3s",
		)
		logEvent("  confirm-intact node=%d error=%.200v", node, err)
		addCount("confirmations", 1)
		return
	}
}

// confirmationMutex is held while second hosts run, when no confirmation would be true.
var confirmationMutex sync.Mutex
