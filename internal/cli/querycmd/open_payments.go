package querycmd

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/safetext"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/payment/statement"
	"marlowe.example/marrow/types"
)

const (
	openPaymentPageSize = 1000
	// openPaymentLayout has fixed widths, because aligning to the content would need all pages in memory.
	openPaymentLayout = "%-18s  %-18s  %16s  %8s  %-24s  %8s  %-26s  %s"
)

// openPaymentListing is one run of "marrow holds" or "marrow queue".
type openPaymentListing struct {
	app                           *app.App
	kind                          types.ItemKind
	selector                      types.AccountSelector
	isIncoming, isOutgoing, isCSV bool
	// maxCount is 0 for no limit.
	maxCount uint
	count    uint
}

func NewHoldsCommand(a *app.App) *cobra.Command {
	return newOpenPaymentsCommand(a, types.ItemHold, "holds ACCOUNT", "List the open holds from and to an account, or all in 'MEMBER/*'")
}

func NewQueueCommand(a *app.App) *cobra.Command {
	const summary = "List the queued payments from and to an account, or all in 'MEMBER/*', in the order of their queues"
	return newOpenPaymentsCommand(a, types.ItemQueued, "queue ACCOUNT", summary)
}

func newOpenPaymentsCommand(a *app.App, kind types.ItemKind, usage, summary string) *cobra.Command {
	l := &openPaymentListing{app: a, kind: kind}
	command := a.NewCommand(usage, summary, func(ctx context.Context, arguments []string) (err error) {
		if l.selector, err = parseEntrySelector(a, arguments[0]); err != nil {
			return err
		}
		if l.isCSV && a.IsJSON {
			return app.NewUsageError("--json contradicts --csv")
		}
		if !l.isIncoming && !l.isOutgoing {
			l.isIncoming, l.isOutgoing = true, true
		}
		return a.CallNodes(ctx, func(ctx context.Context, c *app.Connection) error {
			if err := a.SelectReadTrust(ctx, c); err != nil {
				return err
			}
			c.PrintsDisputed = true
			return app.WriteBuffered(a, func(output io.Writer) error { return l.writeList(ctx, c, output) })
		})
	})
	flags := command.Flags()
	flags.BoolVar(&l.isIncoming, "incoming", false, "list only the payments to ACCOUNT")
	flags.BoolVar(&l.isOutgoing, "outgoing", false, "list only the payments from ACCOUNT")
	flags.BoolVar(&l.isCSV, "csv", false, "write CSV with one row per payment")
	flags.UintVar(&l.maxCount, "limit", 0, "list at most `COUNT` payments (default all)")
	a.AddTimeZoneFlag(command)
	return command
}

// writeList writes the outgoing payments, and then the incoming ones. A failure of the first request leaves no output.
func (l *openPaymentListing) writeList(ctx context.Context, c *app.Connection, output io.Writer) error {
	query := client.OpenPaymentQuery{Kind: l.kind, IsIncoming: !l.isOutgoing}
	query.Account, query.Member = statement.SplitSelector(l.selector)
	for isFirst := true; ; isFirst = false {
		if query.Limit = openPaymentPageSize; l.maxCount > 0 {
			query.Limit = int(min(l.maxCount-l.count, openPaymentPageSize))
		}
		var page *client.OpenPaymentList
		err := c.ReadQuery(ctx, func() (isConclusive bool, err error) {
			page, err = c.ListOpenPayments(ctx, query)
			return true, err
		})
		if err == nil && isFirst {
			err = l.writeHeader(output)
		}
		if err == nil {
			err = l.writePage(c, output, page.Payments, query.IsIncoming)
		}
		if err != nil {
			return err
		}
		isComplete := page.NextCursor == "" && query.IsIncoming == l.isIncoming
		if isComplete || (l.maxCount > 0 && l.count >= l.maxCount) {
			return l.writeFooter(output, page.AtBlock, isComplete)
		}
		query.Cursor, query.IsIncoming = page.NextCursor, query.IsIncoming || page.NextCursor == ""
	}
}

func (l *openPaymentListing) writeHeader(output io.Writer) (err error) {
	switch {
	case l.app.IsJSON:
		_, err = io.WriteString(output, `{"payments":[`)
	case l.isCSV:
		_, err = output.Write(safetext.AppendCSVRecord(nil, "from", "to", "amount", "priority", "deadline", "height", "id", "memo"))
	default:
		err = app.WriteTextLine(output, openPaymentLayout, "FROM", "TO", "AMOUNT", "PRIORITY", "DEADLINE", "HEIGHT", "ID", "MEMO")
	}
	return err
}

func (l *openPaymentListing) writePage(c *app.Connection, output io.Writer, payments []client.Event, isIncoming bool) error {
	// A slow reader of the output, such as a pager, is not a timeout.
	defer c.SuspendTimeout()()
	for index := range payments {
		payment := &payments[index]
		if isIncoming && l.isOutgoing && l.selector.Matches(payment.From) {
			continue // It is among the outgoing ones.
		}
		if err := l.writePayment(output, payment); err != nil {
			return err
		}
		l.count++
	}
	return nil
}

func (l *openPaymentListing) writePayment(output io.Writer, payment *client.Event) error {
	if l.app.IsJSON {
		prefix := ",\n{"
		if l.count == 0 {
			prefix = "\n{"
		}
		return statement.WriteJSONFields(output, prefix, payment, "}")
	}
	from, to, id, memo, priority := payment.From.String(), payment.To.String(), payment.ID, payment.Memo, ""
	deadline, height := app.FormatTimeIn(payment.Deadline.Time(), l.app.TimeZone), strconv.FormatUint(payment.Height, 10)
	if l.kind == types.ItemQueued {
		priority = strconv.Itoa(int(payment.Priority))
	}
	if !l.isCSV {
		return app.WriteTextLine(output, openPaymentLayout, from, to, payment.Amount, priority, deadline, height, id, memo)
	}
	if l.app.IsTerminal {
		id, memo = safetext.EscapeTerminal(id), safetext.EscapeTerminal(memo)
	}
	_, err := output.Write(safetext.AppendCSVRecord(nil, from, to, payment.Amount, priority, deadline, height, id, memo))
	return err
}

// writeFooter gets the block of the last page. Payments can open and end between two pages.
func (l *openPaymentListing) writeFooter(output io.Writer, at client.AtBlock, isComplete bool) error {
	if l.app.IsJSON {
		return statement.WriteJSONFields(output, "\n],", struct {
			client.AtBlock
			Count      uint `json:"count"`
			IsComplete bool `json:"complete"`
		}{at, l.count, isComplete}, "}\n")
	}
	summary := fmt.Sprintf("%d open as of %s", l.count, app.FormatBlock(at))
	if !isComplete {
		summary = "The first " + summary
	}
	if l.isCSV {
		l.app.PrintNote("%s", summary)
		return nil
	}
	return app.WriteTextLine(output, "%s", summary)
}
