package genesiscmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/successor"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// maxConcurrentAtomicRepayments bounds the all-or-nothing transactions that wait for their outcomes.
const maxConcurrentAtomicRepayments = 32

// The reasons for which "marrow genesis repay" does not send a transfer, besides those of package run.
const (
	// reasonPaymentNotRestored marks a return whose payment has another outcome on the successor.
	reasonPaymentNotRestored = "payment_not_restored"
	// reasonOtherMember marks a transfer of which a party has another owner key than the discarded blocks gave it.
	reasonOtherMember = "other_member"
)

// repayment is one run of "marrow genesis repay". The ledger's outcomes say what earlier runs have paid.
type repayment struct {
	app        *app.App
	connection *app.Connection
	member     string
	key        types.Signer
	// remaining are the transfers without an outcome, in their original order. Each element is
	// a single transfer or an all-or-nothing transaction.
	remaining [][]types.Transfer
	// originals are, by the ID of their return, the payments or the previous partial returns that must be restored first.
	originals map[string]types.Transfer
	ownerKeys successor.OwnerKeys
	// refusals has, by ID, the reason for which a transfer without an outcome must not be sent.
	refusals     map[string]string
	settledCount int
	// failures are the transfers that are rejected, or whose IDs have other content.
	failures []submit.ItemResult
}

func NewRepayCommand(a *app.App) *cobra.Command {
	var keyPath string
	const summary = "Settle on a successor network the member's transfers that its export has discarded"
	command := a.NewCommand("repay DIRECTORY --key FILE", summary, func(ctx context.Context, arguments []string) error {
		key, err := submit.ReadSigningKey(keyPath)
		if err != nil {
			return err
		}
		// The transfers are due on only this network.
		a.GenesisPath = filepath.Join(arguments[0], home.GenesisFile)
		return a.CallWithGenesis(ctx, func(ctx context.Context, c *app.Connection) error {
			member, _, err := submit.IdentifyMember(ctx, c, key.PublicKey())
			if err != nil {
				return app.MarkRemovedKey(err)
			}
			isLimit := func(limit client.KeyLimit) bool { return limit.Key == key.PublicKey() }
			if member.IsSuspended || app.FindElement(member.KeyLimits, isLimit) != nil {
				return fmt.Errorf("member %s is suspended or --key has a limit, and a rejection would use up its ID", member.Name)
			}
			r := &repayment{
				app: a, connection: c, member: member.Name, key: key, failures: []submit.ItemResult{},
				ownerKeys: successor.OwnerKeys{}, refusals: map[string]string{},
			}
			if err := r.readTransfers(filepath.Join(arguments[0], successor.RepaymentsFile)); err != nil {
				return err
			}
			return reportRepayment(a, r, r.settleTransfers(ctx))
		})
	})
	submit.AddKeyFlag(command, &keyPath)
	return command
}

func (r *repayment) readTransfers(path string) error {
	returnIDs := map[[2]string][]string{}
	lastReturns := map[[2]string]types.Transfer{}
	r.originals = map[string]types.Transfer{}
	if err := successor.ReadRepayments(path, r.ownerKeys, func(transfers []types.Transfer) {
		if transfers[0].From.Member != r.member {
			return
		}
		r.remaining = append(r.remaining, transfers)
		for _, transfer := range transfers {
			if originalID, isReturn := transfer.ParseReturn(); isReturn {
				key := [2]string{transfer.To.Member, originalID}
				if previous, hasPrevious := lastReturns[key]; hasPrevious && !slices.Contains(transfers, previous) {
					// If a new return has taken the previous one's ID, this one could exceed the payment.
					r.originals[transfer.ID] = previous
				} else {
					returnIDs[key] = append(returnIDs[key], transfer.ID)
				}
				lastReturns[key] = transfer
			}
		}
	}); err != nil || len(returnIDs) == 0 {
		return err
	}
	return successor.ReadRepayments(path, r.ownerKeys, func(transfers []types.Transfer) {
		for _, original := range transfers {
			for _, id := range returnIDs[[2]string{original.From.Member, original.ID}] {
				isReturn := func(transfer types.Transfer) bool { return transfer.ID == id }
				if original.From.Member != r.member || !slices.ContainsFunc(transfers, isReturn) {
					r.originals[id] = original
				}
			}
		}
	})
}

// settleTransfers returns once no remaining transfer is funded.
func (r *repayment) settleTransfers(ctx context.Context) error {
	for previousCount := -1; ; previousCount = len(r.remaining) {
		members, err := r.connection.ListMembers(ctx)
		if err != nil {
			return err
		}
		r.refuseOtherMembers(members.Members)
		if err := r.removeFinished(ctx); err != nil {
			return err
		}
		if len(r.remaining) == previousCount {
			return errors.New("the node has no outcome for the transfers that were sent")
		}
		funded, err := r.selectFunded(ctx, members.Members)
		if err != nil || len(funded) == 0 {
			return err
		}
		if err := r.sendTransactions(ctx, funded); err != nil {
			return err
		}
	}
}

// refuseOtherMembers adds to refusals the remaining transfers of which a party's name belongs to another member on the successor.
func (r *repayment) refuseOtherMembers(members []client.Member) {
	isOtherMember := map[string]bool{}
	for _, member := range members {
		if keys := r.ownerKeys[member.Name]; keys != nil && !slices.Contains(keys, member.OwnerKey) {
			isOtherMember[member.Name] = true
		}
	}
	for _, transfer := range slices.Concat(r.remaining...) {
		if isOtherMember[transfer.From.Member] || isOtherMember[transfer.To.Member] {
			r.refusals[transfer.ID] = reasonOtherMember
		}
	}
}

// sendTransactions waits for the outcomes of funded, which can settle in any order.
func (r *repayment) sendTransactions(ctx context.Context, funded [][]types.Transfer) error {
	var singleTransfers []types.Transfer
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentAtomicRepayments)
	for _, transfers := range funded {
		if len(transfers) == 1 {
			singleTransfers = append(singleTransfers, transfers[0])
			continue
		}
		group.Go(func() error {
			transaction := &types.Transaction{Member: r.member, IsAtomic: true, Transfers: transfers}
			_, err := r.connection.Execute(groupContext, r.key, transaction)
			r.connection.ResetTimeout()
			return err
		})
	}
	if err := group.Wait(); err != nil || len(singleTransfers) == 0 {
		return err
	}
	_, err := r.connection.Pay(ctx, r.key, singleTransfers, func(int) { r.connection.ResetTimeout() })
	return err
}

// lookUpTransfers returns the results of transfers of one member. One of which an ID has another use is refused.
func (r *repayment) lookUpTransfers(ctx context.Context, member string, transfers []types.Transfer) ([]run.Result, error) {
	lookups := r.app.NewRun(r.connection, member, payment.NewSignedFile(transfers, nil))
	err := lookups.CheckPayments(ctx)
	return lookups.Results, err
}

// updateOriginals removes the settled payments from originals, and adds the returns whose payments have failed to refusals.
func (r *repayment) updateOriginals(ctx context.Context) error {
	returnIDs, originals := map[string][]string{}, map[string][]types.Transfer{}
	for id, original := range r.originals {
		payer := original.From.Member
		returnIDs[payer], originals[payer] = append(returnIDs[payer], id), append(originals[payer], original)
	}
	for payer, ids := range returnIDs {
		outcomes, err := r.lookUpTransfers(ctx, payer, originals[payer])
		if err != nil {
			return err
		}
		for index, id := range ids {
			if status := outcomes[index].Status; status == types.StatusSettled {
				delete(r.originals, id)
			} else if status != types.StatusUnknown && !status.IsOpen() {
				r.refusals[id] = reasonPaymentNotRestored
			}
		}
	}
	return nil
}

// removeFinished also removes the transfers that must not be sent any more: those of
// refusals, and the rest of an all-or-nothing transaction with a failure.
func (r *repayment) removeFinished(ctx context.Context) error {
	outcomes, outcomesErr := r.lookUpTransfers(ctx, r.member, slices.Concat(r.remaining...))
	if err := cmp.Or(outcomesErr, r.updateOriginals(ctx)); err != nil {
		return err
	}
	var remaining [][]types.Transfer
	for _, transfers := range r.remaining {
		var unsent []types.Transfer
		previousFailureCount := len(r.failures)
		for index, transfer := range transfers {
			switch status, reason := outcomes[index].Status, outcomes[index].Reason; {
			case status == types.StatusSettled:
				r.settledCount++
			case status != types.StatusUnknown:
				r.failures = append(r.failures, submit.ItemResult{ID: transfer.ID, Status: status, Reason: reason})
			case r.refusals[transfer.ID] != "":
				r.failures = append(r.failures, submit.ItemResult{ID: transfer.ID, Status: submit.StatusRefused, Reason: r.refusals[transfer.ID]})
			default:
				unsent = append(unsent, transfer)
			}
		}
		if outcomes = outcomes[len(transfers):]; len(r.failures) > previousFailureCount {
			for _, transfer := range unsent {
				r.failures = append(r.failures, submit.ItemResult{ID: transfer.ID, Status: submit.StatusRefused, Reason: types.OutcomeAtomicFailure.String()})
			}
		} else if len(unsent) > 0 {
			remaining = append(remaining, unsent)
		}
	}
	r.remaining = remaining
	return nil
}

// selectFunded returns the remaining transactions that can settle in any order. The others may depend on another
// member's repayments, and a rejection would be final. Their amounts stay reserved, because a later
// transfer that took those funds could leave two members waiting for each other.
func (r *repayment) selectFunded(ctx context.Context, members []client.Member) (funded [][]types.Transfer, _ error) {
	response, err := r.connection.GetMemberBalances(ctx, r.member, nil)
	if err != nil {
		return nil, err
	}
	balances := make(map[uint32]uint64, len(response.Balances))
	for number := range response.Balances {
		if balances[uint32(number)], err = run.ParseAvailable(response.Balances, response.Reserved, number, r.connection.Config.Genesis.Decimals); err != nil {
			return nil, err
		}
	}
	counts := app.CountAccounts(members)
	counts[r.member] = uint32(len(balances))
	mustWait := func(transfer types.Transfer) bool {
		_, lacksOriginal := r.originals[transfer.ID]
		return lacksOriginal || counts.FindUnknownAccount(transfer.From, transfer.To) != nil
	}
	for _, transfers := range r.remaining {
		if reserveFunds(balances, transfers) && !slices.ContainsFunc(transfers, mustWait) {
			funded = append(funded, transfers)
		}
	}
	return funded, nil
}

// reserveFunds subtracts from balances, by account number and down to zero, what the transfers of one transaction
// need, and reports whether it was there. A transfer can spend what an earlier one of the transaction has credited.
func reserveFunds(balances map[uint32]uint64, transfers []types.Transfer) (isFunded bool) {
	isFunded = true
	credits := map[types.Account]uint64{}
	for _, transfer := range transfers {
		credit, balance := min(credits[transfer.From], transfer.Amount), balances[transfer.From.Number]
		isFunded = isFunded && balance >= transfer.Amount-credit
		balances[transfer.From.Number] -= min(balance, transfer.Amount-credit)
		credits[transfer.From] -= credit
		credits[transfer.To] += transfer.Amount
	}
	return isFunded
}

func reportRepayment(a *app.App, r *repayment, err error) error {
	remaining := slices.Concat(r.remaining...)
	if err == nil && len(remaining) > 0 {
		first := remaining[0]
		err = fmt.Errorf("%d transfers wait for funds, an account or the payment that they return, first ID %q from %v to %v",
			len(remaining), first.ID, first.From, first.To)
	}
	if err != nil {
		err = app.WithExitCode(app.ExitUnknownOutcome, fmt.Errorf("%w\nRepeat the command later, which pays nothing twice", err))
	} else if len(r.failures) > 0 {
		err = fmt.Errorf("%d transfers have another outcome or are refused: read each one's reason and 'marrow receipt' before you pay it under a new ID",
			len(r.failures))
	}
	result := map[string]any{"settled_count": r.settledCount, "remaining_count": len(remaining), "failures": r.failures}
	return errors.Join(err, a.PrintResult(result, func() {
		a.PrintLine("%d transfers of %s are settled, and %d remain", r.settledCount, r.member, len(remaining))
		for _, failure := range r.failures {
			a.PrintLine("ID %q is %s: %s", failure.ID, failure.Status, submit.DescribeReason(failure.Reason))
		}
	}))
}
