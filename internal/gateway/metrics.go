package gateway

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

const metricPrefix = "marrow_gateway_"

// gatewayMetrics has no label with a value that a client chooses.
type gatewayMetrics struct {
	handler                                   http.Handler
	requests, problems, outcomes, inboxEvents *prometheus.CounterVec
	waitSeconds, batchSize                    prometheus.Histogram
	unreadableDetails                         prometheus.Counter
	pendingRequests                           prometheus.Gauge
}

func newMetrics(g *Gateway) *gatewayMetrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registry))
	addGauge := func(name, help string, measure func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, measure)
	}
	addGauge("ready", "1 if /readyz succeeds.", func() float64 {
		if g.checkReadiness() != nil {
			return 0
		}
		return 1
	})
	addGauge("certificate_remaining_seconds", "Time until the served certificate expires.", func() float64 {
		return api.MeasureCertificateValidity(g.config.TLS)
	})
	newCounter := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	m := &gatewayMetrics{
		handler:     promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		requests:    newCounter("requests_total", "Requests that have passed the limits.", "operation"),
		problems:    newCounter("problems_total", "Refused requests.", "code"),
		outcomes:    newCounter("outcomes_total", "Statuses returned for payments and actions.", "status"),
		inboxEvents: newCounter("inbox_events_total", "Delivered events.", "type"),
		waitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "wait_seconds", Help: "Duration of the requests that may send something.",
			Buckets: []float64{0.1, 0.5, 1, 1.5, 2, 2.2, 2.4, 2.7, 3, 4, 6, 10, 30},
		}),
		batchSize: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "batch_size", Help: "Single payments and actions per signature.", Buckets: prometheus.ExponentialBuckets(1, 4, 5),
		}),
		unreadableDetails: factory.NewCounter(prometheus.CounterOpts{
			Name: "undecrypted_details_total", Help: "Delivered events whose details are encrypted to none of the gateway's keys.",
		}),
		pendingRequests: factory.NewGauge(prometheus.GaugeOpts{Name: "pending_requests", Help: "Requests that wait for the ledger."}),
	}
	// An alert on the increase of a counter misses the first sample of a new series.
	m.outcomes.WithLabelValues(string(types.StatusUnknown))
	m.problems.WithLabelValues(string(client.CodeOverloaded))
	m.problems.WithLabelValues(string(client.CodeNotReady))
	return m
}

func (m *gatewayMetrics) countProblem(code client.Code) {
	m.problems.WithLabelValues(string(code)).Inc()
}

func (m *gatewayMetrics) countOutcomes(results ...run.Result) {
	for index := range results {
		m.outcomes.WithLabelValues(string(results[index].Status)).Inc()
	}
}

// observeWait counts a request as pending until the result is called.
func (m *gatewayMetrics) observeWait() (finish func()) {
	startedAt := time.Now()
	m.pendingRequests.Inc()
	return func() {
		m.pendingRequests.Dec()
		m.waitSeconds.Observe(time.Since(startedAt).Seconds())
	}
}
