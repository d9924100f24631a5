package submit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// StatusRefused marks a transfer that was not sent or whose ID has a receipt for other
// content, or a refused operation without an amount.
const StatusRefused = run.StatusRefused

// ItemResult is the output for one transfer or operation.
type ItemResult struct {
	ID     string       `json:"id"`
	Member string       `json:"member,omitzero"`
	Status types.Status `json:"status"`
	// Reason is the ledger's reason for a rejection, or the API's code for a refusal.
	Reason    string           `json:"reason,omitzero"`
	Height    uint64           `json:"height"`
	BlockTime time.Time        `json:"block_time,omitzero"`
	Key       types.PublicKey  `json:"key,omitzero"`
	From      types.Account    `json:"from,omitzero"`
	To        types.Account    `json:"to,omitzero"`
	Amount    string           `json:"amount,omitzero"`
	Memo      string           `json:"memo,omitzero"`
	Operation *types.Operation `json:"operation,omitzero"`
	// Kind, Terms and FirstHeight are those of the receipt.
	Kind types.ItemKind `json:"kind,omitzero"`
	types.Terms
	FirstHeight uint64 `json:"first_height,omitzero"`
	// IsRepeat is set if the ID had this outcome before the command ran.
	IsRepeat bool `json:"repeated,omitzero"`
	// GenesisSource is always "file".
	GenesisSource string `json:"genesis_source,omitzero"`
	// MemberState, Validator and Observer are the node's view after a settled operation.
	MemberState *client.Member    `json:"member_state,omitzero"`
	Validator   *client.Validator `json:"validator,omitzero"`
	Observer    *client.Observer  `json:"observer,omitzero"`
	// isIDDerived is set if the command has no --id, and repeats its ID by itself.
	isIDDerived bool
	// Proposal is the number of the proposal that the operation created or names.
	Proposal      uint64           `json:"proposal,omitzero"`
	ProposalState *client.Proposal `json:"proposal_state,omitzero"`
}

func RecordReceipt(a *app.App, result *ItemResult, receipt *types.Receipt) {
	result.Member, result.Status, result.Reason, result.Height, result.BlockTime = receipt.Member, receipt.Status, receipt.Reason, receipt.Height, receipt.BlockTime
	result.From, result.To, result.Amount, result.Memo, result.Operation = receipt.From, receipt.To, receipt.Amount, receipt.Memo, receipt.Operation
	result.Kind, result.Terms, result.FirstHeight = receipt.Kind, receipt.Terms, receipt.FirstHeight
	result.Key, result.GenesisSource = receipt.Key, GetGenesisSource(a)
}

func GetGenesisSource(_ *app.App) string { return "file" }

// reportUnsettled gives a command that has no receipt its JSON result and next step.
func reportUnsettled(a *app.App, result *ItemResult, err error) error {
	switch code := client.GetCode(err); {
	case err == nil || result.Height > 0:
		return err
	case code == client.CodePruned:
		// A repeat cannot succeed on this node, and the problem has its own hint.
	case app.GetExitCode(err) == app.ExitUnknownOutcome || errors.Is(err, context.Canceled):
		idHint := fmt.Sprintf(" with --id %q", result.ID)
		if result.isIDDerived {
			idHint = ""
		}
		err = fmt.Errorf("the outcome is not known yet: %w\nRepeat the command%s, which applies nothing twice; 'marrow status' shows why finality waits", err, idHint)
	case code != "":
		result.Status, result.Reason = StatusRefused, string(code)
	case result.Status != types.StatusExpired:
		return err
	}
	return errors.Join(err, a.PrintResult(result, func() {}))
}

// CheckIncluded fails for a final outcome without a receipt.
func CheckIncluded(outcome *client.Outcome) error {
	switch {
	case outcome.Error != nil:
		return outcome.Error
	case outcome.Status == types.StatusExpired:
		return fmt.Errorf("the transaction with ID %q expired, and the node has no outcome for it: check the signing machine's clock, and sign it again with the same ID", outcome.ID)
	}
	return nil
}

// GetStatus returns the status and reason of an outcome or a refusal.
func GetStatus(outcome *client.Outcome) (status types.Status, reason string) {
	if outcome.Error != nil {
		return StatusRefused, string(outcome.Error.Code)
	}
	return outcome.Status, outcome.Reason
}

// findConflict returns nil if receipt is for the first item of transaction.
func findConflict(genesis *types.Genesis, receipt *types.Receipt, transaction *types.Transaction) *client.Problem {
	if operation := transaction.Operation; operation != nil {
		if receipt.Operation != nil && bytes.Equal(receipt.Operation.AppendItem(nil), operation.AppendItem(nil)) {
			return nil
		}
	} else if transfer, err := receipt.ParseTransfer(genesis.Decimals); err == nil && receipt.SecondaryID == "" &&
		run.HasSameKind(&transfer, &transaction.Transfers[0]) &&
		bytes.Equal(transfer.AppendItem(nil), transaction.Transfers[0].AppendItem(nil)) {
		return nil
	}
	return run.NewConflictProblem(receipt)
}
