package iso20022

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Comparison is the result of comparing what an Action quotes with what a payment has.
type Comparison int

// A value is Incomparable if either side lacks it, or if they have it in different schemes.
const (
	Incomparable Comparison = iota
	Equal
	Different
)

func compareTexts(quoted, own string) Comparison {
	switch {
	case quoted == "" || own == "":
		return Incomparable
	case quoted == own:
		return Equal
	}
	return Different
}

// QuotedAmount is an amount of the original payment.
type QuotedAmount struct {
	// Element is the path of the amount, and Value an xs:decimal. Currency may be empty.
	Element, Value, Currency string
}

// HasValue reports whether q is the decimal number value.
func (q *QuotedAmount) HasValue(value string) bool {
	own := parseDecimal(value)
	return q.Value == value || (own != nil && own.Cmp(parseDecimal(q.Value)) == 0)
}

func (a *Action) parseOriginalAmounts(f fields) error {
	paths := originalAmountPaths
	if strings.HasPrefix(strings.ToLower(a.OriginalMessageName), string(KindInitiation)) {
		paths = slices.Concat(paths, instructedAmountPaths)
	}
	for _, path := range paths {
		if text, isPresent := f[path]; isPresent && !isDecimal(text) {
			return fmt.Errorf("%s %.48q is not a decimal number such as 1250.50", path, text)
		} else if isPresent {
			a.OriginalAmounts = append(a.OriginalAmounts, QuotedAmount{path, text, f[path+currencySuffix]})
		}
	}
	return nil
}

// NormalizeReference returns text as a reader gets it from an inbox's message, or "" for NotProvided.
func NormalizeReference(text string) string {
	// These are the characters that xml.EscapeText replaces.
	text = strings.Map(func(character rune) rune {
		if (character < ' ' && !strings.ContainsRune("\t\n\r", character)) || character == 0xfffe || character == 0xffff {
			return unicode.ReplacementChar
		}
		return character
	}, truncateText(text, maxReferenceCharacters))
	if text = norm.NFC.String(strings.TrimSpace(text)); strings.EqualFold(text, NotProvided) {
		return ""
	}
	return text
}

// ReferenceElements names the results of ListNormalized, without the prefix Orgnl.
var ReferenceElements = [...]string{"UETR", "TxId", "EndToEndId", "InstrId"}

// ListNormalized returns the references as a reader gets them from an inbox's message, the most specific first.
// Each that is absent or NotProvided is "".
func (r References) ListNormalized() [len(ReferenceElements)]string {
	return [...]string{strings.ToLower(r.UETR), NormalizeReference(r.TransactionID), NormalizeReference(r.EndToEndID), NormalizeReference(r.InstructionID)}
}

// GetReferences returns the references of p in an inbox's messages.
func (p *LedgerPayment) GetReferences() References {
	const endToEndPath, uetrPath = "PmtId/EndToEndId", "PmtId/UETR"
	references := p.Details.getReferences()
	defaults := Details{endToEndPath: references.EndToEndID, uetrPath: references.UETR}
	defaults.setDefaultReference(p.ID)
	references.EndToEndID, references.UETR = defaults[endToEndPath], defaults[uetrPath]
	return references
}

// NamedParty is a party with its name, which may be empty.
type NamedParty struct {
	Party
	PartyName string
}

// listNamePaths returns the paths of the party's name. The versions since 2019 have it in Pty.
func (p *partyPaths) listNamePaths() []string {
	return []string{p.element + "/Nm", p.element + "/Pty/Nm"}
}

func (f fields) parseNamedParty(paths *partyPaths) (NamedParty, error) {
	party, err := f.parseParty(paths)
	return NamedParty{party, f.getFirst(paths.listNamePaths()...)}, err
}

// GetParties returns the parties that d claims.
func (d Details) GetParties() (debtor, creditor NamedParty) {
	// After an error, a party still has its account and its bank.
	debtor, _ = fields(d).parseNamedParty(&debtorPaths)
	creditor, _ = fields(d).parseNamedParty(&creditorPaths)
	return debtor, creditor
}

// CompareAccount ignores spaces, case and leading zeros. An IBAN and another account number are Incomparable.
func (p *Party) CompareAccount(own *Party) Comparison {
	normalizeAccount := func(party *Party) string {
		if !party.hasAccount() {
			return ""
		}
		return strings.TrimLeft(party.FormatBareAccount(), "0")
	}
	quotedText, ownText := normalizeAccount(p), normalizeAccount(own)
	if quotedText != ownText && ibanPattern.MatchString(quotedText) != ibanPattern.MatchString(ownText) {
		return Incomparable
	}
	return compareTexts(quotedText, ownText)
}

// CompareName ignores case, and all but letters and digits.
func (p *NamedParty) CompareName(own *NamedParty) Comparison {
	normalizeName := func(name string) string {
		if strings.EqualFold(name, NotProvided) {
			return ""
		}
		return strings.Map(func(character rune) rune {
			if !unicode.IsLetter(character) && !unicode.IsDigit(character) {
				return -1
			}
			return unicode.ToLower(character)
		}, norm.NFC.String(name))
	}
	return compareTexts(normalizeName(p.PartyName), normalizeName(own.PartyName))
}

// CompareBanks compares the identifiers that two banks have in the same scheme. It ignores the branch code of a BIC.
func CompareBanks(quoted, own []string) Comparison {
	splitIdentifier := func(identifier string) (scheme, id string) {
		const institutionBICBytes = 8
		if scheme, id, hasScheme := strings.Cut(strings.ToUpper(identifier), ":"); hasScheme {
			return scheme, id
		} else if identifier == NotProvided {
			return "", ""
		}
		return "", strings.ToUpper(identifier[:min(len(identifier), institutionBICBytes)])
	}
	result := Incomparable
	for _, quotedIdentifier := range quoted {
		quotedScheme, quotedID := splitIdentifier(quotedIdentifier)
		for _, ownIdentifier := range own {
			if ownScheme, ownID := splitIdentifier(ownIdentifier); ownScheme == quotedScheme {
				result = max(result, compareTexts(quotedID, ownID))
			}
		}
	}
	return result
}
