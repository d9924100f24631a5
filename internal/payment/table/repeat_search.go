package table

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// RepeatSearch finds the rows that may repeat a settled transfer of the same payee and amount under another ID.
type RepeatSearch struct {
	file   *File
	groups map[groupKey]*rowGroup
	// StartTime is the block time before which no transfer can match. It is zero if any can.
	StartTime time.Time
}

type groupKey struct {
	to     types.Account
	amount string
}

// rowGroup has the rows with one payee and amount.
type rowGroup struct {
	indexes []int
	// rowsByIDKey, exportRows and exports are built for the first transfer that has the payee and amount.
	rowsByIDKey map[string][]keyedRow
	exportRows  []exportRow
	exports     *exportIndex
	// dateCandidates is nil before the first call of getDateCandidates.
	dateCandidates  map[string]bool
	hasReleasedKeys bool
	// instructionTagTests has the results of newInstructionTagTest, by index, once hasReleasedKeys is set.
	instructionTagTests map[int]func(instructionID, tag string) bool
}

type keyedRow struct {
	index  int
	layout string
}

// MayHaveOtherID reports whether ListAliases or a RepeatSearch can find the transfer at index under another ID.
func (f *File) MayHaveOtherID(index int) bool {
	return f.mayBeNewExport(index) || len(listIDKeys(f.Transfers[index].ID, false)) > 0 || len(f.ListAliases(index)) > 0
}

// NewRepeatSearch returns the search for the rows at indexes, or nil if no transfer can match them.
func (f *File) NewRepeatSearch(indexes []int) *RepeatSearch {
	s := &RepeatSearch{file: f, groups: map[groupKey]*rowGroup{}}
	for _, index := range indexes {
		transfer, startTime := &f.Transfers[index], time.Time{}
		if isASCII(transfer.ID) && len(listIDKeys(transfer.ID, false)) == 0 {
			if !f.mayBeNewExport(index) {
				continue
			}
			startTime = f.getResendStart(index)
		}
		if len(s.groups) == 0 || startTime.Before(s.StartTime) {
			s.StartTime = startTime
		}
		key := groupKey{transfer.To, types.FormatAmount(transfer.Amount, f.decimals)}
		if s.groups[key] == nil {
			s.groups[key] = new(rowGroup)
		}
		s.groups[key].indexes = append(s.groups[key].indexes, index)
	}
	if len(s.groups) == 0 {
		return nil
	}
	return s
}

// ListPayees returns the accounts of which each transfer that can match credits one.
func (s *RepeatSearch) ListPayees() []types.Account {
	payees := map[types.Account]bool{}
	for key := range s.groups {
		payees[key.to] = true
	}
	return slices.Collect(maps.Keys(payees))
}

// MatchEntry adds to causes, by index, why a row may repeat entry, which is a transfer of the paying member.
// readDetails returns the plaintext of its details, or nil.
func (s *RepeatSearch) MatchEntry(entry *apitypes.Entry, readDetails func() ([]byte, error), causes map[int]error) (err error) {
	s.matchTransfer(entry, func(group *rowGroup) *export {
		paid := readExport(entry.Details)
		if paid != nil && paid.fingerprint == (fingerprint{}) {
			return paid
		}
		var plaintext []byte
		plaintext, err = readDetails()
		switch summary := iso20022.SummarizeDetails(plaintext); {
		case summary == nil:
			return paid
		case paid == nil:
			return newExport(summary, recoverReleasedDay(summary, entry.Memo, group.getDateCandidates(s.file)), group.exports.scope)
		default:
			return newExport(summary, paid.Day, group.exports.scope)
		}
	}, causes)
	return err
}

// matchTransfer calls getPaidExport at most once. Its result is nil if the fingerprint of entry is unknown.
func (s *RepeatSearch) matchTransfer(entry *apitypes.Entry, getPaidExport func(*rowGroup) *export, causes map[int]error) {
	f, group := s.file, s.groups[groupKey{entry.To, entry.Amount}]
	if group == nil {
		return
	}
	if group.rowsByIDKey == nil {
		group.buildIndexes(f)
	}
	if len(group.rowsByIDKey) > 0 && !f.HasID(entry.ID) {
		for _, key := range listIDKeys(entry.ID, true) {
			for _, row := range group.rowsByIDKey[key.text] {
				if causes[row.index] == nil && key.acceptsLayout(row.layout) {
					causes[row.index] = newRewrittenIDError(f.Transfers[row.index].ID, Alias{entry.ID, key.kind}, types.StatusSettled)
				}
			}
		}
	}
	if len(group.exportRows) > 0 && tagPattern.MatchString(entry.Memo) && !f.isOwnTransfer(entry.ID, entry.Memo) {
		group.matchExport(f, entry, getPaidExport(group), causes)
	}
}

func (g *rowGroup) matchExport(f *File, entry *apitypes.Entry, paid *export, causes map[int]error) {
	if paid == nil && !g.hasReleasedKeys {
		g.hasReleasedKeys, g.instructionTagTests = true, map[int]func(string, string) bool{}
		for _, row := range g.exportRows {
			g.exports.addRow(row, f.listUnpaidReleasedKeys(row.index))
			if hasTag := f.newInstructionTagTest(row.index); hasTag != nil {
				g.instructionTagTests[row.index] = hasTag
			}
		}
	}
	addCause := func(index int, rule exportRule) bool {
		if causes[index] == nil && !entry.BlockTime.Before(f.getResendStart(index)) {
			causes[index] = fmt.Errorf("id %q may repeat the transfer of %s to %v that settled as %q at height %d with %s: "+
				"remove the payment if it is that one, and otherwise change its references or its text",
				f.Transfers[index].ID, entry.Amount, entry.To, entry.ID, entry.Height, exportRules[rule].evidence)
		}
		return causes[index] != nil
	}
	for _, key := range listPaidExportKeys(entry.ID, entry.Memo, paid) {
		g.exports.visitMatches(key, cmp.Or(paid, new(export)), func(index int) bool { return addCause(index, key.getRule()) })
	}
	if paid != nil || IsUniqueTag(entry.Memo) {
		return
	}
	for index, hasTag := range g.instructionTagTests {
		if hasTag(entry.ID, entry.Memo) {
			addCause(index, ruleNoCommonReference)
		}
	}
}

// getDateCandidates returns the argument of recoverReleasedDay.
func (g *rowGroup) getDateCandidates(f *File) map[string]bool {
	if g.dateCandidates == nil && f.Message != nil {
		g.dateCandidates = map[string]bool{}
		for _, row := range g.exportRows {
			for _, candidate := range f.identities[row.index].listDateCandidates(maxDateShiftDays) {
				g.dateCandidates[candidate] = true
			}
		}
	}
	return g.dateCandidates
}

func (g *rowGroup) buildIndexes(f *File) {
	g.rowsByIDKey, g.exports = map[string][]keyedRow{}, newExportIndex(formatScope(&f.Transfers[g.indexes[0]]))
	for _, index := range g.indexes {
		for _, key := range listIDKeys(f.Transfers[index].ID, false) {
			g.rowsByIDKey[key.text] = append(g.rowsByIDKey[key.text], keyedRow{index, key.layout})
		}
		if f.mayBeNewExport(index) {
			row := exportRow{f.getExport(index), index}
			g.exportRows = append(g.exportRows, row)
			g.exports.addRow(row, f.listExportKeys(index, row.export))
		}
	}
}
