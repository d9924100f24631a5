package payfile

import (
	"maps"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/cli/iso20022"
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
	// rowsByIDKey and rowsByExportKey are built for the first transfer that has the payee and amount.
	rowsByIDKey     map[string][]keyedRow
	rowsByExportKey map[string]*subjectIndex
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
	s.matchTransfer(entry, func() *paidExport {
		var plaintext []byte
		plaintext, err = readDetails()
		return &paidExport{entry, iso20022.SummarizeDetails(plaintext), readFingerprint(entry.Details)}
	}, causes)
	return err
}

func (s *RepeatSearch) matchTransfer(entry *apitypes.Entry, readExport func() *paidExport, causes map[int]error) {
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
	if len(group.rowsByExportKey) == 0 || !IsUniqueTag(entry.Memo) || f.isOwnTransfer(entry.ID, entry.Memo) {
		return
	}
	paid := readExport()
	removeRepeats := func(indexes []int) []int {
		return slices.DeleteFunc(indexes, func(index int) bool {
			if causes[index] == nil {
				causes[index] = f.checkNewExport(index, paid)
			}
			return causes[index] != nil
		})
	}
	for _, key := range paid.listKeys() {
		if rows := group.rowsByExportKey[key]; rows != nil && strings.HasPrefix(key, subjectKeyPrefix) {
			rows.replaceCandidates(f, paid, removeRepeats)
		} else if rows != nil {
			rows.indexes = removeRepeats(rows.indexes)
		}
	}
}

func (g *rowGroup) buildIndexes(f *File) {
	g.rowsByIDKey, g.rowsByExportKey = map[string][]keyedRow{}, map[string]*subjectIndex{}
	for _, index := range g.indexes {
		for _, key := range listIDKeys(f.Transfers[index].ID, false) {
			g.rowsByIDKey[key.text] = append(g.rowsByIDKey[key.text], keyedRow{index, key.layout})
		}
		for _, key := range f.listExportKeys(index) {
			if g.rowsByExportKey[key] == nil {
				g.rowsByExportKey[key] = new(subjectIndex)
			}
			g.rowsByExportKey[key].indexes = append(g.rowsByExportKey[key].indexes, index)
		}
	}
}
