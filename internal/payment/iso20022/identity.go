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
	// undigestedPaths are the prefixes of the descendants that Payment has in its other fields.
	undigestedPaths = append([]string{"RmtInf/Ustrd", "RmtInf/Strd/CdtrRefInf/", documentNumberPath}, namePaths...)
)

// addIdentifyingText adds the text of the element at path to the digest of its ancestor in identifyingElements, if any.
func (f fields) addIdentifyingText(path []byte, text string) {
	if text = strings.TrimSpace(text); text == "" {
		return
	}
	ancestor, _, _ := bytes.Cut(path, []byte("/"))
	hasPrefix := func(prefix string) bool { return bytes.HasPrefix(path, []byte(prefix)) }
	if slices.Contains(identifyingElements, string(ancestor)) && !slices.ContainsFunc(undigestedPaths, hasPrefix) {
		key := digestKeyPrefix + string(ancestor)
		f[key] = hashTexts(f[key], string(path), text)
	}
}

func hashTexts(texts ...string) string {
	digest := sha256.Sum256([]byte(strings.Join(texts, fieldTerminator)))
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
	for _, element := range identifyingElements {
		hasAccount := (element == debtorPaths.element && p.Debtor.hasAccount()) || (element == creditorPaths.element && p.Creditor.hasAccount())
		if digest := f[digestKeyPrefix+element]; digest != "" && !hasAccount {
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
