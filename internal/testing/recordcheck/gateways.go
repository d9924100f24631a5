package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"marlowe.example/marrow/types"
)

const (
	gatewaysPerHub, nodesPerGateway = 2, 3
	gatewayToken                    = "0123456789abcdef0123456789abcdef"
	// firstGatewayNumber starts the values of exchange.Node for gateways.
	firstGatewayNumber = 100
	// customerMarker is in the details of every payment of a hub. Only the inboxes of the two members may show it.
	customerMarker = "Customer-"
)

// hubMemberIndexes has one member that the load suspends.
var hubMemberIndexes = [...]int{0, 3}

// gateway is a process of "marrow gateway" that reaches its nodes through proxies.
type gateway struct {
	number    int
	arguments []string
	isCutOff  atomic.Bool
	// hasAnswered is set once the current process has answered a request.
	hasAnswered atomic.Bool
	mutex       sync.Mutex
	process     *os.Process
	exited      chan struct{}
	// isExitPlanned belongs to the current process.
	isExitPlanned *atomic.Bool
}

var (
	gateways [len(hubMemberIndexes) * gatewaysPerHub]gateway
	// gatewayKeys has the payment keys that only gateways use.
	gatewayKeys sync.Map
)

func isGatewayKey(key types.PublicKey) bool {
	_, exists := gatewayKeys.Load(key)
	return exists
}

func (g *gateway) getAddress() string { return fmt.Sprintf("127.0.0.1:%d", *basePort+80+g.number) }

func (g *gateway) getLogPath() string {
	return filepath.Join(*directory, fmt.Sprintf("gateway%d.log", g.number))
}

func generateKeyFile(name string, flags ...string) (path string, key types.PublicKey) {
	path = filepath.Join(*directory, name)
	must(runCommand(append([]string{getMarrowPath(), "keys", "generate", path}, flags...)...))
	var file struct {
		PublicKey types.PublicKey `json:"public_key"`
	}
	must(0, json.Unmarshal(must(os.ReadFile(path)), &file))
	return path, file.PublicKey
}

func registerKey(m *member, operation types.Operation) bool {
	return waitUntil(*duration, func() bool { return isStopping.Load() || executeOperation(m, operation) }) && !isStopping.Load()
}

// startGateways registers the keys of h, and starts its gateways.
func (h *hub) startGateways(firstNumber int) {
	keyPath, key := generateKeyFile(h.name + "-payment.key")
	decryptionPath, decryptionKey := generateKeyFile(h.name+"-decryption.key", "--decryption")
	tokenPath := filepath.Join(*directory, h.name+".token")
	must(0, os.WriteFile(tokenPath, []byte(gatewayToken), 0o600))
	gatewayKeys.Store(key, true)
	registerKey(h.member, types.Operation{Kind: "change_keys", PaymentKeys: []types.PublicKey{key}})
	go func() {
		if registerKey(h.member, types.Operation{Kind: "set_decryption_key", DecryptionKey: decryptionKey}) {
			h.decryptionHeight.Store(tipHeight.Load())
		}
	}()
	for offset := range h.gateways {
		g := &gateways[firstNumber+offset]
		h.gateways[offset], g.number = g, firstNumber+offset
		g.arguments = []string{
			"gateway", "--listen", g.getAddress(), "--key", keyPath, "--decryption-key", decryptionPath, "--client-token-file", tokenPath,
			"--genesis", filepath.Join(*directory, "network/genesis.json"), "--currency", "EUR", "--from", h.name + "/1",
			"--confirm-new-messages", "--timeout", "8s", "--instant-timeout", (10 * *slot).String(),
		}
		for position, node := range rand.Perm(firstColdHost)[:nodesPerGateway] {
			address := fmt.Sprintf("127.0.0.1:%d", *basePort+84+g.number*nodesPerGateway+position)
			if *liePercent > 0 && position < *lyingNodeCount {
				go serveLyingProxy(address, node, g)
			} else {
				go serveProxy(address, getAPIAddress(node), &g.isCutOff, &g.isCutOff)
			}
			g.arguments = append(g.arguments, "--node", "http://"+address)
		}
		g.startProcess()
	}
}

func (g *gateway) startProcess() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	command, exited, isExitPlanned := exec.Command(getMarrowPath(), g.arguments...), make(chan struct{}), new(atomic.Bool)
	logFile := must(os.OpenFile(g.getLogPath(), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600))
	command.Stderr, command.Stdout, command.Env = logFile, logFile, buildEnvironment()
	g.hasAnswered.Store(false)
	must(0, command.Start())
	g.process, g.exited, g.isExitPlanned = command.Process, exited, isExitPlanned
	go func() {
		defer close(exited)
		defer logFile.Close()
		if err := command.Wait(); !isExitPlanned.Load() {
			tail, _ := runCommand("tail", "-n", "2", g.getLogPath())
			reportViolation("gateway exit", nil, "gateway %d: %v: %s", g.number, err, tail)
		}
	}()
}

// sendSignal waits for the exit, unless signal pauses or resumes the process.
func (g *gateway) sendSignal(signal syscall.Signal) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.process == nil {
		return
	}
	endsProcess := signal != syscall.SIGSTOP && signal != syscall.SIGCONT
	g.isExitPlanned.Store(endsProcess)
	if _ = g.process.Signal(signal); !endsProcess {
		return
	}
	select {
	case <-g.exited:
	case <-time.After(30 * time.Second):
		reportViolation("deadline: shutdown", nil, "gateway %d still runs 30 s after %v", g.number, signal)
		_ = g.process.Kill()
		<-g.exited
	}
	g.process = nil
}

func stopGateways() {
	for number := range gateways {
		gateways[number].sendSignal(syscall.SIGKILL)
	}
}

// injectGatewayFault runs concurrently with the faults of the nodes.
func (h *hub) injectGatewayFault() {
	time.Sleep(rand.N(6 * time.Second))
	g, name, hold := pickRandom(h.gateways[:]), pickRandom([]string{"kill", "kill", "term", "pause", "cut-off"}), rand.N(*maxFaultDuration)
	if *faultList == "none" {
		return
	}
	logEvent("fault gateway-%s gateway=%d hold=%v", name, g.number, hold.Round(time.Millisecond))
	switch addCount("fault gateway-"+name, 1); name {
	case "kill", "term":
		g.sendSignal(map[string]syscall.Signal{"kill": syscall.SIGKILL, "term": syscall.SIGTERM}[name])
		time.Sleep(hold / 4)
		g.startProcess()
	case "pause":
		g.sendSignal(syscall.SIGSTOP)
		time.Sleep(hold)
		g.sendSignal(syscall.SIGCONT)
	default:
		g.isCutOff.Store(true)
		time.Sleep(hold)
		g.isCutOff.Store(false)
	}
}

// sendGatewayRequest records the exchange. It sends GET if body is empty. Status is 0 after a transport error.
func (h *hub) sendGatewayRequest(path, body string) *exchange {
	g, method := pickRandom(h.gateways[:]), "GET"
	if body != "" {
		method = "POST"
	}
	e := &exchange{Node: firstGatewayNumber + g.number, Path: path, Start: time.Now(), Request: body}
	ctx, cancel := context.WithTimeout(context.Background(), pickRandom([]time.Duration{2 * time.Second, 12 * time.Second, 12 * time.Second}))
	defer cancel()
	request := must(http.NewRequestWithContext(ctx, method, "http://"+g.getAddress()+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+gatewayToken)
	if response, err := httpClient.Do(request); err == nil {
		if data, err := io.ReadAll(response.Body); err == nil {
			e.Status, e.Answer = response.StatusCode, string(data)
			g.hasAnswered.Store(true)
		}
		response.Body.Close()
	}
	var problem struct{ Code string }
	if e.End = time.Now(); e.Status >= 300 && json.Unmarshal([]byte(e.Answer), &problem) == nil {
		e.code = problem.Code
		addCount("gateway problem "+e.code, 1)
	}
	if e.code == "internal" || (*liePercent == 0 && e.code != "" && strings.Contains(e.Answer, "invalid response")) {
		reportViolation("gateway error", e, "%s", e.Answer)
	}
	recordExchange(e)
	return e
}

// sendUntilDecided sends one request twice at once, each until its answer is not a request to repeat it.
func (h *hub) sendUntilDecided(path, body string, check func(*exchange)) {
	var senders sync.WaitGroup
	for range 2 {
		senders.Go(func() {
			for time.Sleep(pickRandom([]time.Duration{0, rand.N(4 * *slot)})); !isStopping.Load(); time.Sleep(100 * time.Millisecond) {
				if e := h.sendGatewayRequest(path, body); e.Status != 0 && e.Status != 202 && e.Status != 429 && e.Status < 500 && !isRelayedLie(e) {
					check(e)
					return
				}
			}
		})
	}
	senders.Wait()
}

func checkConfidentiality(source, content string) {
	for _, secret := range []string{customerMarker, gatewayToken} {
		if strings.Contains(content, secret) {
			reportViolation("leak", nil, "%s contains %q", source, secret)
		}
	}
}
