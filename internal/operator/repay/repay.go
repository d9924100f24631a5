// Package repay settles on a successor network the transfers that its export has discarded.
package repay

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/successor"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// maxConcurrentAtomicRepayments bounds the all-or-nothing transactions that wait for their outcomes.
const maxConcurrentAtomicRepayments = 32

// The reasons for which a Repayment does not send a transfer, besides those of package run.
const (
	// reasonPaymentNotRestored marks a return whose payment has another outcome on the successor.
	reasonPaymentNotRestored = "payment_not_restored"
	// reasonOtherMember marks a transfer of which a party has another owner key than the discarded blocks gave it.
	reasonOtherMember = "other_member"
)

// Client is the part of client.Client that a Repayment uses.
type Client interface {
	ListMembers(ctx context.Context) (*client.MemberList, error)
	GetMemberBalances(ctx context.Context, member string, height *uint64) (*client.MemberBalances, error)
	WaitForCurrentBlock(ctx context.Context) error
	ListOpenPayments(ctx context.Context, query client.OpenPaymentQuery) (*client.OpenPaymentList, error)
	ReadStatement(
		ctx context.Context, query client.StatementQuery,
		handleOpening func(*client.StatementOpening) error, handleEntry func(*client.Entry) error,
	) (*client.StatementClosing, error)
	Execute(ctx context.Context, key crypto.Signer, transaction *types.Transaction) ([]client.Outcome, error)
	Pay(ctx context.Context, key crypto.Signer, transfers []types.Transfer, onProgress func(int)) ([]client.Outcome, error)
}

// Config names the successor network and the paying member.
type Config struct {
	Client  Client
	Genesis *types.Genesis
	Member  string
	Key     types.Signer
	// ConfirmedIDs are exempt from ReasonPaidUnderOtherID.
	ConfirmedIDs map[string]bool
	// NewRun returns a run that looks up the outcomes of a file of any member.
	NewRun func(member string, file *payment.File) run.Run
	// OnProgress is called whenever transfers have got their outcomes, also concurrently.
	OnProgress func()
}

// Failure is a transfer that is rejected or refused, or whose ID has other content.
type Failure struct {
	ID     string
	Status types.Status
	Reason string
}

// Repayment is one attempt to settle a member's transfers. The ledger's outcomes say what earlier attempts have paid.
type Repayment struct {
	SettledCount int
	Failures     []Failure
	// OtherIDs has, for each transfer with ReasonPaidUnderOtherID, the ID of a payment that may be its repeat.
	OtherIDs map[string]string

	config Config
	// remaining are the transfers without an outcome, in their original order. Each element is
	// a single transfer or an all-or-nothing transaction.
	remaining [][]types.Transfer
	// originals are, by the ID of their return, the payments or the previous partial returns that must be restored first.
	originals map[string]types.Transfer
	ownerKeys successor.OwnerKeys
	// refusals has, by ID, the reason for which a transfer without an outcome must not be sent.
	refusals map[string]string
	// isRepaymentID has the IDs of all the member's transfers in the file.
	isRepaymentID map[string]bool
}

// Open reads the member's transfers from the export's successor.RepaymentsFile at path.
func Open(config Config, path string) (*Repayment, error) {
	r := &Repayment{
		OtherIDs: map[string]string{}, config: config, ownerKeys: successor.OwnerKeys{}, refusals: map[string]string{},
		isRepaymentID: map[string]bool{},
	}
	if err := r.readTransfers(path); err != nil {
		return nil, err
	}
	return r, nil
}

// ListRemaining returns the transfers that have neither settled nor failed, in their original order.
func (r *Repayment) ListRemaining() []types.Transfer { return slices.Concat(r.remaining...) }

func (r *Repayment) readTransfers(path string) error {
	returnIDs := map[[2]string][]string{}
	lastReturns := map[[2]string]types.Transfer{}
	r.originals = map[string]types.Transfer{}
	if err := successor.ReadRepayments(path, r.ownerKeys, func(transfers []types.Transfer) {
		if transfers[0].From.Member != r.config.Member {
			return
		}
		r.remaining = append(r.remaining, transfers)
		for _, transfer := range transfers {
			r.isRepaymentID[transfer.ID] = true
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
				if original.From.Member != r.config.Member || !slices.ContainsFunc(transfers, isReturn) {
					r.originals[id] = original
				}
			}
		}
	})
}

// SettleTransfers returns once no remaining transfer is funded.
func (r *Repayment) SettleTransfers(ctx context.Context) error {
	if err := r.removeFinished(ctx); err != nil {
		return err
	}
	if err := r.refusePaidUnderOtherIDs(ctx); err != nil {
		return err
	}
	for previousCount := -1; ; previousCount = len(r.remaining) {
		members, err := r.config.Client.ListMembers(ctx)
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
func (r *Repayment) refuseOtherMembers(members []client.Member) {
	isOtherMember := map[string]bool{}
	for _, member := range members {
		if keys := r.ownerKeys[member.Name]; keys != nil && !slices.Contains(keys, member.OwnerKey) {
			isOtherMember[member.Name] = true
		}
	}
	for _, transfer := range r.ListRemaining() {
		if isOtherMember[transfer.From.Member] || isOtherMember[transfer.To.Member] {
			r.refusals[transfer.ID] = reasonOtherMember
		}
	}
}

// sendTransactions waits for the outcomes of funded, which can settle in any order.
func (r *Repayment) sendTransactions(ctx context.Context, funded [][]types.Transfer) error {
	var singleTransfers []types.Transfer
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentAtomicRepayments)
	for _, transfers := range funded {
		if len(transfers) == 1 {
			singleTransfers = append(singleTransfers, transfers[0])
			continue
		}
		group.Go(func() error {
			transaction := &types.Transaction{Member: r.config.Member, IsAtomic: true, Transfers: transfers}
			_, err := r.config.Client.Execute(groupContext, r.config.Key, transaction)
			r.config.OnProgress()
			return err
		})
	}
	if err := group.Wait(); err != nil || len(singleTransfers) == 0 {
		return err
	}
	_, err := r.config.Client.Pay(ctx, r.config.Key, singleTransfers, func(int) { r.config.OnProgress() })
	return err
}

// lookUpTransfers returns the results of transfers of one member. One of which an ID has another use is refused.
func (r *Repayment) lookUpTransfers(ctx context.Context, member string, transfers []types.Transfer) ([]run.Result, error) {
	lookups := r.config.NewRun(member, payment.NewSignedFile(transfers, nil))
	err := lookups.CheckPayments(ctx)
	return lookups.Results, err
}

// updateOriginals removes the settled payments from originals, and adds the returns whose payments have failed to refusals.
func (r *Repayment) updateOriginals(ctx context.Context) error {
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
func (r *Repayment) removeFinished(ctx context.Context) error {
	outcomes, outcomesErr := r.lookUpTransfers(ctx, r.config.Member, r.ListRemaining())
	if err := cmp.Or(outcomesErr, r.updateOriginals(ctx)); err != nil {
		return err
	}
	var remaining [][]types.Transfer
	for _, transfers := range r.remaining {
		var unsent []types.Transfer
		previousFailureCount := len(r.Failures)
		for index, transfer := range transfers {
			switch status, reason := outcomes[index].Status, outcomes[index].Reason; {
			case status == types.StatusSettled:
				r.SettledCount++
			case status != types.StatusUnknown:
				r.Failures = append(r.Failures, Failure{transfer.ID, status, reason})
			case r.refusals[transfer.ID] != "":
				r.Failures = append(r.Failures, Failure{transfer.ID, run.StatusRefused, r.refusals[transfer.ID]})
			default:
				unsent = append(unsent, transfer)
			}
		}
		if outcomes = outcomes[len(transfers):]; len(r.Failures) > previousFailureCount {
			for _, transfer := range unsent {
				r.Failures = append(r.Failures, Failure{transfer.ID, run.StatusRefused, types.OutcomeAtomicFailure.String()})
			}
		} else if len(unsent) > 0 {
			remaining = append(remaining, unsent)
		}
	}
	r.remaining = remaining
	return nil
}
