package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
)

func (a *app) newValidatorCommand() *cobra.Command {
	return newGroup("validator", "List and register validators, and manage their deposits",
		a.newCommand("list", "List every validator ever registered", a.listValidators))
}

func (a *app) listValidators(ctx context.Context, _ []string) error {
	return runQuery(ctx, a, (*connection).ListValidators, func(list *client.ValidatorList) {
		header := row{"INDEX", "MEMBER", "STATUS", "DEPOSIT", "STAKE", "PARTICIPATION", "PAYOUT_HEIGHT", "ADDRESSES"}
		printList(&a.printer, list.AtBlock, header, list.Validators, func(v client.Validator) row {
			var payoutHeight any = "-"
			if v.PayoutHeight > 0 {
				payoutHeight = v.PayoutHeight
			}
			return row{v.Index, v.Member, v.Status, v.Deposit, v.Stake, formatPercent(v.Participation), payoutHeight, strings.Join(v.Addresses, ",")}
		})
		a.printLine("Total stake in era %d: %s", list.Era, list.TotalStake)
	})
}
