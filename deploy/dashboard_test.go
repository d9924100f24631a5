package deploy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/prerequisite"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var metricNamePattern = regexp.MustCompile(`\b(?:marrow|process)_\w+`)

// scrapeUsedNode returns the metrics of a validator that has settled a transfer and refused a request.
func scrapeUsedNode(t *testing.T) string {
	network := nodetest.CreateNetwork(t, "1")
	network.StartNode(t.Context(), t, 0, node.Options{})
	transfer := types.Transfer{
		ID: "first", From: types.Account{Member: "member0"}, To: types.Account{Member: "member1"}, Amount: 1,
	}
	key := testnet.Must(network.ReadMemberKeys())[0]
	nodetest.WaitUntil(t, func(ctx context.Context) error {
		_, err := network.Clients[0].Pay(ctx, key, []types.Transfer{transfer}, nil)
		return err
	})
	readPath := func(path string) string {
		response, err := http.Get(network.Nodes[0].API + path)
		testnet.Must(0, err)
		defer response.Body.Close()
		return string(testnet.Must(io.ReadAll(response.Body)))
	}
	readPath("/v1/blocks/999999")
	return readPath("/metrics")
}

func TestEveryQueryOfTheDashboardHasAResult(t *testing.T) {
	t.Parallel()
	text, metrics := testnet.Must(os.ReadFile("grafana-dashboard.json")), scrapeUsedNode(t)
	for _, name := range metricNamePattern.FindAllString(string(text), -1) {
		if !strings.Contains(metrics, "\n"+name+" ") && !strings.Contains(metrics, "\n"+name+"{") {
			t.Errorf("/metrics has no series %s", name)
		}
	}
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	testnet.Must(0, json.Unmarshal(text, &dashboard))
	type object = map[string]any
	var series, expressions []object
	for line := range strings.Lines(metrics) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); metricNamePattern.MatchString(name) {
			name, labels, _ := strings.Cut(strings.TrimSuffix(name, "}"), "{")
			selector := fmt.Sprintf(`%s{instance="node",%s}`, name, labels)
			series = append(series, object{"series": selector, "values": strings.Join([]string{value, value}, " ")})
		}
	}
	variables := strings.NewReplacer("$instance", "node", "$__rate_interval", "2m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			expressions = append(expressions, object{
				"expr":      fmt.Sprintf("count(%s) > bool 0", variables.Replace(target.Expr)),
				"eval_time": "1m", "exp_samples": []object{{"labels": "{}", "value": 1}},
			})
		}
	}
	if len(expressions) == 0 {
		t.Fatal("the dashboard has no query")
	}
	testPath := filepath.Join(t.TempDir(), "test.yml")
	testnet.Must(0, os.WriteFile(testPath, testnet.Must(json.Marshal(object{
		"tests": []object{{"interval": "1m", "input_series": series, "promql_expr_test": expressions}},
	})), 0o600))
	output, err := exec.Command("promtool", "test", "rules", testPath).CombinedOutput()
	if errors.Is(err, exec.ErrNotFound) {
		prerequisite.Skipf(t, "%v", err)
	} else if err != nil {
		t.Errorf("promtool: %v: %s", err, output)
	}
}
