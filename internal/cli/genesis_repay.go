package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/payfile"
	"marlowe.example/marrow/internal/cli/successor"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

// repayment is one run of "marrow genesis repay". The ledger's outcomes say what earlier runs have paid.
type repayment struct {
	app        *app
	connection *connection
	member     string
	key        *types.PrivateKey
	// remaining are the transfers without an outcome, in their original order.
	remaining    []types.Transfer
	settledCount int
	// failures are the transfers that are rejected, or whose IDs have other content.
	failures []itemResult
}

func (a *app) newRepayCommand() *cobra.Command {
	var keyPath string
	const summary = "Settle on a successor network the member's transfers that its export has discarded"
	command := a.newCommand("repay DIRECTORY --key FILE", summary, func(ctx context.Context, arguments []string) error {
		key, err := readSigningKey(keyPath)
		if err != nil {
			return err
		}
		// The transfers are due on only this network.
		a.genesisPath = filepath.Join(arguments[0], home.GenesisFile)
		return a.callWithGenesis(ctx, func(ctx context.Context, c *connection) error {
			member, _, err := c.identifyMember(ctx, key.PublicKey())
			if err != nil {
				return err
			}
			isLimit := func(limit client.KeyLimit) bool { return limit.Key == key.PublicKey() }
			if member.IsSuspended || findElement(member.KeyLimits, isLimit) != nil {
				return fmt.Errorf("member %s is suspended or --key has a limit, and a rejection would use up its ID", member.Name)
			}
			r := &repayment{app: a, connection: c, member: member.Name, key: key, failures: []itemResult{}}
			if err := r.readTransfers(filepath.Join(arguments[0], successor.RepaymentsFile)); err != nil {
				return err
			}
			return a.reportRepayment(r, r.settleTransfers(ctx))
		})
	})
	addKeyFlag(command, &keyPath)
	return command
}

func (r *repayment) readTransfers(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder, lineNumber := json.NewDecoder(file), 1; ; lineNumber++ {
		var transfer types.Transfer
		err := decoder.Decode(&transfer)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err = cmp.Or(err, transfer.Validate()); err != nil {
			return fmt.Errorf("%s, line %d: %w", path, lineNumber, err)
		}
		if transfer.From.Member == r.member {
			r.remaining = append(r.remaining, transfer)
		}
	}
}

// settleTransfers returns once no remaining transfer is funded.
func (r *repayment) settleTransfers(ctx context.Context) error {
	for previousCount := -1; ; previousCount = len(r.remaining) {
		if err := r.removeFinished(ctx); err != nil {
			return err
		}
		if len(r.remaining) == previousCount {
			return errors.New("the node has no outcome for the transfers that were sent")
		}
		funded, err := r.selectFunded(ctx)
		if err != nil || len(funded) == 0 {
			return err
		}
		if _, err := r.connection.Pay(ctx, r.key, funded, func(int) { r.connection.resetTimeout() }); err != nil {
			return err
		}
	}
}

func (r *repayment) removeFinished(ctx context.Context) error {
	ids, outcomes := make([]string, len(r.remaining)), make([]client.Outcome, len(r.remaining))
	for index := range ids {
		ids[index], outcomes[index].Status = r.remaining[index].ID, types.StatusUnknown
	}
	// conflictingTags are those of the message payments that 'marrow pay' has settled here under another ID.
	var conflictingTags sync.Map
	run := paymentRun{app: r.app, connection: r.connection, member: r.member}
	if err := run.lookUpIDs(ctx, ids, func(index int, lookup *client.Lookup) error {
		if receipt := lookup.Receipt; receipt != nil {
			conflict := findConflict(r.connection.config.Genesis, receipt, &types.Transaction{Transfers: r.remaining[index:]})
			outcomes[index] = client.Outcome{Status: receipt.Status, Reason: receipt.Reason, Error: conflict}
			if conflict != nil && payfile.IsUniqueTag(receipt.Memo) {
				conflictingTags.Store(receipt.Memo, conflict)
			}
		}
		return nil
	}); err != nil {
		return err
	}
	var remaining []types.Transfer
	for index, transfer := range r.remaining {
		if conflict, isPaid := conflictingTags.Load(transfer.Memo); isPaid {
			outcomes[index].Error = conflict.(*client.Problem)
		}
		switch status, reason := getStatus(&outcomes[index]); status {
		case types.StatusUnknown:
			remaining = append(remaining, transfer)
		case types.StatusSettled:
			r.settledCount++
		default:
			r.failures = append(r.failures, itemResult{ID: transfer.ID, Status: status, Reason: reason})
		}
	}
	r.remaining = remaining
	return nil
}

// selectFunded returns the remaining transfers that the balances cover. The others may depend on
// another member's repayments, and a rejection would be final.
func (r *repayment) selectFunded(ctx context.Context) (funded []types.Transfer, _ error) {
	members, membersErr := r.connection.ListMembers(ctx)
	response, balancesErr := r.connection.GetMemberBalances(ctx, r.member, nil)
	if err := cmp.Or(membersErr, balancesErr); err != nil {
		return nil, err
	}
	balances := make([]uint64, len(response.Balances))
	for number, text := range response.Balances {
		var err error
		if balances[number], err = types.ParseAmount(text, r.connection.config.Genesis.Decimals); err != nil {
			return nil, err
		}
	}
	counts := countAccounts(members.Members)
	counts[r.member] = uint32(len(balances))
	for _, transfer := range r.remaining {
		if counts.findUnknownAccount(transfer.From, transfer.To) == nil && balances[transfer.From.Number] >= transfer.Amount {
			balances[transfer.From.Number] -= transfer.Amount
			funded = append(funded, transfer)
		}
	}
	return funded, nil
}

func (a *app) reportRepayment(r *repayment, err error) error {
	if err == nil && len(r.remaining) > 0 {
		first := r.remaining[0]
		err = fmt.Errorf("%d transfers lack funds or an account, first ID %q from %v to %v",
			len(r.remaining), first.ID, first.From, first.To)
	}
	if err != nil {
		err = WithExitCode(ExitUnknownOutcome, fmt.Errorf("%w\nRepeat the command later, which pays nothing twice", err))
	} else if len(r.failures) > 0 {
		err = fmt.Errorf("%d transfers have another outcome: read each one's 'marrow receipt' before you pay it under a new ID",
			len(r.failures))
	}
	result := map[string]any{"settled_count": r.settledCount, "remaining_count": len(r.remaining), "failures": r.failures}
	return errors.Join(err, a.printResult(result, func() {
		a.printLine("%d transfers of %s are settled, and %d remain", r.settledCount, r.member, len(r.remaining))
		for _, failure := range r.failures {
			a.printLine("ID %q is %s: %s", failure.ID, failure.Status, describeReason(failure.Reason))
		}
	}))
}
