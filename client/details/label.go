package details

import (
	"slices"

	"marlowe.example/marrow/types"
)

// labelHint starts the stanza of a label. Readers skip it like the stanza of another key.
const labelHint = "\x00label\x00\x01"

// Label is a public part of a transfer's details. Reading it needs no key.
type Label [stanzaBytes - hintBytes]byte

// EncryptLabeledDetails is EncryptDetails with label as an additional, last stanza.
func (e *Encrypter) EncryptLabeledDetails(transfer *types.Transfer, plaintext []byte, label Label) {
	header := slices.Concat(e.header, []byte(labelHint), label[:])
	header[0]++
	e.encryptWithHeader(transfer, plaintext, header)
}

// ReadLabel returns false if details have no label, or are truncated.
func ReadLabel(details types.Ciphertext) (label Label, isPresent bool) {
	headerEnd, isValid := findHeaderEnd(details)
	if !isValid || headerEnd < stanzaBytes || details[headerEnd-stanzaBytes:][:hintBytes] != labelHint {
		return label, false
	}
	copy(label[:], details[headerEnd-len(label):])
	return label, true
}
