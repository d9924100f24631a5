package details

import "marlowe.example/marrow/types"

// labelHint starts a last stanza that the release of protocol version 4 adds. Readers skip it like that of another key.
const labelHint = "\x00label\x00\x01"

// HasLabel reports whether that release has encrypted details. It needs no key.
func HasLabel(details types.Ciphertext) bool {
	headerEnd, isValid := findHeaderEnd(details)
	return isValid && headerEnd >= stanzaBytes && details[headerEnd-stanzaBytes:][:hintBytes] == labelHint
}
