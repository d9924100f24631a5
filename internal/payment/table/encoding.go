package table

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/unicode/norm"

	"marlowe.example/marrow/types"
)

// listEncodings returns the values of Options.Encoding under which an ASCII header is readable.
var listEncodings = sync.OnceValue(func() []encoding.Encoding {
	all := slices.Concat(charmap.All, japanese.All, korean.All, simplifiedchinese.All, traditionalchinese.All)
	return slices.DeleteFunc(append(all, unicode.UTF8, charmap.XUserDefined), func(candidate encoding.Encoding) bool {
		_, err := htmlindex.Name(candidate)
		return err != nil
	})
})

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf })
}

func startsWithByteOrderMark(text string) bool {
	return strings.HasPrefix(text, "\ufeff") || strings.HasPrefix(text, "\xff\xfe") || strings.HasPrefix(text, "\xfe\xff")
}

func checkDecoded(transfer types.Transfer) error {
	if strings.ContainsRune(transfer.ID, utf8.RuneError) || strings.ContainsRune(transfer.Memo, utf8.RuneError) {
		return errors.New("id or memo has bytes that are not text: save the file as CSV UTF-8, " +
			"or pass --encoding, such as windows-1252, if all rows have that encoding")
	}
	return nil
}

// recordEncodedID keeps the bytes of the next transfer's untrimmed ID cell. It refuses an encoding that
// changes a UTF-8 ID.
func (p *parser) recordEncodedID(cell string) error {
	if isASCII(cell) {
		return nil
	}
	candidates := []string{cell}
	if p.Encoding != nil {
		encoded, err := p.Encoding.NewEncoder().String(cell)
		if err != nil && !p.hasByteOrderMark && !strings.ContainsRune(cell, utf8.RuneError) {
			return fmt.Errorf("id %.64q cannot be looked up in other encodings: save the file as CSV UTF-8, and omit --encoding", cell)
		}
		if err == nil && encoded != cell && !isASCII(encoded) {
			if utf8.ValidString(encoded) {
				return fmt.Errorf("id %.64q is UTF-8, and --encoding would change it to %.64q, which is another payment: "+
					"convert the rows that are not UTF-8, and omit --encoding", encoded, cell)
			}
			candidates = append(candidates, encoded)
		}
	}
	p.file.encodedIDs[len(p.file.Transfers)] = candidates
	return nil
}

// CheckNewID returns an error if the transfer at index must not be signed, because its ID depends on
// Options.Encoding or is not normalized. Only one form of any ID is payable, so concurrent runs cannot pay a row under two.
func (f *File) CheckNewID(index int) error {
	if id := f.Transfers[index].ID; !f.hasTextIDs && !f.isSigned && !norm.NFC.IsNormalString(id) {
		return fmt.Errorf("id %+q is not in Unicode's normalization form NFC, in which other programs save it as %+q: "+
			"write it in that form, or pass --text-ids if no program rewrites the ids", id, norm.NFC.String(id))
	}
	candidates := f.encodedIDs[index]
	if len(candidates) < 2 {
		return nil
	}
	if id, err := charmap.Windows1252.NewDecoder().String(candidates[1]); err == nil && id == candidates[0] {
		return nil
	}
	return fmt.Errorf("id %.64q is another payment under --encoding windows-1252: "+
		"save the file as CSV UTF-8, and omit --encoding", candidates[0])
}

// listOtherDecodings returns the IDs that the transfer at index has if its bytes are read in another encoding,
// and if it is saved in another encoding and read as windows-1252, which CheckNewID accepts.
func (f *File) listOtherDecodings(index int) (ids []string) {
	ownID := f.Transfers[index].ID
	addDecoding := func(encoded string, candidate encoding.Encoding) {
		id, err := candidate.NewDecoder().String(encoded)
		if err == nil && !strings.ContainsRune(id, utf8.RuneError) {
			ids = append(ids, trimCell(id))
		}
	}
	for _, encoded := range f.encodedIDs[index] {
		for _, candidate := range listEncodings() {
			addDecoding(encoded, candidate)
		}
	}
	for _, encoded := range listEncodedForms(ownID) {
		addDecoding(encoded, charmap.Windows1252)
	}
	return ids
}

// listEncodedForms returns the distinct bytes of text in each encoding that can represent it, or nil for ASCII.
func listEncodedForms(text string) (forms []string) {
	if isASCII(text) {
		return nil
	}
	for _, candidate := range listEncodings() {
		if encoded, err := candidate.NewEncoder().String(text); err == nil && !slices.Contains(forms, encoded) {
			forms = append(forms, encoded)
		}
	}
	return forms
}
