package iso20022

import (
	"io"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"
)

// maxScannedBytes bounds the input of a scanner, which holds all its tokens at once.
const maxScannedBytes = 64 << 10

const usualDeclaration = `<?xml version="1.0" encoding="UTF-8"?>`

var (
	declarationPattern = regexp.MustCompile(
		`^<\?xml version=("1\.0"|'1\.0')( encoding=("(?i:utf-8)"|'(?i:utf-8)'))?( standalone=("yes"|"no"|'yes'|'no'))? ?\?>`)
	predefinedEntities = map[string]rune{"amp": '&', "lt": '<', "gt": '>', "apos": '\'', "quot": '"'}
	scannerPool        = sync.Pool{New: func() any { return new(scanner) }}
)

// scanner is the fast path of tokenDecoder, for the XML that payment hubs generate: well-formed UTF-8 with ASCII
// names, and without comments, CDATA or directives. It declines all other input, so encoding/xml alone decides what
// is malformed. The tokens of both are equal. See journal/iso-20022-for-a-gateway.md.
type scanner struct {
	input string
	// offset is that of the first byte without a token. Reslicing input would cost a write barrier per step.
	offset, lineNumber int
	tokens             []token
	openNames          []string
}

// scanDocument sets s.tokens, which share the memory of input. It reports false if it declines input.
// With stopsAtDocument, the start tag of Document is the last token.
func (s *scanner) scanDocument(input string, stopsAtDocument bool) bool {
	s.input, s.offset, s.lineNumber = strings.TrimPrefix(input, byteOrderMarkUTF8), 0, 1
	s.tokens, s.openNames = s.tokens[:0], s.openNames[:0]
	if !s.skipPrefix(usualDeclaration) {
		s.skipPrefix(declarationPattern.FindString(s.getRest()))
	}
	for s.scanText() {
		switch {
		case s.getRest() == "":
			s.addToken(token{err: io.EOF})
			return len(s.openNames) == 0
		case s.skipPrefix("</"):
			if !s.scanEndTag() {
				return false
			}
		case !s.skipPrefix("<") || !s.scanStartTag():
			return false
		case stopsAtDocument && s.tokens[len(s.tokens)-1].text == documentElement:
			return true
		}
	}
	return false
}

func (s *scanner) getRest() string { return s.input[s.offset:] }

func (s *scanner) addToken(next token) {
	next.lineNumber = s.lineNumber
	s.tokens = append(s.tokens, next)
}

func (s *scanner) skipPrefix(prefix string) (isPresent bool) {
	if isPresent = strings.HasPrefix(s.getRest(), prefix); isPresent {
		s.offset += len(prefix)
	}
	return isPresent
}

func (s *scanner) skipSpace() {
	rest, index := s.getRest(), 0
	for ; index < len(rest); index++ {
		if character := rest[index]; character == '\n' {
			s.lineNumber++
		} else if character != ' ' && character != '\t' && character != '\r' {
			break
		}
	}
	s.offset += index
}

// scanText consumes the input before the next tag.
func (s *scanner) scanText() bool {
	start, followsTag := s.offset, len(s.tokens) > 0
	s.skipSpace()
	length := strings.IndexByte(s.getRest(), '<')
	if length < 0 {
		length = len(s.getRest())
	}
	s.lineNumber += strings.Count(s.getRest()[:length], "\n")
	s.offset += length
	encoded := s.input[start:s.offset]
	if encoded == "" || (length == 0 && followsTag) {
		return true
	}
	text, isValid := decodeText(strings.ReplaceAll(encoded, "\r\n", "\n"))
	if !followsTag || strings.TrimSpace(text) != "" {
		s.addToken(token{kind: tokenText, text: text})
	}
	return isValid
}

// scanName returns an empty name unless the input starts with an ASCII name that has at most one prefix.
func (s *scanner) scanName() (name, localName string) {
	rest, index, localIndex := s.getRest(), 0, 0
	for ; index < len(rest); index++ {
		character := rest[index]
		if character|0x20-'a' < 26 || character == '_' {
			continue
		} else if index == localIndex {
			return "", ""
		} else if character == ':' && localIndex == 0 {
			localIndex = index + 1
		} else if character-'0' >= 10 && character != '-' && character != '.' {
			break
		}
	}
	s.offset += index
	return rest[:index], rest[localIndex:index]
}

func (s *scanner) scanEndTag() bool {
	last := len(s.openNames) - 1
	if last < 0 || !s.skipPrefix(s.openNames[last]) {
		return false
	}
	s.skipSpace()
	s.openNames = s.openNames[:last]
	s.addToken(token{kind: tokenEnd})
	return s.skipPrefix(">")
}

// scanStartTag declines a Document that does not declare its own namespace.
func (s *scanner) scanStartTag() bool {
	name, localName := s.scanName()
	if localName == "" || strings.HasPrefix(name, "xml") {
		return false
	}
	start, isDocument, namespaceAttribute := token{kind: tokenStart, text: localName}, localName == documentElement, "xmlns"
	if isDocument && name != localName {
		namespaceAttribute += ":" + strings.TrimSuffix(name, ":"+localName)
	}
	for s.skipSpace(); !strings.HasPrefix(s.getRest(), ">") && !strings.HasPrefix(s.getRest(), "/"); s.skipSpace() {
		attribute, localAttribute := s.scanName()
		value, isValid := s.scanAttributeValue()
		if !isValid || localAttribute == "" {
			return false
		}
		if (isDocument && attribute == namespaceAttribute) || (!isDocument && localAttribute == currencyAttribute) {
			start.values = append(start.values, value)
		}
	}
	if s.addToken(start); s.skipPrefix("/") {
		s.addToken(token{kind: tokenEnd})
	} else {
		s.openNames = append(s.openNames, name)
	}
	return s.skipPrefix(">") && (!isDocument || len(start.values) == 1)
}

func (s *scanner) scanAttributeValue() (value string, isValid bool) {
	if !strings.HasPrefix(s.getRest(), `="`) && !strings.HasPrefix(s.getRest(), `='`) {
		return "", false
	}
	if value, _, isValid = strings.Cut(s.getRest()[2:], s.getRest()[1:2]); !isValid || strings.ContainsAny(value, "<\n") {
		return "", false
	}
	s.offset += len(`=""`) + len(value)
	return decodeText(value)
}

// isPlainCharacter reports whether XML allows character, and no parser normalizes it. It is false for invalid UTF-8.
func isPlainCharacter(character rune) bool {
	return (character >= ' ' && character < utf8.RuneError) || character == '\n' || character == '\t' || character > 0xffff
}

// decodeText replaces the entities and character references in encoded.
func decodeText(encoded string) (text string, isValid bool) {
	for _, character := range encoded {
		if !isPlainCharacter(character) {
			return "", false
		}
	}
	if isValid = !strings.Contains(encoded, "]]>"); !isValid || !strings.Contains(encoded, "&") {
		return encoded, isValid
	}
	decoded := make([]byte, 0, len(encoded))
	for {
		literal, rest, hasReference := strings.Cut(encoded, "&")
		if decoded = append(decoded, literal...); !hasReference {
			return string(decoded), true
		}
		name, rest, isTerminated := strings.Cut(rest, ";")
		character := parseCharacterReference(name)
		if !isTerminated || !utf8.ValidRune(character) || !isPlainCharacter(character) {
			return "", false
		}
		decoded, encoded = utf8.AppendRune(decoded, character), rest
	}
}

// parseCharacterReference returns 0 unless name is a predefined entity, #DECIMAL or #xHEXADECIMAL.
func parseCharacterReference(name string) rune {
	const codePointBits = 21
	digits, isNumeric := strings.CutPrefix(name, "#")
	if !isNumeric {
		return predefinedEntities[name]
	}
	base := 10
	if hexadecimal, isHexadecimal := strings.CutPrefix(digits, "x"); isHexadecimal {
		digits, base = hexadecimal, 16
	}
	codePoint, _ := strconv.ParseUint(digits, base, codePointBits) // An error gives 0 or an invalid rune.
	return rune(codePoint)
}
