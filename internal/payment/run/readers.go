package run

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/types"
)

// ReadersRemedy is the next step if details that were encrypted offline lack a reader.
const ReadersRemedy = "sign with --readers FILE, which 'marrow member readers' prints"

// Readers has, by member name, the keys to which the details of the member's transfers are encrypted.
type Readers map[string][]types.PublicKey

// listReaders returns the distinct readers of the payee and the payer.
func (r Readers) listReaders(transfer *types.Transfer) (keys []types.PublicKey, err error) {
	for _, member := range []string{transfer.To.Member, transfer.From.Member} {
		if len(r[member]) == 0 {
			return nil, fmt.Errorf("the details of ID %q need the key of member %q, which is unknown", transfer.ID,
				member)
		}
		for _, key := range r[member] {
			if !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
	}
	return keys, nil
}

// checkPayeeCanRead fails if the only reader of the payee of transfer is a threshold key, whose private key nobody has.
func (r Readers) checkPayeeCanRead(transfer *types.Transfer) error {
	if keys := r[transfer.To.Member]; len(keys) == 1 && !ed25519.HasPrimeOrder(keys[0]) {
		return fmt.Errorf("member %q could never read the details of ID %q, because the holders of its threshold "+
			"key are unknown: pay once that key has signed any transaction; when offline, then %s",
			transfer.To.Member, transfer.ID, ReadersRemedy)
	}
	return nil
}

// EncryptDetails sets the details of the transfers at indexes of file, which is a message.
func (r Readers) EncryptDetails(file *payment.File, indexes []int) error {
	return (&Encrypters{Readers: r}).EncryptDetails(file, indexes)
}

// Encrypters keeps one content key per payee of one payer. It is safe for concurrent use.
type Encrypters struct {
	Readers Readers
	// byPayee maps a member's name to its *details.Encrypter.
	byPayee sync.Map
}

// EncryptDetails sets the details of those transfers at indexes of file that have a plaintext.
func (e *Encrypters) EncryptDetails(file *payment.File, indexes []int) error {
	for _, index := range indexes {
		if file.Details == nil || file.Details[index] == nil {
			continue
		}
		encrypter, err := e.getEncrypter(&file.Transfers[index])
		if err != nil {
			return err
		}
		encrypter.EncryptDetails(&file.Transfers[index], file.Details[index])
	}
	return nil
}

func (e *Encrypters) getEncrypter(transfer *types.Transfer) (*details.Encrypter, error) {
	if cached, isCached := e.byPayee.Load(transfer.To.Member); isCached {
		return cached.(*details.Encrypter), nil
	}
	readers, err := e.Readers.listReaders(transfer)
	if err = cmp.Or(err, e.Readers.checkPayeeCanRead(transfer)); err != nil {
		return nil, err
	}
	encrypter, err := details.NewEncrypter(readers)
	if err == nil {
		e.byPayee.Store(transfer.To.Member, encrypter)
	}
	return encrypter, err
}

// CheckTransaction fails if details that were encrypted offline omit one of r, or include another reader.
func (r Readers) CheckTransaction(raw *types.RawTransaction) error {
	isPayeeChecked := map[string]bool{}
	for _, transfer := range raw.DecodeTransfers() {
		expected, err := r.listReaders(&transfer)
		if payee := transfer.To.Member; err == nil && transfer.Details != "" && !isPayeeChecked[payee] {
			isPayeeChecked[payee], err = true, r.checkPayeeCanRead(&transfer)
		}
		if err != nil {
			return err
		}
		if transfer.Details != "" && !details.HasExactReaders(transfer.Details, expected) {
			return fmt.Errorf(
				"the details of ID %q are not encrypted to the current keys of %s and %s: keep the IDs, and %s",
				transfer.ID, transfer.From.Member, transfer.To.Member, ReadersRemedy)
		}
	}
	return nil
}
