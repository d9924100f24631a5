package details

import "marlowe.example/marrow/types"

// Label is the public prefix of the nonce of a transfer's details. It needs no key, and readers
// that do not know it decrypt the details as before. In details without a label, it is random.
type Label [nonceBytes - 1]byte

// EncryptLabeledDetails is EncryptDetails with a nonce that starts with label. The last byte counts the earlier
// uses of label, so no nonce repeats under the content key. After 256 uses, the nonce is random.
func (e *Encrypter) EncryptLabeledDetails(transfer *types.Transfer, plaintext []byte, label Label) {
	e.mutex.Lock()
	useCount := e.useCountsByLabel[label]
	e.useCountsByLabel[label] = min(useCount+1, maxLabelUses)
	e.mutex.Unlock()
	if useCount == maxLabelUses {
		e.EncryptDetails(transfer, plaintext)
		return
	}
	e.encryptWithNonce(transfer, plaintext, append(label[:], byte(useCount)))
}

const maxLabelUses = 256

// ReadLabel returns false if details are empty or truncated.
func ReadLabel(details types.Ciphertext) (label Label, isPresent bool) {
	headerEnd, isPresent := findHeaderEnd(details)
	if isPresent {
		copy(label[:], details[headerEnd:])
	}
	return label, isPresent
}

// MayHaveFirstLabelUse reports whether the use count in the nonce of details is 0. That holds for 1 in 256 random nonces too.
func MayHaveFirstLabelUse(details types.Ciphertext) bool {
	headerEnd, isPresent := findHeaderEnd(details)
	return isPresent && details[headerEnd+len(Label{})] == 0
}
