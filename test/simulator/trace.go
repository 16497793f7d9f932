package simulator

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"
)

// clockHandler stamps log records with the virtual time.
type clockHandler struct {
	slog.Handler
	simulation *simulation
}

func (h clockHandler) Handle(ctx context.Context, record slog.Record) error {
	record.Time = time.Unix(0, 0).UTC().Add(h.simulation.now)
	return h.Handler.Handle(ctx, record)
}

func (h clockHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return clockHandler{h.Handler.WithAttrs(attributes), h.simulation}
}

func (s *simulation) describeNodes() string {
	var text strings.Builder
	fmt.Fprintf(&text, "committed configuration: %v\n", s.history.getConfiguration())
	for _, n := range s.nodes {
		fmt.Fprintf(&text, "node %d: log {%v}, known {%v}", n.id, n.disk.log, n.identity.GetConfiguration().GetPosition())
		if n.process != nil {
			fmt.Fprintf(&text, ", applied {%v}, %+v", n.process.applied.GetPosition(), n.process.status)
		}
		text.WriteByte('\n')
	}
	return text.String()
}
