package cli

import (
	"context"
	"fmt"
	"sync"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/types"
)

// paidDetails decrypts the details of a member's earlier transfers with its owner key. It is safe for concurrent use.
type paidDetails struct {
	connection *connection
	member     string
	key        *types.PrivateKey

	mutex sync.Mutex
	// keyring is nil until the first use.
	keyring *details.Keyring
	// plaintextsByHeight has the member's details in each block that was read, by the index of their outcome.
	plaintextsByHeight map[uint64]map[uint32][]byte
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

// decryptEntry returns nil if p is nil, or if the key cannot read the details.
func (p *paidDetails) decryptEntry(ctx context.Context, entry *client.Entry) ([]byte, error) {
	if p == nil {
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

// readPaidDetails returns the plaintext details of receipt's transfer, if the row at index depends on them
// and the key can read them. receipt may be nil.
func (r *paymentRun) readPaidDetails(ctx context.Context, index int, receipt *types.Receipt) ([]byte, error) {
	p := r.paidDetails
	if p == nil || receipt == nil || !r.DependsOnDetails(index, receipt) {
		return nil, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.plaintextsByHeight[receipt.Height] == nil {
		plaintexts, err := p.decryptBlock(ctx, receipt.Finality.ProvenHeader())
		if err = ignorePruned(err); err != nil {
			return nil, err
		}
		p.plaintextsByHeight[receipt.Height] = plaintexts
	}
	return p.plaintextsByHeight[receipt.Height][receipt.Index], nil
}

// decryptBlock verifies the block against header, because a receipt does not cover the details.
func (p *paidDetails) decryptBlock(ctx context.Context, header *types.Header) (map[uint32][]byte, error) {
	plaintexts := map[uint32][]byte{}
	block, err := p.connection.GetRawBlock(ctx, header.Height)
	if err != nil {
		return plaintexts, err
	}
	if block.Header.Hash() != header.Hash() || block.CheckBody() != nil {
		return nil, fmt.Errorf("%w: block %d does not match its finalized header", client.ErrInvalidResponse, header.Height)
	}
	p.connection.resetTimeout()
	for item := range block.Items() {
		if string(item.Member) == p.member && len(item.Details()) > 0 {
			if plaintexts[uint32(item.Index)], err = p.decryptTransfer(ctx, new(item.Transfer())); err != nil {
				return nil, err
			}
		}
	}
	return plaintexts, nil
}
