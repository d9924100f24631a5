package api

import (
	"crypto/tls"
	"math"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

const maxConcurrentScrapes = 8

type metrics struct {
	handler                      http.Handler
	requests, problems, outcomes *prometheus.CounterVec
	waitSeconds                  prometheus.Histogram
}

func newMetrics(s *Server) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector{&statusServer{s}})
	factory := promauto.With(registry)
	newCounter := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	return &metrics{
		handler:  promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		requests: newCounter("marrow_api_requests_total", "API requests.", "operation"),
		problems: newCounter("marrow_api_problems_total", "Refused requests, transactions and transfers.", "code"),
		outcomes: newCounter("marrow_api_outcomes_total", "Statuses returned to submitters.", "status"),
		waitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "marrow_api_submit_wait_seconds", Help: "Duration of the submissions that wait for outcomes.",
			Buckets: []float64{0.1, 0.5, 1, 1.5, 2, 2.2, 2.4, 2.7, 3, 4, 6, 10, 30},
		}),
	}
}

func (m *metrics) countProblem(problem *apitypes.Problem) {
	if problem != nil {
		m.problems.WithLabelValues(string(problem.Code)).Inc()
	}
}

func (m *metrics) observeSubmission(response *apitypes.SubmitResponse, hasWaited bool, duration time.Duration) {
	counts := make(map[types.Status]float64)
	for _, result := range response.Results {
		m.countProblem(result.Error)
		for index := range result.Outcomes {
			m.countProblem(result.Outcomes[index].Error)
			counts[result.Outcomes[index].Status]++
		}
	}
	delete(counts, "")
	for status, count := range counts {
		m.outcomes.WithLabelValues(string(status)).Add(count)
	}
	if hasWaited {
		m.waitSeconds.Observe(duration.Seconds())
	}
}

// MeasureCertificateValidity returns the seconds until the served certificate expires. config may be nil.
func MeasureCertificateValidity(config *tls.Config) float64 {
	if config != nil && config.GetCertificate != nil {
		if certificate, err := config.GetCertificate(nil); err == nil {
			return time.Until(certificate.Leaf.NotAfter).Seconds()
		}
	}
	return math.Inf(1)
}

// statusCollector derives metrics from one status per scrape.
type statusCollector struct{ server *statusServer }

// Describe sends nothing, which makes the collector unchecked: the node has no status yet at registration.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	status, sink := c.server.buildStatus(), metricSink(output)
	for _, state := range []apitypes.State{apitypes.StateRecovering, apitypes.StateActive, apitypes.StateStandby, apitypes.StateObserver, apitypes.StateHalted} {
		sink.sendMetric(prometheus.GaugeValue, "state", "1 for the node's current state.", convertBool(status.State == state), prometheus.Labels{"state": string(state)})
	}
	sink.sendGauge("ready", "1 if /readyz succeeds.", convertBool(status.IsReady))
	sink.sendGauge("history_complete", "1 if no ID, index or archived block is missing.", convertBool(status.IsHistoryComplete))
	sink.sendHistoryGauges(status.HistoryStatus)
	sink.sendArchiveNodeGauges(status)
	sink.sendDiagnosisMetrics(status)
	sink.sendFencingGauges(status.Fencing)
	c.server.sendOpenPaymentMetrics(sink, status.NodeID)
	sink.sendGauge("fork_reported", "1 if the node has a fork report.", convertBool(c.server.config.Node.GetForkReport() != nil))
	sink.sendGauge("api_certificate_remaining_seconds", "Time until the API's certificate expires, or +Inf without TLS.",
		MeasureCertificateValidity(c.server.config.TLS))
	sink.sendGauge("slot_seconds", "Duration of a slot.", c.server.config.Genesis.SlotDuration().Seconds())
	sink.sendGauge("finalized_height", "Height of the last finalized block.", float64(status.Finalized.Height))
	finalityAge, _ := c.server.getFinalityAge()
	sink.sendGauge("finality_age_seconds", "Time since the last finalized block's time, or since its arrival if that time is ahead.", finalityAge.Seconds())
	sink.sendGauge("era", "Era of the last finalized block.", float64(status.Finalized.Era))
	sink.sendGauge("peers", "Connected peers.", float64(status.PeerCount))
	sink.sendGauge("peer_height", "Highest finalized height that a peer claims.", float64(status.PeerHeight))
	sink.sendGauge("connected_stake_ratio", "Share of stake of this node and its connected peers.", status.ConnectedStakeRatio)
	sink.sendGauge("duplicated_stake_ratio", "Share of stake whose key runs in more than one instance.", status.DuplicatedStakeRatio)
	sink.sendGauge("clock_offset_seconds", "Local clock minus the network's.", status.ClockOffsetSeconds)
	sink.sendGauge("disk_available_bytes", "Available space on the data directory's file system.", float64(status.DiskAvailableBytes))
	sink.sendGauge("disk_size_bytes", "Size of the data directory's file system.", float64(status.DiskTotalBytes))
	sink.sendGauge("pending_transfers", "Accepted IDs without a final status.", float64(status.PendingTransferCount))
	sink.sendGauge("mempool_transactions", "Transactions that wait for a block.", float64(status.MempoolTransactionCount))
	sink.sendGauge("pending_evidence", "Evidence records that wait for a block.", float64(status.PendingEvidenceCount))
	sink.sendCounter("missed_votes_total", "Finalized blocks that recorded no vote of this validator.", status.MissedVoteCount)
	sink.sendCounter("view_timeouts_total", "Views that timed out.", status.ViewTimeoutCount)
	sink.sendCounter("peer_received_bytes_total", "Bytes received from peers.", status.PeerBytesReceived)
	sink.sendCounter("peer_sent_bytes_total", "Bytes sent to peers.", status.PeerBytesSent)

	sink.sendGovernanceGauges(c.server.config.Ledger.Registry(), status.NodeID)
	counts := map[ledger.ValidatorStatus]float64{ledger.StatusPending: 0, ledger.StatusActive: 0, ledger.StatusUnbonding: 0, ledger.StatusWithdrawn: 0, ledger.StatusSlashed: 0, ledger.StatusReplaced: 0}
	for _, validator := range c.server.config.Ledger.Registry().Validators {
		counts[validator.Status]++
	}
	for validatorStatus, count := range counts {
		sink.sendMetric(prometheus.GaugeValue, "validators", "Registered validators.", count, prometheus.Labels{"status": string(validatorStatus)})
	}
}

type metricSink chan<- prometheus.Metric

func (s metricSink) sendMetric(valueType prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("marrow_"+name, help, nil, labels), valueType, value)
}

func (s metricSink) sendGauge(name, help string, value float64) {
	s.sendMetric(prometheus.GaugeValue, name, help, value, nil)
}

func (s metricSink) sendCounter(name, help string, value uint64) {
	s.sendMetric(prometheus.CounterValue, name, help, float64(value), nil)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
