package payfile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/cli/iso20022"
	"marlowe.example/marrow/types"
)

// A shared key makes the search compare each row with each transfer, which is quadratic in the count of equal payments.
func TestEqualPaymentsWithoutAnEndToEndIDShareNoKey(t *testing.T) {
	for _, referenceFormats := range [][2]string{{"uetr-%d", ""}, {"", "tx-%d"}, {"uetr-%d", "tx-%d"}} {
		f := &File{Message: new(iso20022.Message)}
		for number := range 2 {
			payment := &iso20022.Payment{NotBefore: time.Now(), Dates: []string{time.Now().Format(time.DateOnly)}, Details: []byte("\x07Text\x00")}
			for index, reference := range []*string{&payment.UETR, &payment.TransactionID} {
				if format := referenceFormats[index]; format != "" {
					*reference = fmt.Sprintf(format, number)
					payment.Details = fmt.Appendf(payment.Details, "%c%s\x00", 5+index, *reference)
				}
			}
			summary := iso20022.SummarizeDetails(payment.Details)
			payment.Parties, payment.Remittance = summary.Parties, summary.Remittance
			i := newIdentity(payment, false)
			f.identities, f.Transfers = append(f.identities, i), append(f.Transfers, types.Transfer{ID: i.getUniqueReference(), Memo: i.tag})
		}
		summary := iso20022.SummarizeDetails(f.identities[0].details)
		paid := &paidExport{&apitypes.Entry{Memo: f.Transfers[0].Memo}, summary, f.identities[0].computeFingerprint(summary)}
		for _, key := range f.listExportKeys(1) {
			if slices.Contains(paid.listKeys(), key) {
				t.Errorf("payments with the references %q share the key %q", referenceFormats, key)
			}
		}
	}
}

func TestSearchComparesOnlyRowsThatMayHaveTheSameText(t *testing.T) {
	const rowCount = 100
	f, index := &File{Message: new(iso20022.Message)}, new(subjectIndex)
	for number := range rowCount + 1 {
		payment := &iso20022.Payment{Details: fmt.Appendf(nil, "\x07Policy %d\x00", number)}
		if number == rowCount {
			payment.Details = []byte("\x20Broker\x00")
		}
		f.identities, f.Transfers = append(f.identities, newIdentity(payment, false)), append(f.Transfers, types.Transfer{})
		index.indexes = append(index.indexes, number)
	}
	summary := iso20022.SummarizeDetails(f.identities[7].details)
	for _, paidSummary := range []*iso20022.Summary{summary, nil} {
		var compared []int
		index.replaceCandidates(f, &paidExport{nil, paidSummary, f.identities[7].computeFingerprint(summary)}, func(indexes []int) []int {
			compared = append(compared, indexes...)
			return indexes
		})
		if slices.Sort(compared); !slices.Equal(compared, []int{7, rowCount}) {
			t.Errorf("the compared rows are %v, expected the one with the same text and the one without a text", compared)
		}
	}
}
