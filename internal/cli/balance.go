package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/safetext"
	"marlowe.example/marrow/types"
)

// balanceResult has the balance of Account, or the sum of the Accounts of Member.
type balanceResult struct {
	client.AtBlock
	Account  types.Account    `json:"account,omitzero"`
	Member   string           `json:"member,omitzero"`
	Balance  string           `json:"balance"`
	IsProven bool             `json:"proven"`
	Accounts []accountBalance `json:"accounts,omitzero"`
}

type accountBalance struct {
	Account types.Account `json:"account"`
	Balance string        `json:"balance"`
}

func parseSelectorArgument(text string) (types.AccountSelector, error) {
	selector, err := types.ParseAccountSelector(text)
	if err != nil {
		return selector, newUsageError("ACCOUNT must be MEMBER, MEMBER/NUMBER, or 'MEMBER/*' in quotes: %w", err)
	}
	return selector, nil
}

func (a *app) newBalanceCommand() *cobra.Command {
	var height *uint64
	var isCSV bool
	command := a.newCommand("balance ACCOUNT", "Show the finalized balance of an account, or of all in 'MEMBER/*'", func(ctx context.Context, arguments []string) error {
		selector, err := parseSelectorArgument(arguments[0])
		if err != nil {
			return err
		}
		if isCSV && a.isJSON {
			return newUsageError("--json contradicts --csv")
		}
		printText := a.printBalance
		if isCSV {
			printText = a.printBalanceCSV
		}
		return runQuery(ctx, a, func(c *connection, ctx context.Context) (result *balanceResult, err error) {
			if err := a.selectReadTrust(ctx, c); err != nil {
				return nil, err
			}
			if selector.IsWildcard {
				result, err = c.readMemberBalance(ctx, selector.Member, height)
			} else {
				result, err = c.readAccountBalance(ctx, selector.Account(), height)
			}
			if err == nil && !result.IsProven {
				a.printUnprovenNote("The balance")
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

// printUnprovenNote tells the user that no proof covers subject.
func (a *app) printUnprovenNote(subject string) {
	reason := "proofs need a node of this release, and before the last 18 undisputed blocks at most 1,024 entries since protocol version 4, all at that node"
	if a.genesisPath == "" {
		reason = "proofs need --genesis FILE"
	}
	a.printNote("%s is the node's unproven claim: %s.", subject, reason)
}

func (c *connection) readAccountBalance(ctx context.Context, account types.Account, height *uint64) (result *balanceResult, err error) {
	var balance *client.Balance
	if height == nil {
		balance, err = c.GetBalance(ctx, account)
	} else {
		balance, err = c.GetBalanceAt(ctx, account, *height)
	}
	if err != nil {
		return nil, err
	}
	return &balanceResult{AtBlock: balance.AtBlock, Account: balance.Account, Balance: balance.Balance, IsProven: balance.IsProven}, nil
}

func (c *connection) readMemberBalance(ctx context.Context, member string, height *uint64) (*balanceResult, error) {
	balances, err := c.GetMemberBalances(ctx, member, height)
	if err != nil {
		return nil, err
	}
	result := &balanceResult{AtBlock: balances.AtBlock, Member: member, IsProven: balances.IsProven, Accounts: make([]accountBalance, len(balances.Balances))}
	var total uint64
	var decimals uint8
	for number, balance := range balances.Balances {
		decimals = types.CountDecimals(balance)
		amount, err := types.ParseAmount(balance, decimals)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", client.ErrInvalidResponse, err)
		}
		total += amount
		result.Accounts[number] = accountBalance{types.Account{Member: member, Number: uint32(number)}, balance}
	}
	result.Balance = types.FormatAmount(total, decimals)
	return result, nil
}

func (a *app) printBalance(result *balanceResult) {
	selector := types.SelectAccount(result.Account)
	if result.Member != "" {
		selector = types.SelectMember(result.Member)
		rows := []row{{"ACCOUNT", "BALANCE"}}
		for _, account := range result.Accounts {
			rows = append(rows, row{account.Account, account.Balance})
		}
		a.printTable(rows...)
	}
	a.printLine("%v has %s at %s", selector, result.Balance, formatBlock(result.AtBlock))
}

func (a *app) printBalanceCSV(result *balanceResult) {
	accounts := result.Accounts
	if result.Member == "" {
		accounts = []accountBalance{{result.Account, result.Balance}}
	}
	height, isDisputed := strconv.FormatUint(result.Height, 10), strconv.FormatBool(result.IsDisputed)
	// The printer records a failed write.
	_ = writeBuffered(a, func(output io.Writer) error {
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
