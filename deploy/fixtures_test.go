package deploy

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"marlowe.example/marrow/internal/cli"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/internal/testing/prerequisite"
	"marlowe.example/marrow/internal/testing/testnet"
)

// TestMain lets the test binary run as `marrow status`.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "status" {
		os.Exit(app.Execute(cli.NewRootCommand()))
	}
	m.Run()
}

// checkDiagnosis waits until `marrow status` of node 0 matches all patterns, and its metrics fire all alerts.
func checkDiagnosis(t *testing.T, network *nodetest.Network, alerts []string, patterns ...string) {
	t.Helper()
	if _, err := exec.LookPath("promtool"); err != nil {
		prerequisite.Skipf(t, "%v", err)
	}
	url, testPath := network.Nodes[0].API, filepath.Join(t.TempDir(), "test.yml")
	var output []byte
	nodetest.WaitUntil(t, func(context.Context) (err error) {
		time.Sleep(network.Genesis.SlotDuration())
		output, err = exec.Command(os.Args[0], "status", "--node", url).CombinedOutput()
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).Match(output) {
				return fmt.Errorf("the status has no match of %s:\n%s", pattern, output)
			}
		}
		if err != nil {
			return err
		}
		return checkAlerts(url, testPath, alerts)
	})
	t.Logf("marrow status:\n%s", output)
}

// checkAlerts fails unless all alerts fire once the node's current metrics have lasted for 6 minutes.
func checkAlerts(url, testPath string, alerts []string) error {
	response, err := http.Get(url + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	type object = map[string]any
	var series, expressions []object
	for line := range strings.Lines(string(testnet.Must(io.ReadAll(response.Body)))) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); strings.HasPrefix(name, "marrow_") {
			series = append(series, object{"series": name, "values": strings.TrimSpace(strings.Repeat(value+" ", 7))})
		}
	}
	for _, alert := range alerts {
		expressions = append(expressions, object{
			"expr":      fmt.Sprintf(`count(ALERTS{alertname=%q, alertstate="firing"})`, alert),
			"eval_time": "6m", "exp_samples": []object{{"labels": "{}", "value": 1}},
		})
	}
	testnet.Must(0, os.WriteFile(testPath, testnet.Must(json.Marshal(object{
		"rule_files": []string{testnet.Must(filepath.Abs("alerts.yml"))},
		"tests":      []object{{"interval": "1m", "input_series": series, "promql_expr_test": expressions}},
	})), 0o600))
	if output, err := exec.Command("promtool", "test", "rules", testPath).CombinedOutput(); err != nil {
		return fmt.Errorf("promtool: %w: %s", err, output)
	}
	return nil
}

// limitedLink is one FIFO queue with a fixed rate, which all its connections share.
type limitedLink struct {
	bytesPerSecond float64
	mutex          sync.Mutex
	busyUntil      time.Time
}

// startProxy returns an address that leads to target through the link.
func (l *limitedLink) startProxy(t *testing.T, target string) string {
	listener := testnet.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			if destination, err := net.Dial("tcp", target); err != nil {
				source.Close()
			} else {
				go l.copyStream(source, destination)
				go l.copyStream(destination, source)
			}
		}
	}()
	return listener.Addr().String()
}

func (l *limitedLink) reserveTime(byteCount int) (deliveredAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := max(time.Until(l.busyUntil), 0) + inject.ComputeDuration(int64(byteCount), l.bytesPerSecond)
	l.busyUntil = time.Now().Add(delay)
	return l.busyUntil
}

func (l *limitedLink) copyStream(input, output net.Conn) {
	type packet struct {
		data        []byte
		deliveredAt time.Time
	}
	packets := make(chan packet, 16)
	defer close(packets)
	go func() {
		defer output.Close()
		for next := range packets {
			time.Sleep(time.Until(next.deliveredAt))
			_, _ = output.Write(next.data) // The opposite direction's read fails too.
		}
	}()
	for {
		data := make([]byte, 1500)
		byteCount, err := input.Read(data)
		if err != nil {
			return
		}
		packets <- packet{data[:byteCount], l.reserveTime(byteCount)}
	}
}
