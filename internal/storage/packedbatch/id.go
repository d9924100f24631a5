package packedbatch

import "bytes"

// An ID that ends with 32 hexadecimal digits of one case, alone or grouped as a UUID, keeps
// them in packedSuffixBytes. A suffix is 0, or a combination of these bits.
const (
	suffixPresent = 1 << iota
	suffixUpperCase
	suffixUngrouped

	packedSuffixBytes = 16
	ungroupedBytes    = 2 * packedSuffixBytes
	uuidBytes         = ungroupedBytes + 4
)

// The classes of characters, which digitValues has above a digit's value.
const (
	classLowerCase = 16 << iota
	classUpperCase
	classOther
)

var (
	digitsByCase = [2]string{"0123456789abcdef", "0123456789ABCDEF"}
	digitValues  = buildDigitValues()
	// The offsets are those of each byte's two digits.
	uuidOffsets      = [packedSuffixBytes]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}
	ungroupedOffsets = [packedSuffixBytes]uint8{0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30}
	uuidTemplate     = []byte("00000000-0000-0000-0000-000000000000")
)

func buildDigitValues() *[256]byte {
	values := (*[256]byte)(bytes.Repeat([]byte{classOther}, 256))
	for value := range byte(16) {
		values[digitsByCase[0][value]], values[digitsByCase[1][value]] = value|classLowerCase, value|classUpperCase
		if value < 10 {
			values['0'+value] = value
		}
	}
	return values
}

// appendPackedID returns the number of bytes of id that it has appended as text.
func appendPackedID(output, id []byte) (_ []byte, suffix uint32, textBytes int) {
	suffix, textBytes, offsets := suffixPresent, len(id)-uuidBytes, &uuidOffsets
	if textBytes < 0 || !hasUUIDDashes(id[textBytes:]) {
		suffix, textBytes, offsets = suffixPresent|suffixUngrouped, len(id)-ungroupedBytes, &ungroupedOffsets
	}
	if textBytes < 0 {
		return append(output, id...), 0, len(id)
	}
	var packed [packedSuffixBytes]byte
	var classes byte
	digits := id[textBytes:]
	for index, offset := range offsets {
		high, low := digitValues[digits[offset]], digitValues[digits[offset+1]]
		packed[index], classes = high<<4|low&15, classes|high|low
	}
	switch classes &^ 15 {
	case classUpperCase:
		suffix |= suffixUpperCase
	case 0, classLowerCase:
	default:
		return append(output, id...), 0, len(id)
	}
	return append(append(output, id[:textBytes]...), packed[:]...), suffix, textBytes
}

func hasUUIDDashes(text []byte) bool {
	return text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-'
}

// appendSuffix reverses the packing of a suffix other than 0.
func appendSuffix(output []byte, suffix uint32, packed []byte) []byte {
	template, offsets, alphabet := uuidTemplate, &uuidOffsets, digitsByCase[suffix/suffixUpperCase%2]
	if suffix&suffixUngrouped != 0 {
		template, offsets = template[:ungroupedBytes], &ungroupedOffsets
	}
	output = append(output, template...)
	digits := output[len(output)-len(template):]
	for index, value := range packed {
		digits[offsets[index]], digits[offsets[index]+1] = alphabet[value>>4], alphabet[value&15]
	}
	return output
}
