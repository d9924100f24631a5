package identity

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/prerequisite"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestOrdinaryIDsAreStable(t *testing.T) {
	const ids = `0|7|123456789012345|a|bob|May|inv-007|INV1001|2027-01-ann|2027-01-bob|Invoice 12|PO-17|SO-1001|` +
		`R2027001|FT-001|q-0|R-17|CHF0100|100 kr|000123|2027-01|2027/15|1/2027|001/2027|F-2027-1|V-1001|OUT2027|` +
		`2027-01-001|A1|1001a|u-1|#17|12_3|` +
		`2027-001|2027/0001|20270115-1|F2027-001|3a4b1c|RE 2027/12|order:7|00000000-0000-4000-8000-000000000001|` +
		`a47f91a8-5a47-49d1-a83f-0520dec9f10d|D57A5606-C02E-4D55-A49B-6D6849763DEC`
	for id := range strings.SplitSeq(ids, "|") {
		if err := CheckStable(id); err != nil {
			t.Error(err)
		}
	}
}

func TestUnstableIDsAreRefusedWithTheirCause(t *testing.T) {
	for expected, ids := range map[string]string{
		"in some locale": `1234567890123456|2027.10|2027.1|1,001|1 001|12E3|27e01|5%|2027-01-31|1/2/27|` +
			`Jan-27|1-Mrz|XII-27|12:30|` +
			`3 PM|011AM|4.002-a.m.|TRUE|wahr|net wier|CHF 100.00|1.000 kr|R2,027,001|Mo 1.2.2027|R5.1.1|` +
			`2027-01-31T10:30:15|4711 3/3`,
		"not printable ASCII": "Müller-1|MÃ¼ller|a\tb|１２", "one of the characters": `M?ller|US$5|a\b`,
		"apostrophe":           "'007",
		"starts with a symbol": "=A1|-5|(5)|@a|#abc", "rounded": "1.23457E+11", "error value": "#REF!|#N/A|Err:502",
		"is empty": "",
	} {
		for id := range strings.SplitSeq(ids, "|") {
			if err := CheckStable(id); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error for %q is %v, expected %q", id, err, expected)
			}
		}
	}
}

func TestFormsOfOneNumberShareTheirCanonicalID(t *testing.T) {
	for expected, ids := range map[string]string{
		"123": "123|000123|00000000000000000123", "0": "0|000", "FT1": "FT1|FT-001|ft 1|1 Ft|01-ft",
		"": "inv-1|R1R|R1.00|1234567890123456|2027-01",
	} {
		for id := range strings.SplitSeq(ids, "|") {
			if actual := FormatCanonicalID(id); actual != expected {
				t.Errorf("canonical ID of %q is %q, expected %q", id, actual, expected)
			}
		}
	}
}

// generateID returns numbers and words that many locales convert.
func generateID(random *rand.Rand) (id string) {
	words := strings.Fields("a e p r t inv PO AM pm Jan Mai mrt sty ene XII Mo lun EUR CHF kr zl Ft true wahr vrai de")
	separators := []string{"", "", "-", "-", "/", ".", " ", " ", ",", ":", "_", "+", "%"}
	for partCount := 1 + random.IntN(4); partCount > 0; partCount-- {
		numbers := []string{
			fmt.Sprint(random.IntN(13)), fmt.Sprintf("%0*d", 2+random.IntN(3), random.IntN(32)),
			fmt.Sprint(1990 + random.IntN(50)), fmt.Sprint(random.Int64N(1 << (1 + random.IntN(55)))),
		}
		if random.IntN(3) == 0 {
			id += words[random.IntN(len(words))]
		} else {
			id += numbers[random.IntN(len(numbers))]
		}
		if partCount > 1 {
			id += separators[random.IntN(len(separators))]
		}
	}
	return id
}

// saveWithLibreOffice returns ids after LibreOffice has opened and saved them in the locale with the Windows localeID.
func saveWithLibreOffice(t *testing.T, ids []string, localeID int) [][]string {
	directory := t.TempDir()
	path := filepath.Join(directory, "ids.csv")
	testnet.Must(0, os.WriteFile(path, []byte(`"`+strings.Join(ids, "\"\n\"")+"\"\n"), 0o600))
	testnet.Must(exec.CommandContext(t.Context(), "soffice",
		"-env:UserInstallation=file://"+filepath.Join(directory, "profile"),
		"--headless", fmt.Sprintf("--infilter=CSV:44,34,76,1,,%d,false,true", localeID),
		"--convert-to", "csv:Text - txt - csv (StarCalc):44,34,76", "--outdir", filepath.Join(directory, "saved"),
		path).Output())
	return testnet.Must(csv.NewReader(bytes.NewReader(testnet.Must(os.ReadFile(filepath.Join(directory, "saved",
		"ids.csv"))))).ReadAll())
}

func TestLibreOfficeMakesNoStableIDPayableAgain(t *testing.T) {
	if _, err := exec.LookPath("soffice"); err != nil {
		prerequisite.Skipf(t, "LibreOffice is not installed")
	}
	for name, localeID := range map[string]int{"en-US": 1033, "de-CH": 2055, "fr-FR": 1036, "pl-PL": 1045} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random, ids := rand.New(rand.NewPCG(uint64(localeID), 0)), make([]string, 20_000)
			for index := range ids {
				ids[index] = generateID(random)
			}
			changedCount := 0
			for index, row := range saveWithLibreOffice(t, ids, localeID) {
				if id, saved := ids[index], row[0]; id != saved {
					isLinked := FormatCanonicalID(id) != "" && FormatCanonicalID(id) == FormatCanonicalID(saved)
					if changedCount++; CheckStable(id) == nil && CheckStable(saved) == nil && !isLinked {
						t.Errorf("%q is saved as %q, expected an unstable ID or the same canonical ID", id, saved)
					}
				}
			}
			if changedCount < len(ids)/50 {
				t.Errorf("%d of %d IDs have changed, expected at least 2%%", changedCount, len(ids))
			}
		})
	}
}
