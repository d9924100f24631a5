package compression

import "encoding/hex"

const (
	uuidBytes     = 16
	uuidTextBytes = 36
	// uuidTag exceeds every length of an ID, and takes one byte.
	uuidTag = 127
)

// uuidDigitOffsets has the offset in a UUID's text of the two digits of each byte.
var uuidDigitOffsets = [uuidBytes]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}

// digitValues has the value of each lowercase hexadecimal digit, and 0xff for other bytes.
var digitValues = func() (values [256]byte) {
	for character := range values {
		values[character] = 0xff
	}
	for value, character := range []byte("0123456789abcdef") {
		values[character] = byte(value)
	}
	return values
}()

// packUUID returns the bytes of text, if that is a UUID in lowercase with hyphens, as a UETR is.
func packUUID(text []byte) (packed [uuidBytes]byte, isUUID bool) {
	if len(text) != uuidTextBytes || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return packed, false
	}
	var allDigits byte
	for index, offset := range uuidDigitOffsets {
		high, low := digitValues[text[offset]], digitValues[text[offset+1]]
		packed[index], allDigits = high<<4|low, allDigits|high|low
	}
	return packed, allDigits < 16
}

// appendUUID reverses packUUID.
func appendUUID(output, packed []byte) []byte {
	output = append(hex.AppendEncode(output, packed[:4]), '-')
	for offset := 4; offset < 10; offset += 2 {
		output = append(hex.AppendEncode(output, packed[offset:offset+2]), '-')
	}
	return hex.AppendEncode(output, packed[10:uuidBytes])
}
