package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"marlowe.example/marrow/types"
)

func (c *Cluster) writeTrace(format string, arguments ...any) {
	if c.config.Trace != nil {
		fmt.Fprintf(c.config.Trace, "%9.4f %s\n", c.Elapsed().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// recordEvent counts and traces an event that concerns subjects.
func (c *Cluster) recordEvent(name string, subjects ...any) {
	c.Counters[name]++
	c.writeTrace("* %s %v", name, subjects)
}

// logHandler writes a replica's log to the trace. It also reports a correct node
// that treats another correct node as faulty, which only the log shows.
type logHandler struct{ *process }

func (h logHandler) Enabled(_ context.Context, level slog.Level) bool {
	return !h.isStopped && (level >= slog.LevelWarn || h.cluster.config.Trace != nil)
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	line, isFalseBlock := record.Message, false
	for attribute := range record.Attrs {
		line += " " + attribute.String()
		if node, isNode := attribute.Value.Any().(types.NodeID); isNode && strings.HasPrefix(record.Message, "ignoring a node") {
			isFalseBlock = h.host.isCorrect() && node < types.FirstObserverID && !h.cluster.config.Byzantine.Has(node)
		}
	}
	h.cluster.writeTrace("%v %s", h.host, line)
	if isFalseBlock {
		h.cluster.reportViolation(PropertyNoFalseBlock, "%v: %s", h.host, line)
	}
	return nil
}

func (h logHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h logHandler) WithGroup(string) slog.Handler { return h }
