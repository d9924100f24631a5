package table

import (
	"slices"
	"strings"

	"marlowe.example/marrow/internal/payment/iso20022"
)

// A transfer of release 3c61a0d has no fingerprint, and its tag omits the TxId of a payment with a UETR. The owner key
// computes the fingerprint from the details. Any other key refuses every payment that the ID or the tag links to it.

// These suffixes say whether the ID of a transfer shows that it has a TxId and no UETR.
const (
	shownTransactionIDSuffix  = "+"
	hiddenTransactionIDSuffix = "-"
)

// unknownDay differs from the day of every row.
var unknownDay = parseRequestedDay("unknown")

// computeReleasedDigest returns the first digest of the tag that release 3c61a0d gives the payment in summary with dates.
func computeReleasedDigest(summary *iso20022.Summary, dates ...string) string {
	i := identity{references: listReferences(summary.References), remittance: summary.Remittance}
	released, _ := i.computeContentDigests(summary.Parties, dates)
	return released
}

// recoverReleasedDay returns the requested day of the payment with summary and tag, if its dates are among candidates.
// Details omit the date. Each candidate is a list of dates that spaces separate.
func recoverReleasedDay(summary *iso20022.Summary, tag string, candidates map[string]bool) requestedDay {
	for candidate := range candidates {
		if dates := strings.Fields(candidate); strings.HasPrefix(tag, computeReleasedDigest(summary, dates...)) {
			return parseRequestedDay(dates...)
		}
	}
	return unknownDay
}

// newInstructionTagTest returns nil unless the payment at index has a UETR or a TxId and no EndToEndId. The result reports
// whether release 3c61a0d gives tag to an export of it that has a close date and instructionID as its only reference.
func (f *File) newInstructionTagTest(index int) func(instructionID, tag string) bool {
	if f.Message == nil || f.identities[index].getUniqueReference() == "" || f.identities[index].references[indexEndToEndID] != "" {
		return nil
	}
	i := &f.identities[index]
	summary, candidates := iso20022.SummarizeDetails(i.details), i.listDateCandidates(maxDateShiftDays)
	return func(instructionID, tag string) bool {
		summary.References = iso20022.References{InstructionID: instructionID}
		return slices.ContainsFunc(candidates, func(dates string) bool { return computeReleasedDigest(summary, strings.Fields(dates)...) == tag })
	}
}

// listDateCandidates returns the payment's own dates, none, and each result of listCloseDays, as candidates of recoverReleasedDay.
func (i *identity) listDateCandidates(earlierDayCount int) []string {
	return append(listCloseDays(parseRequestedDay(i.dates...), earlierDayCount), "", strings.Join(i.dates, " "))
}

// listPaidReleasedKeys returns the keys of a settled transfer with a unique tag and without a fingerprint.
func listPaidReleasedKeys(id, memo string) []exportKey {
	content, reference := splitTag(memo)
	suffix, keys := hiddenTransactionIDSuffix, []exportKey{ruleReleasedContent.formatKey([]byte(content))}
	if iso20022.IsUETR(id) {
		digest := computeFieldDigest(IDElements[indexUETR], id)
		keys = append(keys, ruleUETR.formatKey(digest[:]))
	} else if keys = append(keys, ruleReleasedReference.formatKey([]byte(reference))); mayBeFallbackID(id, memo) {
		suffix = shownTransactionIDSuffix
	}
	return append(keys, ruleReleasedSimilarContent.formatKey([]byte(content+suffix)), ruleReleasedID.formatKey([]byte(id+suffix)))
}

// listUnpaidReleasedKeys returns the results of listPaidReleasedKeys that an earlier export of the payment at index can have.
func (f *File) listUnpaidReleasedKeys(index int) (keys []exportKey) {
	if f.Message == nil {
		for _, key := range f.listImported(index, aliasReleasedKey) {
			if key != "" {
				keys = append(keys, exportKey(key))
			}
		}
		return keys
	}
	i := &f.identities[index]
	summary := iso20022.SummarizeDetails(i.details)
	uetr, transactionID, endToEndID := i.references[indexUETR], i.references[indexTransactionID], i.references[indexEndToEndID]
	if i.getUniqueReference() == "" {
		summary.UETR = IDElements[indexUETR] // The paid export has a unique reference, of which only the presence affects the digest.
	}
	addKey := func(isRequired bool, rule exportRule, value string) {
		if isRequired {
			keys = append(keys, rule.formatKey([]byte(value)))
		}
	}
	// A transfer is another payment if it shows another TxId, or another UETR while the row has neither a TxId nor an EndToEndId.
	addSuffixedKeys := func(rule exportRule, value string) {
		addKey(transactionID == "", rule, value+shownTransactionIDSuffix)
		addKey(transactionID != "" || uetr == "" || endToEndID != "", rule, value+hiddenTransactionIDSuffix)
	}
	addKey(transactionID != "", ruleReleasedID, i.formatLocalID()+shownTransactionIDSuffix)
	addKey(uetr != "", ruleReleasedReference, formatTag(uetr))
	addKey(transactionID != "" && endToEndID == "", ruleReleasedReference, formatTag(transactionID))
	if addKey(endToEndID != "", ruleReleasedContent, computeReleasedDigest(summary, i.dates...)); endToEndID != "" {
		addSuffixedKeys(ruleReleasedID, endToEndID)
	}
	for _, dates := range i.listDateCandidates(maxResendDays) {
		addSuffixedKeys(ruleReleasedSimilarContent, computeReleasedDigest(summary, strings.Fields(dates)...))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
