package paycmd

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// resolutionSummary is the JSON output of a resolution with --ids-file. Its counts add up to the number of IDs.
type resolutionSummary struct {
	// EndedCount counts the payments that have ended as the command asks, now or before.
	EndedCount   int `json:"ended_count"`
	OtherCount   int `json:"other_count"`
	OpenCount    int `json:"open_count"`
	UnknownCount int `json:"unknown_count"`
	// Exceptions are the payments that EndedCount omits.
	Exceptions []resolutionException `json:"exceptions"`
}

type resolutionException struct {
	ID     string       `json:"id"`
	Status types.Status `json:"status"`
	// Reason is that of a rejected payment, or for an open one that of its rejected resolution. An unknown ID may have a hint.
	Reason string `json:"reason,omitzero"`
}

// maxResolvedIDs bounds the memory for the receipts of one command.
const maxResolvedIDs = 1 << 18

// readExactIDs returns the distinct lines of input that are not empty. It keeps spaces, which distinguish IDs.
func readExactIDs(input io.Reader) (ids []string, _ error) {
	isListed, scanner := map[string]bool{"": true}, bufio.NewScanner(table.DecodeText(input, nil))
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		id := scanner.Text()
		if isListed[id] {
			continue
		} else if err := types.ValidateID(id); err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		} else if len(ids) == maxResolvedIDs {
			return nil, fmt.Errorf("the file has more than %d IDs: split it", maxResolvedIDs)
		}
		ids, isListed[id] = append(ids, id), true
	}
	return ids, scanner.Err()
}

// resolvePayments sends nothing if one of ids is not a payment that key may end.
func (r *resolution) resolvePayments(ctx context.Context, c *app.Connection, key types.Signer, ids []string) error {
	var lookups []client.Lookup
	err := submit.ConfirmRefusal(ctx, r.app, c, func() error {
		if err := r.identifySigner(ctx, c, key); err != nil {
			return err
		}
		return c.ReadCurrent(ctx, func() (isConclusive bool, err error) {
			lookups, err = r.lookUpPayments(ctx, c, ids)
			return !slices.ContainsFunc(lookups, func(lookup client.Lookup) bool { return lookup.Receipt == nil }), err
		})
	})
	if err != nil {
		return err
	}
	var items []types.Transfer
	var openIndexes []int
	var openIDs []string
	for index, lookup := range lookups {
		if lookup.Status.IsOpen() {
			item, err := r.buildItem(lookup.Receipt.ID, app.GenerateID())
			if err != nil {
				return err
			}
			items, openIndexes, openIDs = append(items, item), append(openIndexes, index), append(openIDs, lookup.ID)
		}
	}
	outcomes, err := c.Pay(ctx, key, items, func(int) { c.ResetTimeout() })
	var latest []client.Lookup
	if err == nil {
		latest, err = r.lookUpPayments(ctx, c, openIDs)
	}
	if err != nil {
		return markUnfinishedResolution(err)
	}
	refusals := make([]string, len(ids))
	for position, index := range openIndexes {
		if lookups[index], refusals[index] = latest[position], outcomes[position].Reason; refusals[index] == "" && latest[position].Status.IsOpen() {
			lookups[index].Status = types.StatusUnknown // The resolution has expired, or this node is behind.
		}
	}
	return r.reportPayments(lookups, refusals)
}

func (r *resolution) reportPayments(lookups []client.Lookup, refusals []string) error {
	summary, rows := resolutionSummary{Exceptions: []resolutionException{}}, []app.Row{{"ID", "STATUS", "REASON"}}
	for index, lookup := range lookups {
		exception := resolutionException{ID: lookup.ID, Status: lookup.Status}
		switch {
		case lookup.Status.IsOpen():
			summary.OpenCount, exception.Reason = summary.OpenCount+1, refusals[index]
		case !lookup.Status.IsFinal():
			if summary.UnknownCount++; strings.TrimSpace(lookup.ID) != lookup.ID {
				exception.Reason = fmt.Sprintf("the line is %q, and its spaces are part of the ID", lookup.ID)
			}
		case r.hasOutcome(lookup.Receipt):
			summary.EndedCount++
			continue
		default:
			summary.OtherCount++
			exception.Reason = run.FormatReason(lookup.Receipt.Reason, run.GetPayeeReason(lookup.Receipt))
		}
		summary.Exceptions, rows = append(summary.Exceptions, exception), append(rows, app.Row{exception.ID, exception.Status, exception.Reason})
	}
	outputErr := r.app.PrintResult(summary, func() {
		if len(summary.Exceptions) > 0 {
			r.app.PrintTable(rows...)
		}
		r.app.PrintLine("%d of %d payments are %s; receipts verified", summary.EndedCount, len(lookups), r.outcome)
	})
	switch {
	case summary.UnknownCount > 0:
		return markUnfinishedResolution(errors.Join(fmt.Errorf("%d IDs have no outcome", summary.UnknownCount), outputErr))
	case outputErr != nil:
		return outputErr
	case summary.OpenCount > 0:
		return app.WithExitCode(app.ExitOpenPayment, fmt.Errorf("%d payments are still open, because their %v was rejected", summary.OpenCount, r.Kind))
	case summary.OtherCount > 0:
		return fmt.Errorf("%d payments have ended otherwise", summary.OtherCount)
	}
	return nil
}
