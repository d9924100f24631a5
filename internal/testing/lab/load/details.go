package load

import (
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/types"
)

// remittanceCode precedes unstructured remittance text in the plaintext of details.
const remittanceCode = "\x07"

// addDetails encrypts a remittance text to the payer's and the payee's owner keys in genesis.
func (t *accountTable) addDetails(transfer *types.Transfer) {
	readers := []types.PublicKey{t.members[t.memberIndexes[transfer.From.Member]].OwnerKey}
	if transfer.To.Member != transfer.From.Member {
		readers = append(readers, t.members[t.memberIndexes[transfer.To.Member]].OwnerKey)
	}
	encrypter, err := details.NewEncrypter(readers)
	if err != nil {
		panic(err) // A valid genesis has only valid owner keys.
	}
	encrypter.EncryptDetails(transfer, []byte(remittanceCode+"Invoice "+transfer.ID+"\x00"))
}
