// Package deploy tests the deployment files against the node and the docs.
package deploy

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

// findInRules returns the first group of each match of pattern in alerts.yml.
func findInRules(t *testing.T, pattern string) (groups []string) {
	t.Helper()
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(testnet.Must(os.ReadFile("alerts.yml")), -1) {
		groups = append(groups, string(match[1]))
	}
	if len(groups) == 0 {
		t.Fatalf("alerts.yml has no match of %s", pattern)
	}
	return groups
}

func TestNodeServesEverySeriesOfTheAlertRules(t *testing.T) {
	node := apitest.NewNetwork(t, testnet.Config{}).AddNode(apitest.Options{})
	node.Fencing.Store(new(apitypes.Fencing))
	response := httptest.NewRecorder()
	node.Server.ServeHTTP(response, httptest.NewRequest(http.MethodGet, node.URL+"/metrics", nil))
	for _, selector := range findInRules(t, `(marrow_\w+(?:\{[^}]*\})?)`) {
		if !strings.Contains(response.Body.String(), "\n"+selector+" ") {
			t.Errorf("/metrics has no series %s", selector)
		}
	}
}

func TestRunbookHasEverySectionOfTheAlertRules(t *testing.T) {
	runbook := string(testnet.Must(os.ReadFile("../docs/runbook.md")))
	for _, section := range findInRules(t, `runbook: (.+)`) {
		if !strings.Contains(runbook, "\n## "+section+"\n") && !strings.Contains(runbook, "["+section+"](") {
			t.Errorf("docs/runbook.md neither has nor links to a section %q", section)
		}
	}
}

// A node exits while its disk is full, and returns only through these restarts.
func TestUnitsNeverStopRestarting(t *testing.T) {
	for name, expectedSettings := range map[string]string{
		"marrow.service":         "StartLimitIntervalSec=0 Restart=always RestartSec=2",
		"marrow-gateway.service": "StartLimitIntervalSec=0 Restart=always RestartSec=1 RestartPreventExitStatus=2",
	} {
		unit := string(testnet.Must(os.ReadFile(name)))
		if settings := strings.Join(regexp.MustCompile(`(?m)^(StartLimit|Restart).*`).FindAllString(unit, -1), " "); settings != expectedSettings {
			t.Errorf("%s has %q, expected %q", name, settings, expectedSettings)
		}
		// systemd ignores this setting in the section Service.
		if unitSection, _, _ := strings.Cut(unit, "[Service]"); !strings.Contains(unitSection, "StartLimitIntervalSec") {
			t.Errorf("%s lacks StartLimitIntervalSec in its section Unit", name)
		}
	}
}
