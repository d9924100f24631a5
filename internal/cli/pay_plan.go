package cli

import (
	"context"
	"errors"
	"fmt"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// paymentPlan is the JSON output of "marrow pay --dry-run".
type paymentPlan struct {
	RowCount      int            `json:"row_count"`
	RepeatedCount int            `json:"repeated_count"`
	Amount        string         `json:"amount"`
	Shortfalls    []shortfall    `json:"insufficient_funds,omitempty"`
	Transfers     []transferView `json:"transfers"`
}

// shortfall is a source account whose balance is less than its remaining rows.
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
	plan := paymentPlan{
		RowCount: len(r.Transfers), RepeatedCount: len(r.Transfers) - len(r.remaining), Amount: r.formatSum(payfile.SumAmounts(r.remaining)),
		Shortfalls: shortfalls, Transfers: buildTransferViews(r.remaining, r.connection.config.Genesis.Decimals),
	}
	failures := []error{r.app.printResult(plan, func() {
		rows := []row{{"ID", "FROM", "TO", "AMOUNT", "MEMO"}}
		for _, view := range plan.Transfers {
			rows = append(rows, row{view.ID, view.From, view.To, view.Amount, view.Memo})
		}
		r.app.printTable(rows...)
		r.app.printLine("All %d rows are valid. Without --dry-run, the %d above would be sent, in total %s.", plan.RowCount, len(r.remaining), plan.Amount)
	})}
	for _, s := range shortfalls {
		failures = append(failures, fmt.Errorf("insufficient funds: %v has %s, but its rows need %s", s.Account, s.Balance, s.Required))
	}
	return errors.Join(failures...)
}

// findShortfalls does not count what the file pays into a source account, because rows settle in any order.
func (r *paymentRun) findShortfalls(ctx context.Context) (shortfalls []shortfall, err error) {
	var accounts []types.Account
	debits := map[types.Account]*payfile.Sum{}
	for _, transfer := range r.remaining {
		if debits[transfer.From] == nil {
			accounts, debits[transfer.From] = append(accounts, transfer.From), new(payfile.Sum)
		}
		debits[transfer.From].AddAmount(transfer.Amount)
	}
	if len(accounts) == 0 {
		return nil, nil
	}
	response, err := r.connection.GetBalances(ctx, client.BalancesRequest{Accounts: accounts})
	if err != nil {
		return nil, err
	}
	for index, account := range accounts {
		balance, err := types.ParseAmount(response.Balances[index], r.connection.config.Genesis.Decimals)
		if err != nil {
			return nil, fmt.Errorf("balance of %v: %w", account, err)
		}
		if debits[account].Exceeds(balance) {
			shortfalls = append(shortfalls, shortfall{account, response.Balances[index], r.formatSum(debits[account])})
		}
	}
	return shortfalls, nil
}

// checkRestrictions fails if a suspension or a limit of the key would reject a remaining row.
func (r *paymentRun) checkRestrictions(ctx context.Context) error {
	member, err := r.connection.GetMember(ctx, r.member)
	if err != nil {
		return err
	}
	if member.IsSuspended && len(r.remaining) > 0 {
		return fmt.Errorf("%v: member %q cannot pay", types.OutcomeMemberSuspended, r.member)
	}
	if limit := findElement(member.KeyLimits, func(limit apitypes.KeyLimit) bool { return limit.Key == r.key.PublicKey() }); limit != nil {
		return r.checkKeyLimit(limit)
	}
	return nil
}

func (r *paymentRun) checkKeyLimit(described *apitypes.KeyLimit) error {
	decimals := r.connection.config.Genesis.Decimals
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
	for position, transfer := range r.remaining {
		if !limit.AllowsTransfer(transfer.From.Number, transfer.Amount) {
			problems.Add(r.RowNumbers[r.remainingIndexes[position]], fmt.Errorf("%v: --key may not pay %s from %v; 'marrow member keys %s' shows its limits",
				types.OutcomeKeyLimitExceeded, types.FormatAmount(transfer.Amount, decimals), transfer.From, r.member))
		}
	}
	if sum := payfile.SumAmounts(r.remaining); described.RemainingPerDay != "" && sum.Exceeds(dailyRemainder) {
		dailyErr = fmt.Errorf("%v: --key has %s left of its daily limit of %s, but the rows need %s",
			types.OutcomeKeyLimitExceeded, described.RemainingPerDay, described.MaxPerDay, r.formatSum(sum))
	}
	return errors.Join(problems.Err(), dailyErr)
}
