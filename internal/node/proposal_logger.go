package node

import (
	"log/slog"
	"slices"

	"marlowe.example/marrow/internal/ledger"
)

// proposalLogger logs each status of a proposal that affects the node's member.
type proposalLogger struct {
	logger    *slog.Logger
	getMember func() string
	// revision is that of the last registry read, and statuses has the logged statuses of its proposals.
	revision uint64
	statuses map[uint64]ledger.ProposalStatus
	// firstHeight is that of the first block read. An earlier process has logged the decisions before it.
	firstHeight uint64
}

func newProposalLogger(logger *slog.Logger, getMember func() string) *proposalLogger {
	return &proposalLogger{logger: logger, getMember: getMember}
}

func (l *proposalLogger) handleFinalized(finalized *ledger.Finalized) {
	registry := finalized.Result.Registry
	if l.firstHeight == 0 {
		l.firstHeight = registry.Height
	}
	if registry.Revision == l.revision {
		return
	}
	member, statuses := l.getMember(), map[uint64]ledger.ProposalStatus{}
	for index := range registry.Proposals {
		p := &registry.Proposals[index]
		if p.EndHeight < l.firstHeight || !slices.Contains(registry.ListAffectedMembers(p), member) {
			continue
		}
		if statuses[p.Number] = p.Status; l.statuses[p.Number] != p.Status {
			l.logger.Warn("a proposal affects this member", "member", member, "proposal", p.Number, "kind", p.Kind,
				"status", p.Status, "creator", p.Creator, "end_height", p.EndHeight)
		}
	}
	l.revision, l.statuses = registry.Revision, statuses
}
