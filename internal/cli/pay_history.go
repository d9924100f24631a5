package cli

import (
	"context"
	"fmt"
	"sync"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// paidDetails reads the details of a member's earlier transfers. It is safe for concurrent use.
type paidDetails struct {
	connection *connection
	member     string
	// key is the owner key, or nil.
	key *types.PrivateKey

	mutex sync.Mutex
	// keyring is nil until the first use.
	keyring *details.Keyring
	// detailsByHeight has the member's details in each block that was read, by the index of their outcome.
	detailsByHeight map[uint64]map[uint32]payfile.PaidDetails
}

func newPaidDetails(c *connection, member string) *paidDetails {
	return &paidDetails{connection: c, member: member, detailsByHeight: map[uint64]map[uint32]payfile.PaidDetails{}}
}

// decryptTransfer returns nil if the key cannot read the details. The caller holds the mutex.
func (p *paidDetails) decryptTransfer(ctx context.Context, transfer *types.Transfer) ([]byte, error) {
	if p.keyring == nil {
		reader, err := p.connection.newDetailsReader(ctx, p.member, []*types.PrivateKey{p.key})
		if err != nil {
			return nil, err
		}
		p.keyring = reader.keyring
	}
	plaintext, _ := p.keyring.DecryptDetails(transfer)
	return plaintext, nil
}

// decryptEntry returns nil if the key cannot read the details.
func (p *paidDetails) decryptEntry(ctx context.Context, entry *client.Entry) ([]byte, error) {
	if p.key == nil {
		return nil, nil
	}
	transfer, err := parseEntryTransfer(entry)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.decryptTransfer(ctx, transfer)
}

// readPaidDetails returns the details of receipt's transfer, if the row at index depends on them. receipt may be nil.
func (r *paymentRun) readPaidDetails(ctx context.Context, index int, receipt *types.Receipt) (payfile.PaidDetails, error) {
	if receipt == nil || !r.DependsOnDetails(index, receipt) {
		return payfile.PaidDetails{}, nil
	}
	p := r.paidDetails
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.detailsByHeight[receipt.Height] == nil {
		detailsByIndex, err := p.decryptBlock(ctx, receipt.Finality.ProvenHeader(), r.Message == nil)
		if err = ignorePruned(err); err != nil {
			return payfile.PaidDetails{}, err
		}
		p.detailsByHeight[receipt.Height] = detailsByIndex
	}
	return p.detailsByHeight[receipt.Height][receipt.Index], nil
}

// confirmOutcome checks the outcome of a submission of the row at index, because the ledger ignores the details of a
// transfer that has settled since the lookup. It makes outcome a conflict if that may be another payment.
func (r *paymentRun) confirmOutcome(ctx context.Context, index int, outcome *client.Outcome) error {
	if outcome.Proof == nil || (r.Message == nil && r.Transfers[index].Details == "") {
		return nil
	}
	receipt := outcome.Receipt()
	paidDetails, err := r.readPaidDetails(ctx, index, receipt)
	if err != nil {
		return err
	}
	r.connection.resetTimeout()
	if cause := r.MatchReceipt(index, receipt, paidDetails); cause != nil {
		*outcome = client.Outcome{ID: outcome.ID, Error: newConflictProblem(receipt, cause)}
	}
	return nil
}

// confirmOutcomes applies confirmOutcome to outcomes, which are those of the rows at indexes. After an error, the unchecked ones are unknown.
func (r *paymentRun) confirmOutcomes(ctx context.Context, indexes []int, outcomes []client.Outcome) (err error) {
	for position := range outcomes {
		if err == nil {
			err = r.confirmOutcome(ctx, indexes[position], &outcomes[position])
		}
		if err != nil && outcomes[position].Proof != nil {
			outcomes[position] = client.Outcome{ID: outcomes[position].ID, Status: types.StatusUnknown}
		}
	}
	return err
}

// newConflictProblem describes receipt, for which payfile.File.MatchReceipt has returned cause.
func newConflictProblem(receipt *types.Receipt, cause error) *client.Problem {
	return client.NewProblem(client.CodeIDConflict, "ID %q was used at height %d for %v: %s", receipt.ID, receipt.Height, cause, describeContent(receipt))
}

// readVerifiedBlock verifies the block against header, because a receipt does not cover the details.
func (c *connection) readVerifiedBlock(ctx context.Context, header *types.Header) (*types.Block, error) {
	block, err := c.GetRawBlock(ctx, header.Height)
	if err != nil {
		return nil, err
	}
	if block.Header.Hash() != header.Hash() || block.CheckBody() != nil {
		return nil, fmt.Errorf("%w: block %d does not match its finalized header", client.ErrInvalidResponse, header.Height)
	}
	c.resetTimeout()
	return block, nil
}

func (p *paidDetails) decryptBlock(ctx context.Context, header *types.Header, decryptsLabeled bool) (map[uint32]payfile.PaidDetails, error) {
	detailsByIndex := map[uint32]payfile.PaidDetails{}
	block, err := p.connection.readVerifiedBlock(ctx, header)
	if err != nil {
		return detailsByIndex, err
	}
	for item := range block.Items() {
		if string(item.Member) != p.member || len(item.Details()) == 0 {
			continue
		}
		transfer := item.Transfer()
		paid := payfile.PaidDetails{PlaintextBytes: details.CountPlaintextBytes(transfer.Details)}
		if _, paid.HasLabel = details.ReadLabel(transfer.Details); !paid.HasLabel {
			paid.Ciphertext = transfer.Details
		}
		if p.key != nil && (decryptsLabeled || !paid.HasLabel) {
			if paid.Plaintext, err = p.decryptTransfer(ctx, &transfer); err != nil {
				return nil, err
			}
		}
		detailsByIndex[uint32(item.Index)] = paid
	}
	return detailsByIndex, nil
}
