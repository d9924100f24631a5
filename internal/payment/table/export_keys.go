package table

// Two exports with one payee and amount are one payment if they share an exportKey, unless one of the key's
// groups is known to have a field with two different values. A key that cannot compare a group therefore refuses.

// exportRule says what two exports have in common. Markers store its values, so they must never change.
type exportRule byte

const (
	ruleTag exportRule = 'a' + iota
	ruleUETR
	ruleTransactionAndEndToEndID
	ruleTransactionWithoutEndToEndID
	ruleTransactionID
	ruleEndToEndIDAndDay
	ruleNoCommonReference
	ruleInstructionID
	ruleReleasedReference
	ruleReleasedContent
	ruleReleasedSimilarContent
	ruleReleasedID
	ruleInstructionIDWithoutEndToEndID
)

const (
	noDifferenceSuffix     = ", and no account, name or text that is known to differ"
	hiddenReferencesSuffix = ", and references that only 'marrow pay' with the owner key can compare"
)

var exportRules = map[exportRule]struct {
	// comparedGroupCount is the number of leading groups in which a difference shows two payments.
	comparedGroupCount int
	evidence           string
}{
	ruleTag:                            {0, "the same parties, date, text and UETR or TxId"},
	ruleUETR:                           {0, "the same UETR"},
	ruleTransactionAndEndToEndID:       {0, "the same EndToEndId and TxId"},
	ruleTransactionWithoutEndToEndID:   {groupAccounts + 1, "the same TxId, and no account that is known to differ"},
	ruleTransactionID:                  {groupCount, "the same TxId" + noDifferenceSuffix},
	ruleEndToEndIDAndDay:               {groupCount, "the same EndToEndId and date" + noDifferenceSuffix},
	ruleNoCommonReference:              {groupCount, "no reference that differs" + noDifferenceSuffix},
	ruleInstructionID:                  {groupCount, "no reference that differs" + noDifferenceSuffix},
	ruleReleasedReference:              {0, "the same UETR or TxId"},
	ruleReleasedContent:                {0, "the same EndToEndId, parties, date and text"},
	ruleReleasedSimilarContent:         {0, "the same parties and text" + hiddenReferencesSuffix},
	ruleReleasedID:                     {0, "the same EndToEndId" + hiddenReferencesSuffix},
	ruleInstructionIDWithoutEndToEndID: {groupCount, "the same InstrId" + noDifferenceSuffix},
}

// exportKey is an exportRule, followed by the values that it compares.
type exportKey string

func (r exportRule) formatKey(values ...[]byte) exportKey {
	key := append(make([]byte, 0, 32), byte(r))
	for _, value := range values {
		key = append(key, value...)
	}
	return exportKey(key)
}

func (k exportKey) getRule() exportRule { return exportRule(k[0]) }

// selectCompared clears the masks of the groups that the rule of k ignores.
func (k exportKey) selectCompared(masks groupMasks) groupMasks {
	clear(masks[exportRules[k.getRule()].comparedGroupCount:])
	return masks
}

// getUniqueReferenceMask has one bit for a UETR, and one for a TxId.
func (p *fingerprint) getUniqueReferenceMask() (mask byte) {
	for _, index := range []int{indexUETR, indexTransactionID} {
		if p.hasReference(index) {
			mask |= 1 << index
		}
	}
	return mask
}

// listSymmetricKeys returns the keys that an export has whether or not it is paid.
func (p *fingerprint) listSymmetricKeys() (keys []exportKey) {
	endToEndID, transactionID := p.References[indexEndToEndID][:], p.References[indexTransactionID][:]
	transactionRule := ruleTransactionWithoutEndToEndID
	if p.hasReference(indexUETR) {
		keys = append(keys, ruleUETR.formatKey(p.References[indexUETR][:]))
	}
	if p.hasReference(indexEndToEndID) {
		keys, transactionRule = append(keys, ruleEndToEndIDAndDay.formatKey(endToEndID, p.Day[:])), ruleTransactionAndEndToEndID
	}
	if p.hasReference(indexTransactionID) {
		keys = append(keys, transactionRule.formatKey(endToEndID, transactionID))
	}
	return keys
}

// listPaidKeys returns the keys of a settled export.
func (p *fingerprint) listPaidKeys() []exportKey {
	if *p == (fingerprint{}) {
		return nil
	}
	keys, endToEndID := p.listSymmetricKeys(), p.References[indexEndToEndID][:]
	if p.hasReference(indexTransactionID) && p.hasReference(indexEndToEndID) {
		keys = append(keys, ruleTransactionID.formatKey(p.References[indexTransactionID][:]))
	}
	if p.hasReference(indexInstructionID) && p.hasReference(indexEndToEndID) {
		keys = append(keys, ruleInstructionIDWithoutEndToEndID.formatKey(p.References[indexInstructionID][:], p.Day[:], []byte{p.getUniqueReferenceMask()}))
	}
	return append(keys, ruleNoCommonReference.formatKey(endToEndID, p.Day[:], []byte{p.getUniqueReferenceMask()}),
		ruleInstructionID.formatKey(endToEndID, p.Day[:], p.References[indexInstructionID][:]))
}

// listUnpaidKeys returns the keys of an export that is not sent yet. closeDays is the result of listCloseDays.
func (p *fingerprint) listUnpaidKeys(closeDays []string) []exportKey {
	const bothReferencesMask = 1<<indexUETR | 1<<indexTransactionID
	keys, endToEndID, ownMask := p.listSymmetricKeys(), p.References[indexEndToEndID][:], p.getUniqueReferenceMask()
	if p.hasReference(indexTransactionID) && !p.hasReference(indexEndToEndID) {
		keys = append(keys, ruleTransactionID.formatKey(p.References[indexTransactionID][:]))
	}
	for _, text := range append(closeDays, "") {
		day := parseRequestedDay(text)
		for paidMask := range byte(bothReferencesMask + 1) {
			// As in ruleEndToEndIDAndDay, another UETR or TxId distinguishes two payments only if their dates differ too.
			if (paidMask&ownMask == 0 || day == p.Day) && p.hasReference(indexInstructionID) && !p.hasReference(indexEndToEndID) {
				keys = append(keys, ruleInstructionIDWithoutEndToEndID.formatKey(p.References[indexInstructionID][:], day[:], []byte{paidMask}))
			}
		}
		if ownMask == 0 {
			keys = append(keys, ruleInstructionID.formatKey(endToEndID, day[:], p.References[indexInstructionID][:]))
			// A new export can have a new InstrId, so that does not distinguish it from a payment with a UETR or a TxId.
			for paidMask := byte(1); paidMask <= bothReferencesMask && p.hasReference(indexInstructionID); paidMask++ {
				keys = append(keys, ruleNoCommonReference.formatKey(endToEndID, day[:], []byte{paidMask}))
			}
			continue
		}
		if ownMask != bothReferencesMask {
			keys = append(keys, ruleNoCommonReference.formatKey(endToEndID, day[:], []byte{ownMask ^ bothReferencesMask}))
		}
		if !p.hasReference(indexEndToEndID) {
			keys = append(keys, ruleNoCommonReference.formatKey(endToEndID, day[:], []byte{0}))
		}
	}
	return keys
}
