package packedbatch

import "marlowe.example/marrow/internal/base/uuidtext"

// An ID that ends with 32 hexadecimal digits of one case, alone or grouped as a UUID, keeps
// them in packedSuffixBytes. A suffix is 0, or suffixPresent plus twice the digits' uuidtext.Form.
const (
	suffixPresent     = 1
	packedSuffixBytes = uuidtext.PackedBytes
)

// appendPackedID returns the number of bytes of id that it has appended as text.
func appendPackedID(output, id []byte) (_ []byte, suffix uint32, textBytes int) {
	if textBytes = len(id) - uuidtext.GroupedBytes; textBytes < 0 || !uuidtext.HasHyphens(id[textBytes:]) {
		textBytes = max(len(id)-uuidtext.UngroupedBytes, 0)
	}
	var packed [packedSuffixBytes]byte
	form, isValid := uuidtext.Pack(&packed, id[textBytes:])
	if !isValid {
		return append(output, id...), 0, len(id)
	}
	return append(append(output, id[:textBytes]...), packed[:]...), suffixPresent + 2*uint32(form), textBytes
}

// appendSuffix reverses the packing of a suffix other than 0. packed is empty in a malformed row.
func appendSuffix(output []byte, suffix uint32, packed []byte) []byte {
	if len(packed) < packedSuffixBytes {
		return output
	}
	return uuidtext.Append(output, (*[packedSuffixBytes]byte)(packed), uuidtext.Form(suffix/2))
}
