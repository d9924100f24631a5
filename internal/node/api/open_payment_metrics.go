package api

import (
	"github.com/prometheus/client_golang/prometheus"

	"marlowe.example/marrow/types"
)

func (s *statusServer) sendOpenPaymentMetrics(sink metricSink, self *types.NodeID) {
	var ownMember string
	if self != nil {
		ownMember = s.config.Ledger.Registry().FindNodeMember(*self)
	}
	all, own := s.config.Ledger.CountOpenPayments(ownMember)
	for kind, counts := range map[types.ItemKind][2]int{types.ItemHold: {all.HoldCount, own.HoldCount}, types.ItemQueued: {all.QueuedCount, own.QueuedCount}} {
		labels := prometheus.Labels{"kind": kind.String()}
		sink.sendMetric(prometheus.GaugeValue, "open_payments", "Holds and queued payments without a final status.", float64(counts[0]), labels)
		sink.sendMetric(prometheus.GaugeValue, "own_open_payments", "Those that the member of this node pays.", float64(counts[1]), labels)
	}
	closedCounts := s.config.History.CountLaterOutcomes()
	for _, outcome := range []types.Outcome{types.OutcomeSettled, types.OutcomeRejectedByPayee, types.OutcomeCanceled, types.OutcomeTimedOut} {
		sink.sendMetric(prometheus.CounterValue, "closed_payments_total", "Final outcomes of open payments in the blocks that this process has finalized.",
			float64(closedCounts[outcome]), prometheus.Labels{"status": string(outcome.Status())})
	}
}
