package table

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// isRepeatFound reports whether a row with newID may repeat a transfer with paidID and the same payee and amount.
func isRepeatFound(paidID, newID string) bool {
	payee := types.Account{Member: "birch"}
	search := NewSignedFile([]types.Transfer{{ID: newID, To: payee, Amount: 100}}, nil, 2).NewRepeatSearch([]int{0})
	causes := map[int]error{}
	if search != nil {
		testnet.Must(0, search.MatchEntry(&apitypes.Entry{ID: paidID, To: payee, Amount: "1.00"}, nil, causes))
	}
	return causes[0] != nil
}

func TestRewrittenIDsAreFound(t *testing.T) {
	for _, pair := range [][2]string{
		{"1001.000000", "1001"}, {"0001001.00000000", "1001"}, {"01.2027", "1.2027"}, {"1,001", "1001"}, {"1001,50", "1001.5"},
		{"27E0001", "270"}, {"10%", "0.1"}, {"(123)", "-123"}, {"123-", "-123"}, {"$5", "$5.00"}, {"１２３", "123"}, {"true", "TRUE"},
		{"2027-01", "Jan-27"}, {"2027-01", "01.01.2027"}, {"2027-01", "1/1/27"}, {"2027-01", "46388"}, {"2027-03", "Mrz 27"},
		{"2027-02", "févr.-27"}, {"2027-01", "2027年1月"}, {"2027-1", "2027-01"}, {"1-2", "2-Jan"}, {"1-2", "01.02.2027"}, {"1.5", "01. Mai"},
		{"2027-01-09T10:00:07.5", "1/9/2027 10:00"}, {"2027-01-09 15:00", "1/9/27 3:00 PM"}, {"DEC-0001", "12/01/01"},
		{"00:01.5", "00:01.50"}, {"0:1.25", "00:01.25"}, {"12:34.567", "12:34.57"}, {"100:30.5", "40:30.50"}, {"1:2.5 PM", "01:02.50"},
		{"00:00:01.5", "00:00:01.50"}, {"2027-01-04T10:00:00.5", "2027-01-04T10:00:00.500"}, {"2027-01-04 10:02:03.46", "02:03.5"},
		{"4 Jan 2027 00:01.5", "01/04/27 12:00 AM"}, {"2027-01-04 25:00", "2027-01-05 01:00:00"}, {"2027-01-04T24:00", "2027-01-05T00:00:00"},
		{"Mon 4 Jan 2027", "01/04/27"}, {"Monday January 4 2027", "01/04/27"}, {"Mon 1/4/27", "04/01/27"}, {"Mon Jan 4", "01/01/04"},
		{"Mon 2027-01-04", "2027-01-04"}, {"Mon. 4 Jan 2027", "01/04/27"}, {"4 Jan 2027 Mon", "01/04/27"}, {"Jan 4 2027 Mon", "01/04/27"},
		{"Montag, 4. Januar 2027", "04.01.27"},
		{"1:2", "01:02:00 AM"}, {"100:30", "100:30:00"}, {"3 PM", "03:00:00 PM"}, {"15:00", "3:00 PM"},
		{"Müller-Jo\u0308rg", "Müller-Jörg"}, {"Müller-Jo\u0308rg", "Mu\u0308ller-Jörg"},
		{"pensja-£ukasz", "pensja-Łukasz"}, {"lohn-MŸller", "lohn-Müller"}, {"Ñ÷åò-17", "Счет-17"}, {"MÃ¤rz", "März"},
		{"MÃƒÂ¤rz", "März"}, {"MuÌˆller", "Müller"}, {"pensja-?ukasz", "pensja-Łukasz"}, {"????-17", "Счет-17"},
		{"????-17", "Ð¡Ñ‡ÐµÑ‚-17"}, {"Ã…ï¿½ukasz", "Łukasz"},
	} {
		if !isRepeatFound(pair[0], pair[1]) || !isRepeatFound(pair[1], pair[0]) {
			t.Errorf("the IDs %q do not match in both directions", pair)
		}
	}
	for paidID, roundedID := range map[string]string{
		"1234567890123456789": "1234567890123450000", "20270109.123456": "20270109.12", "20270109.009": "20270109.01", "20270109.999": "20270110",
	} {
		if !isRepeatFound(paidID, roundedID) {
			t.Errorf("ID %q does not match %q", roundedID, paidID)
		}
	}
}

// LibreOffice 7.4 has saved each second ID for the first.
func TestIDsThatLibreOfficeRewritesAreFound(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{
		{"2027.001", "2027001"}, {"4711,001", "4711001"}, {"2027.001.002", "2027001002"}, {"0815.003", "815003"}, {"2030 008", "2030008"},
		{"027-01-02", "0027-01-02"}, {"1234-5-6", "1234-05-06"}, {"98186-8-6", "32650-08-06"}, {"01-10-176", "10/01/76"},
		{"JAN-101", "01/01/01"}, {"SEP-10234", "09/01/34"}, {"815-SEP-27", "09/27/15"}, {"1234567890.1234567", "1234567890.12346"},
		{"001 21/10", "3 1/9"}, {"2021 11/5797462870", "2021"}, {"10.012/10", "10012"},
		{"20270109.00000009", "20270109.00000010"}, {"2027010910.000019", "2027010910.000020"}, {"4711 3/3", "4712"},
	} {
		if !isRepeatFound(pair[0], pair[1]) {
			t.Errorf("ID %q does not match the paid %q", pair[1], pair[0])
		}
	}
	if !slices.Contains(listCommonForms("2027001"), "2027.001") {
		t.Error("the forms of 2027001 in pruned history lack 2027.001")
	}
	if checkID("#FMT") == nil {
		t.Error("the ID #FMT is accepted, expected the refusal of an error value")
	}
}

func TestUnusualRewritesOfDatesAndTimesAreFound(t *testing.T) {
	knownissue.ExpectFailure(t, "A payment whose ID has changed can be paid twice.", `(?s)"02/01/08" does not match.*"09:06:09" does not match`, func(t *testing.T) {
		for _, pair := range [][2]string{{"01/02/08", "02/01/08"}, {"9:6:009", "09:06:09"}} {
			if !isRepeatFound(pair[0], pair[1]) {
				t.Errorf("ID %q does not match the paid %q", pair[1], pair[0])
			}
		}
	})
}

func TestIDThatIsRoundedAndThenPaddedIsFound(t *testing.T) {
	knownissue.ExpectFailure(t, "A payment whose ID has changed can be paid twice.", "does not match the paid", func(t *testing.T) {
		if paidID, newID := "20270109.009", "20270109.010"; !isRepeatFound(paidID, newID) {
			t.Errorf("ID %q does not match the paid %q", newID, paidID)
		}
	})
}

func TestNextIDThatEqualsARewriteIsDistinct(t *testing.T) {
	const failurePattern = `(?s)"20270109.00000010" matches.*"4712" matches.*"2027.10" matches`
	knownissue.ExpectFailure(t, "`pay` can refuse a distinct payment as a repeat.", failurePattern, func(t *testing.T) {
		for _, pair := range [][2]string{{"20270109.00000009", "20270109.00000010"}, {"4711 3/3", "4712"}, {"2027.1", "2027.10"}} {
			if isRepeatFound(pair[0], pair[1]) {
				t.Errorf("ID %q matches the earlier %q", pair[1], pair[0])
			}
		}
	})
}

func TestSequencesOfIDsAreDistinct(t *testing.T) {
	start := time.Date(2026, 12, 25, 9, 0, 0, 0, time.UTC)
	sequences := [][]string{
		{"Аренда-январь", "Аренда-февраль", "Аренда-март"}, {"家賃一月", "家賃二月", "家賃三月"}, {"Müller-1", "Möller-1", "Mäller-1", "Muller-1"},
		{"Mon 2027-01", "Tue 2027-01", "Wed 2027-01"},
	}
	addSequence := func(count int, formatID func(number int) string) {
		ids := make([]string, count)
		for index := range ids {
			ids[index] = formatID(index)
		}
		sequences = append(sequences, ids)
	}
	for _, format := range []string{
		"%d", "%06d", "2027-%d", "2027-%04d", "27/%d", "7.%03d", "20270109120000%04d", "März-%d", "INV-%d", "1-1-%d",
		"2027.%03d", "4711-01-%02d", "%03d-01-02", "MAR-%03d", "4711 %d/27", "4711 %02d/2027", "4.%03d/27",
		"20270109.%03d", "20270109,%04d", "202701.%06d", "2027010910.%02d", "202701091030.%03d",
	} {
		addSequence(40, func(number int) string { return fmt.Sprintf(format, number) })
	}
	for _, layout := range []string{"2006-01", "Jan-06", "01/2006", "06-01", "January 2006", "200601"} {
		addSequence(26, func(number int) string { return start.AddDate(0, number, 0).Format(layout) })
	}
	for _, layout := range []string{"2006-01-02", "02/01/2006", "1/2/06", "2.1.2006", "2-Jan", "Mon 2 Jan 2006"} {
		addSequence(45, func(number int) string { return start.AddDate(0, 0, number).Format(layout) })
	}
	for _, layout := range []string{"2006-01-02T15:04:05.000", "15:04:05.0", "04:05.00"} {
		addSequence(10, func(number int) string {
			return start.Add(time.Duration(number) * 400 * time.Millisecond).Format(layout)
		})
	}
	for _, ids := range sequences {
		for index, newID := range ids {
			for _, paidID := range ids[:index] {
				if isRepeatFound(paidID, newID) {
					t.Errorf("ID %q matches the earlier %q", newID, paidID)
				}
			}
		}
	}
}
