// Package uuidtext converts between 16 bytes and their 32 hexadecimal digits, eight digits at a time.
package uuidtext

import (
	"encoding/binary"
	"slices"
)

// The sizes of a value, and of its text with and without hyphens.
const (
	PackedBytes    = 16
	UngroupedBytes = 2 * PackedBytes
	GroupedBytes   = UngroupedBytes + 4
)

// Form is a combination of flags. The zero value is a lowercase UUID with hyphens.
type Form uint8

// The flags of a Form. Their values are part of the format of packed batches.
const (
	UpperCase Form = 1 << iota
	Ungrouped
)

// ones has the lowest bit of each byte.
const ones = 0x0101010101010101

// HasHyphens reports whether text has the size and the hyphens of a UUID.
func HasHyphens(text []byte) bool {
	return len(text) == GroupedBytes && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-'
}

// Pack writes the value of text to packed. isValid says that Append restores text from packed and form.
// A text without letters counts as lowercase.
func Pack(packed *[PackedBytes]byte, text []byte) (form Form, isValid bool) {
	var words [4]uint64
	switch {
	case HasHyphens(text):
		words[0], words[3] = binary.LittleEndian.Uint64(text), binary.LittleEndian.Uint64(text[28:])
		words[1] = uint64(binary.LittleEndian.Uint32(text[9:])) | uint64(binary.LittleEndian.Uint32(text[14:]))<<32
		words[2] = uint64(binary.LittleEndian.Uint32(text[19:])) | uint64(binary.LittleEndian.Uint32(text[24:]))<<32
	case len(text) == UngroupedBytes:
		form = Ungrouped
		for index := range words {
			words[index] = binary.LittleEndian.Uint64(text[8*index:])
		}
	default:
		return 0, false
	}
	var lowerCaseDifference, upperCaseDifference uint64
	for index, word := range &words {
		// Bit 6 is set in letters, whose low bits are 9 below their value.
		values := (word&(15*ones) + 9*(word>>6&ones)) & (15 * ones)
		lowerCaseDifference |= word ^ formatDigits(values, 'a')
		upperCaseDifference |= word ^ formatDigits(values, 'A')
		pairs := (values<<4 | values>>8) & 0x00ff00ff00ff00ff
		halves := (pairs | pairs>>8) & 0x0000ffff0000ffff
		binary.LittleEndian.PutUint32(packed[4*index:], uint32(halves|halves>>16))
	}
	if lowerCaseDifference == 0 {
		return form, true
	}
	return form | UpperCase, upperCaseDifference == 0
}

// formatDigits returns the digit of each byte of values, which are below 16.
func formatDigits(values, firstLetter uint64) uint64 {
	isLetter := (values + 6*ones) >> 4 & ones
	return values + '0'*ones + isLetter*(firstLetter-'0'-10)
}

// formatWord returns the digits of the first four bytes of packed.
func formatWord(packed []byte, firstLetter uint64) uint64 {
	halves := uint64(binary.LittleEndian.Uint32(packed))
	halves = (halves | halves<<16) & 0x0000ffff0000ffff
	pairs := (halves | halves<<8) & 0x00ff00ff00ff00ff
	return formatDigits((pairs>>4|pairs<<8)&(15*ones), firstLetter)
}

// Append appends the text of packed in form.
func Append(output []byte, packed *[PackedBytes]byte, form Form) []byte {
	firstLetter := uint64('a')
	if form&UpperCase != 0 {
		firstLetter = 'A'
	}
	if form&Ungrouped != 0 {
		for offset := 0; offset < PackedBytes; offset += 4 {
			output = binary.LittleEndian.AppendUint64(output, formatWord(packed[offset:], firstLetter))
		}
		return output
	}
	start := len(output)
	output = slices.Grow(output, GroupedBytes)[:start+GroupedBytes]
	text := (*[GroupedBytes]byte)(output[start:])
	second, third := formatWord(packed[4:], firstLetter), formatWord(packed[8:], firstLetter)
	binary.LittleEndian.PutUint64(text[:], formatWord(packed[:], firstLetter))
	binary.LittleEndian.PutUint32(text[9:], uint32(second))
	binary.LittleEndian.PutUint32(text[14:], uint32(second>>32))
	binary.LittleEndian.PutUint32(text[19:], uint32(third))
	binary.LittleEndian.PutUint32(text[24:], uint32(third>>32))
	binary.LittleEndian.PutUint64(text[28:], formatWord(packed[12:], firstLetter))
	text[8], text[13], text[18], text[23] = '-', '-', '-', '-'
	return output
}
