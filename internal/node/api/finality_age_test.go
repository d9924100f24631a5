package api_test

import (
	"regexp"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
)

func TestFinalityAgeMetricGrowsWhileBlockTimeIsAhead(t *testing.T) {
	receivedAt := time.Unix(1, 0)
	network, node := startNode(t, apitest.Options{
		GetIngressTime: func() time.Time { return receivedAt },
		EditConfig:     func(config *api.Config) { config.Now = func() time.Time { return receivedAt.Add(time.Minute) } },
	})
	network.FinalizeBlock()
	metric := regexp.MustCompile(`(?m)^marrow_finality_age_seconds .*`).FindString(serveRequest(node, "GET", "/metrics", "").Body.String())
	apitest.AssertEqual(t, "metric", metric, "marrow_finality_age_seconds 60")
}
