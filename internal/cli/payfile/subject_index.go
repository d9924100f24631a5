package payfile

import "strings"

// maxUnindexedRows is the number of rows above which a subjectIndex builds its maps.
const maxUnindexedRows = 16

// subjectIndex has rows that share a key, and selects those for which hasOtherSubject is false without comparing each.
type subjectIndex struct {
	indexes []int
	// indexesByMask groups the rows by fingerprint.presenceMask.
	indexesByMask map[byte][]int
	// indexesBySubject groups each of those by the result of subjectComparison.formatSubject.
	indexesBySubject map[subjectComparison]map[string][]int
}

// subjectComparison says what must be equal between a transfer and the rows with rowMask.
type subjectComparison struct {
	rowMask byte
	// textMask selects the texts that both have, if both have a summary.
	textMask       byte
	comparesDigest bool
}

func (c subjectComparison) formatSubject(p *fingerprint, texts []string) string {
	if c.comparesDigest {
		return string(p.subject[:])
	}
	var selected []string
	for index, text := range texts {
		if c.textMask>>index&1 == 1 {
			selected = append(selected, text)
		}
	}
	return strings.Join(selected, "\x00")
}

// replaceCandidates replaces each list of rows that may have the names and texts of paid by the result of filter.
func (x *subjectIndex) replaceCandidates(f *File, paid *paidExport, filter func(indexes []int) []int) {
	if len(x.indexes) <= maxUnindexedRows {
		x.indexes = filter(x.indexes)
		return
	}
	if x.indexesByMask == nil {
		x.indexesByMask, x.indexesBySubject = map[byte][]int{}, map[subjectComparison]map[string][]int{}
		for _, index := range x.indexes {
			mask := f.getComparedRow(index).export.presenceMask
			x.indexesByMask[mask] = append(x.indexesByMask[mask], index)
		}
	}
	for rowMask := range x.indexesByMask {
		comparison := subjectComparison{rowMask: rowMask, comparesDigest: rowMask == paid.fingerprint.presenceMask}
		var paidTexts []string
		if paid.summary != nil && f.Message != nil {
			paidTexts = paid.summary.Subject
			comparison = subjectComparison{rowMask: rowMask, textMask: rowMask & computePresenceMask(paidTexts)}
		}
		groups, subject := x.groupRows(f, comparison), comparison.formatSubject(paid.fingerprint, paidTexts)
		if len(groups[subject]) > 0 {
			groups[subject] = filter(groups[subject])
		}
	}
}

func (x *subjectIndex) groupRows(f *File, comparison subjectComparison) map[string][]int {
	if x.indexesBySubject[comparison] == nil {
		groups := map[string][]int{}
		for _, index := range x.indexesByMask[comparison.rowMask] {
			export := f.getComparedRow(index).export
			var texts []string
			if export.summary != nil {
				texts = export.summary.Subject
			}
			subject := comparison.formatSubject(export.fingerprint, texts)
			groups[subject] = append(groups[subject], index)
		}
		x.indexesBySubject[comparison] = groups
	}
	return x.indexesBySubject[comparison]
}
