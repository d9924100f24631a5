package paycmd

import (
	"context"
	"errors"
	"fmt"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// paymentPlan is the JSON output of "marrow pay --dry-run".
type paymentPlan struct {
	RowCount      int `json:"row_count"`
	RepeatedCount int `json:"repeated_count"`
	// WithheldCount counts the rows beyond the member's limit of open payments.
	WithheldCount int                   `json:"withheld_count,omitzero"`
	Amount        string                `json:"amount"`
	Shortfalls    []shortfall           `json:"insufficient_funds,omitempty"`
	Transfers     []submit.TransferView `json:"transfers"`
	Refusals      []refusalView         `json:"refusals,omitempty"`
}

// refusalView is a payment of a message that would not be sent, and has no outcome of its own.
type refusalView struct {
	ID     string `json:"id"`
	Reason string `json:"reason"`
	Detail string `json:"detail"`
}

// shortfall is a source account whose available balance is less than its remaining rows.
type shortfall struct {
	Account  types.Account `json:"account"`
	Balance  string        `json:"balance"`
	Required string        `json:"required"`
}

// reportPlan prints the remaining rows, and fails if the balances or the key's limits do not cover them.
func (r *paymentRun) reportPlan(ctx context.Context) error {
	if err := r.checkRestrictions(ctx); err != nil {
		return err
	}
	shortfalls, err := r.findShortfalls(ctx)
	if err != nil {
		return err
	}
	remaining := r.ListRemaining()
	plan := paymentPlan{
		RowCount: len(r.Transfers), RepeatedCount: r.SummarizeResults().RepeatedCount,
		Amount: r.formatSum(table.SumAmounts(remaining)), Shortfalls: shortfalls,
		Transfers: submit.BuildTransferViews(remaining, r.Genesis.Decimals),
	}
	for index, result := range r.Results {
		if result.Reason == run.ReasonOpenLimit {
			plan.WithheldCount++
		} else if result.Cause != nil {
			plan.Refusals = append(plan.Refusals,
				refusalView{r.Transfers[index].ID, result.Reason, result.Cause.Error()})
		}
	}
	failures := []error{r.app.PrintResult(plan, func() {
		rows := []app.Row{{"ID", "FROM", "TO", "AMOUNT", "MEMO"}}
		for _, view := range plan.Transfers {
			rows = append(rows, app.Row{view.ID, view.From, view.To, view.Amount, view.Memo})
		}
		r.app.PrintTable(rows...)
		r.app.PrintLine("All %d rows are valid. Without --dry-run, the %d above would be sent, in total %s.",
			plan.RowCount, len(r.RemainingIndexes), plan.Amount)
	})}
	if plan.WithheldCount > 0 {
		failures = append(failures, fmt.Errorf("%d rows would not be sent, because they exceed the limit of open payments", plan.WithheldCount))
	}
	if len(plan.Refusals) > 0 {
		failures = append(failures, fmt.Errorf("%d payments would be refused:\n%s", len(plan.Refusals), r.ListCauses()))
	}
	for _, s := range shortfalls {
		failure := fmt.Errorf("insufficient funds: %v has %s, but its rows need %s", s.Account, s.Balance, s.Required)
		if remaining[0].Kind == types.ItemQueued {
			r.app.PrintNote("Some rows would be queued for %v", failure)
		} else {
			failures = append(failures, failure)
		}
	}
	return errors.Join(failures...)
}

// findShortfalls does not count what the file pays into a source account, because rows settle in any order.
func (r *paymentRun) findShortfalls(ctx context.Context) (shortfalls []shortfall, err error) {
	debits := map[types.Account]*table.Sum{}
	for _, transfer := range r.ListRemaining() {
		if debits[transfer.From] == nil {
			debits[transfer.From] = new(table.Sum)
		}
		debits[transfer.From].AddAmount(transfer.Amount)
	}
	accounts, available, err := r.ReadAvailable(ctx)
	for _, account := range accounts {
		if debits[account].Exceeds(available[account]) {
			shortfalls = append(shortfalls,
				shortfall{account, types.FormatAmount(available[account], r.Genesis.Decimals), r.formatSum(debits[account])})
		}
	}
	return shortfalls, err
}

// checkRestrictions fails if a suspension or a limit of the key would reject a remaining row.
func (r *paymentRun) checkRestrictions(ctx context.Context) error {
	member, err := r.connection.GetMember(ctx, r.Member)
	if err != nil {
		return err
	}
	if member.IsSuspended && len(r.RemainingIndexes) > 0 {
		return fmt.Errorf("%v: member %q cannot pay", types.OutcomeMemberSuspended, r.Member)
	}
	if limit := app.FindElement(member.KeyLimits,
		func(limit apitypes.KeyLimit) bool { return limit.Key == r.key.PublicKey() }); limit != nil {
		return r.checkKeyLimit(limit)
	}
	return nil
}

func (r *paymentRun) checkKeyLimit(described *apitypes.KeyLimit) error {
	decimals := r.Genesis.Decimals
	parseLimit := func(text string) (uint64, error) {
		if text == "" {
			return types.NoAmountLimit, nil
		}
		return types.ParseAmount(text, decimals)
	}
	maxPerTransfer, transferErr := parseLimit(described.MaxPerTransfer)
	dailyRemainder, dailyErr := parseLimit(described.RemainingPerDay)
	if err := errors.Join(transferErr, dailyErr); err != nil {
		return fmt.Errorf("limits of key %v: %w", described.Key, err)
	}
	limit, problems := types.KeyLimit{Accounts: described.Accounts, MaxPerTransfer: maxPerTransfer}, r.NewRowErrors()
	for position, transfer := range r.ListRemaining() {
		if !limit.AllowsTransfer(transfer.From.Number, transfer.Amount) {
			problems.Add(r.RowNumbers[r.RemainingIndexes[position]],
				fmt.Errorf("%v: --key may not pay %s from %v; 'marrow member keys %s' shows its limits",
					types.OutcomeKeyLimitExceeded, types.FormatAmount(transfer.Amount, decimals), transfer.From,
					r.Member))
		}
	}
	if sum := table.SumAmounts(r.ListRemaining()); described.RemainingPerDay != "" && sum.Exceeds(dailyRemainder) {
		dailyErr = fmt.Errorf("%v: --key has %s left of its daily limit of %s, but the rows need %s",
			types.OutcomeKeyLimitExceeded, described.RemainingPerDay, described.MaxPerDay, r.formatSum(sum))
	}
	return errors.Join(problems.Err(), dailyErr)
}
