// Package view prints the ledger's records for several commands.
package view

import (
	"fmt"
	"strings"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/types"
)

func PrintMember(a *app.App, member *client.Member) {
	rows := []app.Row{{"Member:", member.Name}, {"Accounts:", fmt.Sprintf("%s/0 to %[1]s/%d", member.Name, member.AccountCount-1)}, {"Owner key:", member.OwnerKey}}
	for _, key := range member.PaymentKeys {
		rows = append(rows, app.Row{"Payment key:", FormatPaymentKey(key, member.KeyLimits)})
	}
	if member.DecryptionKey != (types.PublicKey{}) {
		rows = append(rows, app.Row{"Decryption key:", member.DecryptionKey})
	}
	if member.IsSuspended {
		rows = append(rows, app.Row{"Suspended:", "it cannot pay until a resume proposal passes"})
	}
	a.PrintTable(rows...)
}

// FormatPaymentKey returns key with its element of limits.
func FormatPaymentKey(key types.PublicKey, limits []client.KeyLimit) string {
	limit := app.FindElement(limits, func(limit client.KeyLimit) bool { return limit.Key == key })
	if limit == nil {
		return key.String()
	}
	var parts, ranges []string
	for _, accounts := range limit.Accounts {
		if accounts.First == accounts.Last {
			ranges = append(ranges, fmt.Sprint(accounts.First))
		} else {
			ranges = append(ranges, fmt.Sprintf("%d-%d", accounts.First, accounts.Last))
		}
	}
	if len(ranges) > 0 {
		parts = append(parts, "from accounts "+strings.Join(ranges, ","))
	}
	if limit.MaxPerTransfer != "" {
		parts = append(parts, limit.MaxPerTransfer+" per transfer")
	}
	if limit.MaxPerDay != "" {
		parts = append(parts, limit.MaxPerDay+" per day")
	}
	return fmt.Sprintf("%v (%s)", key, strings.Join(parts, ", "))
}
