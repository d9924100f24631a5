package outages

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/softhsm"
	"marlowe.example/marrow/internal/testing/testnet"
)

var programDirectory string

func TestMain(m *testing.M) {
	programDirectory = testnet.Must(os.MkdirTemp("", "marrow-outages"))
	defer os.RemoveAll(programDirectory)
	defer softhsm.RemoveFiles()
	m.Run()
}

var buildMarrow = sync.OnceValues(func() (path string, _ error) {
	path = filepath.Join(programDirectory, "marrow")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, "marlowe.example/marrow/cmd/marrow").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build marrow: %w: %s", err, output)
	}
	return path, nil
})

// gatewayService is a process of "marrow gateway" for member 1, which uses only node 1. Finality needs only node 0.
type gatewayService struct {
	t                                         *testing.T
	network                                   *nodetest.Network
	address, nodeURL, keyReference, authToken string
	environment                               []string
	stopNode                                  func()
	child                                     *process.Process
	logPath                                   string
	// isStarting tells that the fault has preceded the start.
	isStarting bool
	// applyFault returns the repair.
	applyFault func(*fault) func()
}

func newGatewayService(t *testing.T) *gatewayService {
	testnet.Must(buildMarrow())
	s := &gatewayService{t: t, network: createNetwork(t, "9", "1"), authToken: home.NewToken()}
	s.address = fmt.Sprint("127.0.0.1:", testnet.Must(devnet.FindBasePort(1)))
	s.nodeURL, s.keyReference = s.network.Nodes[1].API, s.network.ResolvePath(s.network.Members[1].Key)
	s.environment = []string{"MARROW_TOKEN_FILE=", "MARROW_CA=", "XDG_STATE_HOME=" + t.TempDir()}
	testnet.Must(0, home.WritePrivateFile(s.network.ResolvePath(devnet.GatewayTokenFile), []byte(s.authToken)))
	s.network.StartNode(t.Context(), t, 0, node.Options{Logger: slog.New(slog.DiscardHandler)})
	s.startNode()
	return s
}

func (s *gatewayService) startNode() {
	ctx, cancel := context.WithCancel(s.t.Context())
	waitForExit := s.network.StartNode(ctx, s.t, 1, node.Options{})
	s.stopNode = func() {
		cancel()
		testnet.Must(0, waitForExit())
	}
}

func (s *gatewayService) buildCommand(arguments ...string) []string {
	genesisPath := s.network.ResolvePath(s.network.GenesisFile)
	return append([]string{testnet.Must(buildMarrow()), "--genesis", genesisPath, "--node", s.nodeURL}, arguments...)
}

func (s *gatewayService) start() {
	logPath := filepath.Join(s.t.TempDir(), "gateway.log")
	child := testnet.Must(process.Start(logPath, s.environment, s.buildCommand("gateway", "--listen", s.address,
		"--key", s.keyReference, "--client-token-file", s.network.ResolvePath(devnet.GatewayTokenFile))...))
	s.child, s.logPath = child, logPath
	s.t.Cleanup(func() {
		child.Stop()
		s.t.Logf("%s", testnet.Must(os.ReadFile(logPath)))
	})
}

func (s *gatewayService) stop() { s.child.Stop() }

func (s *gatewayService) injectFault(f *fault) (repair func()) {
	s.isStarting = !s.child.IsRunning()
	return s.applyFault(f)
}

// sendRequest fails the test if the gateway has exited.
func (s *gatewayService) sendRequest(ctx context.Context, method, path, body string) (statusCode int, answer string, _ error) {
	if !s.child.IsRunning() {
		s.t.Fatal("the gateway has exited:", s.child.DescribeExit())
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := testnet.Must(http.NewRequestWithContext(ctx, method, "http://"+s.address+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+s.authToken)
	response, err := new(http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

func (s *gatewayService) checkEffect(ctx context.Context, f *fault) error {
	statusCode, _, _ := s.sendRequest(ctx, http.MethodGet, "/readyz", "")
	switch {
	case f.kind == faultSlowness:
		// A payment uses both dependencies, and may fail.
		_ = s.checkRecovery(ctx, fmt.Sprint("slow-", s.isStarting, f.operationCount.Load()))
		return f.checkOperationCount(minSlowOperationCount)
	case s.isStarting && !strings.Contains(string(testnet.Must(os.ReadFile(s.logPath))), "level=WARN"):
		return errors.New("the gateway's log has no warning")
	case !s.isStarting && statusCode != http.StatusServiceUnavailable:
		return fmt.Errorf("/readyz has the status %d, expected 503", statusCode)
	}
	return nil
}

func (s *gatewayService) checkRecovery(ctx context.Context, id string) error {
	if statusCode, answer, err := s.sendRequest(ctx, http.MethodGet, "/readyz", ""); statusCode != http.StatusOK {
		return errors.Join(fmt.Errorf("/readyz has the status %d: %s", statusCode, answer), err)
	}
	payment := fmt.Sprintf(`{"id": %q, "from": "member1/1", "to": "member0/1", "amount": "0.01"}`, id)
	if _, answer, err := s.sendRequest(ctx, http.MethodPost, "/v1/payments", payment); !strings.Contains(answer, `"status":"settled"`) {
		return errors.Join(fmt.Errorf("the answer is %q, expected a settled payment", answer), err)
	}
	return nil
}

func newGatewayWithProxy(t *testing.T) service {
	s := newGatewayService(t)
	var current atomic.Pointer[fault]
	s.nodeURL = "http://" + startProxy(t, strings.TrimPrefix(s.nodeURL, "http://"), &current)
	s.applyFault = func(f *fault) func() {
		if current.Store(f); f.kind != faultLoss {
			return func() {}
		}
		s.stopNode()
		emptyDirectory(t, s.network.Homes[1].DataDirectory())
		return s.startNode
	}
	return s
}

func newGatewayWithToken(t *testing.T) service {
	token := softhsm.NewToken(t)
	s := newGatewayService(t)
	uri := token.GenerateKey("payment", pkcs11.CurveEd25519)
	directory, variable := token.Isolate()
	s.environment = append(s.environment, variable)
	arguments := s.buildCommand("member", "keys", "--key", s.keyReference, "--add-payment-key", uri, "--id", "add-key")
	nodetest.WaitUntil(t, func(ctx context.Context) error {
		command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
		command.Env = append(os.Environ(), s.environment...)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	s.keyReference = uri
	s.applyFault = func(f *fault) func() {
		switch f.kind {
		case faultRefusal:
			return hidePath(t, directory)
		case faultLoss:
			// The token stays, without its key. Only a backup repairs that.
			var repairs []func()
			for _, path := range listPaths(filepath.Join(directory, "*-*.object")) {
				repairs = append(repairs, hidePath(t, path))
			}
			return func() {
				for _, repair := range repairs {
					repair()
				}
			}
		}
		return delayOpenCalls(t, filepath.Join(directory, "*"), f)
	}
	return s
}
