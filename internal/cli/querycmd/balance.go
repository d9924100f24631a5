package querycmd

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/safetext"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/types"
)

// BalanceResult has the balance of Account, or the sum of the Accounts of Member.
type BalanceResult struct {
	client.AtBlock
	Account types.Account `json:"account,omitzero"`
	Member  string        `json:"member,omitzero"`
	funds
	IsProven bool             `json:"proven"`
	Accounts []accountBalance `json:"accounts,omitzero"`
}

type accountBalance struct {
	Account types.Account `json:"account"`
	funds
}

// funds has only Balance if the reserved amount is unknown, as for an old height.
type funds struct {
	Balance   string `json:"balance"`
	Reserved  string `json:"reserved,omitzero"`
	Available string `json:"available,omitzero"`
}

func newFunds(balance, reserved string) (result funds, err error) {
	if result = (funds{Balance: balance, Reserved: reserved}); reserved != "" {
		result.Available, err = apitypes.ComputeAvailable(balance, reserved)
	}
	return result, err
}

func (f funds) hasReserved() bool { return f.Reserved != "" && f.Available != f.Balance }

func parseSelectorArgument(text string) (types.AccountSelector, error) {
	selector, err := types.ParseAccountSelector(text)
	if err != nil {
		return selector, app.NewUsageError("ACCOUNT must be MEMBER, MEMBER/NUMBER, or 'MEMBER/*' in quotes: %w", err)
	}
	return selector, nil
}

func NewBalanceCommand(a *app.App) *cobra.Command {
	var height *uint64
	var isCSV bool
	command := a.NewCommand("balance ACCOUNT", "Show the finalized balance of an account, or of all in 'MEMBER/*'", func(ctx context.Context, arguments []string) error {
		selector, err := parseSelectorArgument(arguments[0])
		if err != nil {
			return err
		}
		if isCSV && a.IsJSON {
			return app.NewUsageError("--json contradicts --csv")
		}
		printText := func(result *BalanceResult) { printBalance(a, result) }
		if isCSV {
			printText = func(result *BalanceResult) { printBalanceCSV(a, result) }
		}
		return app.RunQuery(ctx, a, func(c *app.Connection, ctx context.Context) (result *BalanceResult, err error) {
			if err := a.SelectReadTrust(ctx, c); err != nil {
				return nil, err
			}
			if selector.IsWildcard {
				result, err = readMemberBalance(ctx, c, selector.Member, height)
			} else {
				result, err = readAccountBalance(ctx, c, selector.Account(), height)
			}
			if err == nil && !result.IsProven {
				a.PrintUnprovenNote("The balance")
			}
			return result, err
		}, printText)
	})
	command.Flags().Func("height", "read the balance after the block at `HEIGHT` (default the latest)", func(text string) error {
		parsed, err := strconv.ParseUint(text, 10, 64)
		height = &parsed
		return err
	})
	command.Flags().BoolVar(&isCSV, "csv", false, "write CSV with one row per account")
	return command
}

func readAccountBalance(ctx context.Context, c *app.Connection, account types.Account, height *uint64) (result *BalanceResult, err error) {
	var balance *client.Balance
	if height == nil {
		balance, err = c.GetBalance(ctx, account)
	} else {
		balance, err = c.GetBalanceAt(ctx, account, *height)
	}
	if err != nil {
		return nil, err
	}
	return &BalanceResult{AtBlock: balance.AtBlock, Account: balance.Account, IsProven: balance.IsProven,
		funds: funds{balance.Balance, balance.Reserved, balance.Available}}, nil
}

func readMemberBalance(ctx context.Context, c *app.Connection, member string, height *uint64) (*BalanceResult, error) {
	balances, err := c.GetMemberBalances(ctx, member, height)
	if err != nil {
		return nil, err
	}
	result := &BalanceResult{AtBlock: balances.AtBlock, Member: member, IsProven: balances.IsProven, Accounts: make([]accountBalance, len(balances.Balances))}
	var total, totalReserved string
	total, err = sumAmounts(balances.Balances)
	if err == nil && len(balances.Reserved) == len(balances.Balances) {
		totalReserved, err = sumAmounts(balances.Reserved)
	}
	if err == nil {
		result.funds, err = newFunds(total, totalReserved)
	}
	for number := 0; number < len(balances.Balances) && err == nil; number++ {
		account, reserved := &result.Accounts[number], ""
		if totalReserved != "" {
			reserved = balances.Reserved[number]
		}
		account.Account = types.Account{Member: member, Number: uint32(number)}
		account.funds, err = newFunds(balances.Balances[number], reserved)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrInvalidResponse, err)
	}
	return result, nil
}

func sumAmounts(texts []string) (string, error) {
	var total uint64
	var decimals uint8
	for _, text := range texts {
		decimals = types.CountDecimals(text)
		amount, err := types.ParseAmount(text, decimals)
		if err != nil {
			return "", err
		}
		total += amount
	}
	return types.FormatAmount(total, decimals), nil
}

func printBalance(a *app.App, result *BalanceResult) {
	selector := types.SelectAccount(result.Account)
	if result.Member != "" {
		selector = types.SelectMember(result.Member)
		columnCount := 2
		if result.hasReserved() {
			columnCount = 4
		}
		rows := []app.Row{app.Row{"ACCOUNT", "BALANCE", "RESERVED", "AVAILABLE"}[:columnCount]}
		for _, account := range result.Accounts {
			rows = append(rows, app.Row{account.Account, account.Balance, account.Reserved, account.Available}[:columnCount])
		}
		a.PrintTable(rows...)
	}
	a.PrintLine("%v has %s at %s", selector, result.Balance, app.FormatBlock(result.AtBlock))
	if result.hasReserved() {
		a.PrintLine("Holds have reserved %s of it, and %s is available", result.Reserved, result.Available)
	}
}

func printBalanceCSV(a *app.App, result *BalanceResult) {
	accounts := result.Accounts
	if result.Member == "" {
		accounts = []accountBalance{{result.Account, result.funds}}
	}
	height, isDisputed := strconv.FormatUint(result.Height, 10), strconv.FormatBool(result.IsDisputed)
	// The printer records a failed write.
	_ = app.WriteBuffered(a, func(output io.Writer) error {
		record := safetext.AppendCSVRecord(nil, "account", "balance", "height", "disputed")
		for _, account := range accounts {
			record = safetext.AppendCSVRecord(record, account.Account.String(), account.Balance, height, isDisputed)
			if _, err := output.Write(record); err != nil {
				return err
			}
			record = record[:0]
		}
		return nil
	})
}
