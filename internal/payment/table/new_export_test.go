package table

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

// buildEqualPayments returns a message of payments with one payee and amount. Their details are detailsFormat with each number from firstNumber.
func buildEqualPayments(detailsFormat string, firstNumber, paymentCount int) *File {
	f := &File{Message: new(iso20022.Message)}
	for number := firstNumber; number < firstNumber+paymentCount; number++ {
		payment := &iso20022.Payment{NotBefore: time.Now(), Dates: []string{"2027-01-05"}, Details: fmt.Appendf(nil, detailsFormat, number)}
		summary := iso20022.SummarizeDetails(payment.Details)
		payment.References, payment.Parties, payment.Remittance = summary.References, summary.Parties, summary.Remittance
		i := newIdentity(payment, false)
		f.identities, f.Transfers = append(f.identities, i), append(f.Transfers, types.Transfer{ID: i.getUniqueReference(), Memo: i.tag})
	}
	return f
}

func newSearchOfAllRows(unpaid *File) *RepeatSearch {
	var indexes []int
	for index := range unpaid.Transfers {
		indexes = append(indexes, index)
	}
	return unpaid.NewRepeatSearch(indexes)
}

// findRepeats returns the indexes of the rows of search that may repeat a payment of paid.
func findRepeats(search *RepeatSearch, paid *File, canReadDetails bool) []int {
	causes := map[int]error{}
	for index, transfer := range paid.Transfers {
		search.matchTransfer(&apitypes.Entry{ID: transfer.ID, Memo: transfer.Memo, Amount: "0", AtBlock: apitypes.AtBlock{BlockTime: time.Now()}},
			func(*rowGroup) *export {
				if canReadDetails {
					return paid.getExport(index)
				}
				return parseLabel(paid.computeLabel(index))
			}, causes)
	}
	return slices.Sorted(maps.Keys(causes))
}

// A shared key makes the search compare each row with each transfer, which is quadratic in the count of equal payments.
func TestEqualPaymentsWithoutAnEndToEndIDShareNoKey(t *testing.T) {
	for _, references := range []string{"\x05uetr-%d\x00", "\x06tx-%d\x00", "\x05uetr-%d\x00\x06tx-%[1]d\x00"} {
		f := buildEqualPayments(references+"\x07Text\x00", 0, 2)
		for _, key := range f.listExportKeys(1, f.getExport(1)) {
			if slices.Contains(f.getExport(0).listPaidKeys(), key) {
				t.Errorf("payments with the references %q share the key %q", references, key)
			}
		}
	}
}

func TestSearchMatchesOnlyRowsThatMayHaveTheSameText(t *testing.T) {
	const rowCount, references = 100, "\x04PREMIUM\x00\x05uetr-%d\x00"
	f, withoutText := buildEqualPayments(references+"\x07Policy %[1]d\x00", 0, rowCount), buildEqualPayments(references+"\x20Broker\x00", rowCount, 1)
	f.identities, f.Transfers = append(f.identities, withoutText.identities...), append(f.Transfers, withoutText.Transfers...)
	for _, canReadDetails := range []bool{false, true} {
		search := newSearchOfAllRows(f)
		repeats := findRepeats(search, buildEqualPayments(references+"\x07Policy 7\x00", 2*rowCount, 1), canReadDetails)
		if !slices.Equal(repeats, []int{7, rowCount}) {
			t.Errorf("the matched rows are %v, expected the one with the same text and the one without a text", repeats)
		}
		// The first transfer has indexed the rows. Each now gets the fields of the second, so it matches if it is compared again.
		second := buildEqualPayments(references+"\x07Policy 8\x00", 2*rowCount+1, 1)
		for _, row := range search.groups[groupKey{amount: "0"}].exportRows {
			*row.export = *second.getExport(0)
		}
		repeats = slices.DeleteFunc(findRepeats(search, second, canReadDetails), func(index int) bool { return index == rowCount })
		if !slices.Equal(repeats, []int{8}) {
			t.Errorf("the compared rows with a text are %v, expected only row 8: the search is quadratic", repeats)
		}
	}
}

// Each pair of numbers yields digests with the same first 4 bytes.
func TestSearchComparesMoreThan32Bits(t *testing.T) {
	for detailsFormat, prefix := range map[string]string{
		"\x06%d\x00": "TxId", "\x05%d\x00": "UETR", "\x04REFUND\x00\x05%d\x00\x07%[1]d\x00": formatScope(new(types.Transfer)),
	} {
		numbersByTag, number := map[string]int{}, 1
		for ; numbersByTag[formatTag(prefix, fmt.Sprint(number))] == 0; number++ {
			numbersByTag[formatTag(prefix, fmt.Sprint(number))] = number
		}
		paid := buildEqualPayments(detailsFormat, numbersByTag[formatTag(prefix, fmt.Sprint(number))], 1)
		if len(findRepeats(newSearchOfAllRows(buildEqualPayments(detailsFormat, number, 1)), paid, false)) > 0 {
			t.Errorf("the payment with number %d repeats %q, expected a distinct payment", number, paid.identities[0].details)
		}
	}
}

func TestPaymentKeyFindsAnExportThatCommit3c61a0dHasPaidUnderItsTxID(t *testing.T) {
	for paidFormat, unpaidFormat := range map[string]string{
		"\x04RENT\x00\x06tx-%d\x00": "\x04RENT\x00\x05uetr\x00\x06tx-%d\x00\x07Text\x00", "\x06tx-%d\x00": "\x03instruction-%d\x00",
		"\x03first-%d\x00": "\x03second-%d\x00\x05uetr\x00", "\x03instruction-%d\x00": "\x06tx-%d\x00",
	} {
		paid, unpaid, causes := buildEqualPayments(paidFormat, 1, 1).identities[0], buildEqualPayments(unpaidFormat, 1, 1), map[int]error{}
		unpaid.Transfers[0].ID = "new"
		entry := &apitypes.Entry{ID: paid.formatLocalID(), Memo: paid.releasedTag, Amount: "0", AtBlock: apitypes.AtBlock{BlockTime: time.Now()}}
		if unpaid.NewRepeatSearch([]int{0}).matchTransfer(entry, func(*rowGroup) *export { return nil }, causes); causes[0] == nil {
			t.Errorf("the export %q is not found as a repeat of %q", unpaidFormat, paidFormat)
		}
	}
}

// hasReleasedMarker reports whether a successor refuses unpaid after commit 3c61a0d has settled paid under a UETR.
func hasReleasedMarker(paid, unpaid *File) bool {
	markers := listSearchMarkers(&types.Transfer{ID: "00000000-0000-4000-8000-000000000001", Memo: paid.identities[0].releasedTag})
	return slices.ContainsFunc(unpaid.ListExportMarkers(0, time.Now()), func(marker string) bool { return slices.Contains(markers, marker) })
}

func TestSuccessorRefusesAChangedExportOfAPaymentOfCommit3c61a0d(t *testing.T) {
	knownissue.ExpectFailure(t, "A payment whose ID has changed can be paid twice.", "the new export has no marker", func(t *testing.T) {
		const references = "\x04RENT\x00\x05uetr-%d\x00"
		if !hasReleasedMarker(buildEqualPayments(references, 1, 1), buildEqualPayments(references+"\x07Text\x00", 2, 1)) {
			t.Error("the new export has no marker")
		}
	})
}

func TestSuccessorRefusesAnExportWhoseUETRReplacesTheTxIDOfCommit3c61a0d(t *testing.T) {
	unpaid := buildEqualPayments("\x04RENT\x00\x05uetr-%d\x00", 2, 1)
	unpaid.identities[0].dates = []string{"2027-01-06"}
	if !hasReleasedMarker(buildEqualPayments("\x04RENT\x00\x06tx-%d\x00", 1, 1), unpaid) {
		t.Error("the new export has no marker")
	}
}

func TestSuccessorRefusesAnExportThatOmitsTheInstrIDOfCommit3c61a0d(t *testing.T) {
	knownissue.ExpectFailure(t, "A payment whose ID has changed can be paid twice.", "the new export has no marker", func(t *testing.T) {
		if !hasReleasedMarker(buildEqualPayments("\x03instruction-%d\x00", 1, 1), buildEqualPayments("\x06tx-%d\x00", 2, 1)) {
			t.Error("the new export has no marker")
		}
	})
}

func TestSuccessorPaysAWeeklyOrderAfterCommit3c61a0d(t *testing.T) {
	knownissue.ExpectFailure(t, "`pay` can refuse a distinct payment as a repeat.", "the next order has a marker", func(t *testing.T) {
		const references = "\x04RENT\x00\x05uetr-%d\x00\x06tx-%[1]d\x00"
		next := buildEqualPayments(references, 2, 1)
		if next.identities[0].dates = []string{"2027-01-12"}; hasReleasedMarker(buildEqualPayments(references, 1, 1), next) {
			t.Error("the next order has a marker")
		}
	})
}
