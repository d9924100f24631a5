package iso20022

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"
)

const (
	// digestKeyPrefix precedes, in fields, the name of each of identifyingElements that has a digest.
	digestKeyPrefix    = "@digest/"
	documentNumberPath = "RmtInf/Strd/RfrdDocInf/Nb"
)

var (
	// identifyingElements say whom a payment is between, or what it is for. All their descendants count.
	identifyingElements = strings.Fields("RmtInf RltdRmtInf Purp Tax UltmtDbtr UltmtCdtr Dbtr Cdtr")
	// digestKeys has the key in fields of each of identifyingElements.
	digestKeys = strings.Fields(digestKeyPrefix + strings.Join(identifyingElements, " "+digestKeyPrefix))
	// undigestedPaths are the prefixes of the descendants that Payment has in its other fields.
	undigestedPaths = append([]string{"RmtInf/Ustrd", "RmtInf/Strd/CdtrRefInf/", documentNumberPath}, namePaths...)
)

// addIdentifyingText adds the text of the element at path to the digest of its ancestor in identifyingElements, if any.
func (f fields) addIdentifyingText(path []byte, text string) {
	if text = strings.TrimSpace(text); text == "" {
		return
	}
	ancestor, _, _ := bytes.Cut(path, []byte("/"))
	hasPrefix := func(prefix string) bool { return len(path) >= len(prefix) && string(path[:len(prefix)]) == prefix }
	if index := slices.Index(identifyingElements, string(ancestor)); index >= 0 && !slices.ContainsFunc(undigestedPaths, hasPrefix) {
		key := digestKeys[index]
		f[key] = hashTexts(f[key], string(path), text)
	}
}

func hashTexts(texts ...string) string {
	const typicalBytes = 256
	joined := make([]byte, 0, typicalBytes)
	for _, text := range texts {
		joined = append(append(joined, text...), fieldTerminator...)
	}
	digest := sha256.Sum256(joined[:len(joined)-len(fieldTerminator)])
	return string(digest[:])
}

// computeExtraDigest returns Payment.ExtraDigest.
// An account identifies its party, whose address can then change.
func (f fields) computeExtraDigest(p *Payment) string {
	var texts []string
	if number := f[documentNumberPath]; number != "" && number != p.Remittance {
		texts = append(texts, number)
	}
	for _, party := range []*Party{&p.Debtor, &p.Creditor} {
		if party.AccountNumber != party.taggedNumber {
			texts = append(texts, party.Role, party.AccountNumber)
		}
	}
	for index, element := range identifyingElements {
		hasAccount := (element == debtorPaths.element && p.Debtor.hasAccount()) || (element == creditorPaths.element && p.Creditor.hasAccount())
		if digest := f[digestKeys[index]]; digest != "" && !hasAccount {
			texts = append(texts, digest)
		}
	}
	if len(texts) == 0 {
		return ""
	}
	return hashTexts(texts...)
}

// hasAccount reports whether p has an IBAN or an account number that is not a placeholder.
func (p *Party) hasAccount() bool {
	return p.IBAN != "" || (p.UnqualifiedNumber != "" && !strings.EqualFold(p.UnqualifiedNumber, NotProvided))
}

func (f fields) listParties(debtor, creditor *Party) []string {
	return append([]string{debtor.formatAccount(), creditor.formatAccount()}, f.listValues(namePaths...)...)
}

func (f fields) formatRemittance() string {
	return cmp.Or(strings.Join(f.listValues("RmtInf/Strd/CdtrRefInf/Ref", "RmtInf/Ustrd"), " "), f[documentNumberPath])
}
