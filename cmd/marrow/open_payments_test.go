package main

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestHoldsAndQueuesPage(t *testing.T) {
	w := newWorkspace(t)
	program, basePort := w.installFromArchive(), w.findBasePort(8)
	w.startDevnet(program, basePort)
	const acceptOpenPayments = `marrow() { command marrow "$@" || [ $? = 4 ]; }`
	blocks := []string{acceptOpenPayments, w.readShellBlocks("getting-started.md", basePort)[firstClientBlock]}
	output := w.runScript(append(blocks, w.readShellBlocks("holds-and-queues.md", basePort)...)...)
	w.requireSubstrings(strings.Join(strings.Fields(output), " "),
		"reserved at height", "Holds have reserved 40.00 of it", "1 open as of", "rejected (rejected_by_payee AC04)",
		`Valid receipt for ID "order-7"`, "queued at height", "canceled at height", "Queued: 2", "Settled: 2 of 2 rows",
		"2 of 2 payments are settled")
}

// TestQueuedFilesGiveThePublishedResultOfProjectUbin pays each bank's file from a new account with its opening balance.
func TestQueuedFilesGiveThePublishedResultOfProjectUbin(t *testing.T) {
	vector := testnet.ReadUbinVector(t)
	c := startCluster(t, 4)
	const decimals, accountNumber = 2, 100
	formatAccount := func(bank int) string { return fmt.Sprintf("member%d/%d", bank, accountNumber) }
	formatKeyFlag := func(bank int) string { return fmt.Sprintf(" --key members/member%d.key", bank) }
	var commands []string
	for bank, balance := range vector.OpeningBalances {
		c.runMarrow(0, "account open"+formatKeyFlag(bank))
		c.runMarrow(0, "transfer"+formatKeyFlag(bank), "--to", formatAccount(bank), "--amount", types.FormatAmount(balance, decimals))
		rows := []string{"id,to,amount"}
		for index, payment := range vector.Payments {
			if payment.Payer == bank {
				rows = append(rows, fmt.Sprintf("ubin-%d,%s,%s", index, formatAccount(payment.Payee), types.FormatAmount(payment.Amount, decimals)))
			}
		}
		c.writeFile(fmt.Sprintf("bank%d.csv", bank), strings.Join(rows, "\n")+"\n")
		commands = append(commands, fmt.Sprintf("pay bank%d.csv --queue 1h --from %s", bank, formatAccount(bank))+formatKeyFlag(bank))
	}
	// Whether a bank's run ends with open rows depends on the progress of the others.
	c.runScript(fmt.Sprintf(`payFile() { %q "$@" || [ $? = 4 ]; }`, marrowPath),
		"payFile "+strings.Join(commands, " &\npayFile ")+" &", "for job in $(jobs -p); do wait $job; done")
	for bank, settledCount := range vector.SettledCounts {
		rowCount := strings.Count(c.readFile(fmt.Sprintf("bank%d.csv", bank)), "\n") - 1
		expectedCode, balance := app.ExitOpenPayment, types.FormatAmount(vector.FinalBalances[bank], decimals)
		if rowCount == settledCount {
			expectedCode = app.ExitSuccess
		}
		c.requireFields(c.runJSON(expectedCode, commands[bank]),
			jsonObject{"settled_count": settledCount, "queued_count": rowCount - settledCount, "repeated_count": rowCount})
		c.requireFields(c.runJSON(0, "balance "+formatAccount(bank)), jsonObject{"balance": balance, "available": balance, "proven": true})
		c.requireFields(c.runJSON(0, "queue --outgoing "+formatAccount(bank)), jsonObject{"count": rowCount - settledCount})
		c.requireReconciledStatements(formatAccount(bank), balance)
	}
}

// requireReconciledStatements checks that no running balance of account is negative, and that both formats close with balance.
func (c *cluster) requireReconciledStatements(account, balance string) {
	records, err := csv.NewReader(strings.NewReader(c.runMarrow(0, "statement --csv "+account).stdout)).ReadAll()
	c.requireNoError(err)
	balanceColumn := slices.Index(records[0], "balance")
	for _, record := range records[1:] {
		_, err := types.ParseAmount(record[balanceColumn], types.CountDecimals(balance))
		c.requireNoError(err)
	}
	c.requireEqual("the closing balance of "+account, records[len(records)-1][balanceColumn], balance)
	message := c.runMarrow(0, "statement --format camt.053 --currency EUR "+account).stdout
	c.requireEqual("the closing balance in camt.053", c.listElementTexts(message, "Amt")[1], balance)
	c.writeFile("statement.xml", message)
	c.requireValidMessage("statement.xml", "camt.053.001.08")
}
