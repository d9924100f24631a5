package identity

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// The expected digests were computed from docs/formats-details.md by another program. A change would pay files again.
func TestIdentitiesNeverChange(t *testing.T) {
	const uetr = "00000000-0000-4000-8000-000000000001"
	for name, test := range map[string]struct {
		isInterbank bool
		references  iso20022.References
		id          string
		secondary   types.SecondaryIDs
	}{
		"pain.001": {
			false, iso20022.References{EndToEndID: "RENT", UETR: uetr},
			"RENT", types.SecondaryIDs{uetr, "#f4f9b3fb91a0d7ee33c756611a315224"},
		},
		"pain.001 with only a UETR": {
			false, iso20022.References{EndToEndID: "NOTPROVIDED", UETR: uetr},
			uetr, types.SecondaryIDs{"", "#9b4ae489a187c0def15d4110fc732f0c"},
		},
		"only an InstrId": {
			false, iso20022.References{InstructionID: "7"},
			"7#ab530a13", types.SecondaryIDs{"", "#82effbb54ad0b26f84736d44bea60b32"},
		},
		"pacs.008": {
			true, iso20022.References{EndToEndID: "RENT", TransactionID: "tx", UETR: uetr},
			uetr, types.SecondaryIDs{"#a1cd83bff2e18a31fbe7e265469ba90a", "#f4f9b3fb91a0d7ee33c756611a315224"},
		},
		"pacs.008 without a UETR": {
			true, iso20022.References{EndToEndID: "RENT", TransactionID: "tx"},
			"tx#afb1c476", types.SecondaryIDs{"#a1cd83bff2e18a31fbe7e265469ba90a", "#f4f9b3fb91a0d7ee33c756611a315224"},
		},
		"pacs.008 in NFD": {
			true, iso20022.References{EndToEndID: "Ma\u0308rz"},
			"M\u00e4rz", types.SecondaryIDs{"", "#b1f75a5b0cb87b19c250ae085bf4ed43"},
		},
	} {
		actual, err := DeriveIdentity(&iso20022.Payment{
			References: test.references, IsInterbank: test.isInterbank, MessageID: "message",
			CreationText: "2027-01-30T09:00:00",
			Debtor:       iso20022.Party{Bank: []string{"AAAADEFFXXX"}}, Creditor: iso20022.Party{IBAN: "de02 1"},
			Dates: []string{"2027-01-31T10:00:00Z"}, Remittance: "Rent",
		}, 900_00)
		if tag, _ := ParseMemo(actual.Memo); err != nil ||
			actual != (Identity{test.id, test.secondary, tag + "/022f1276"}) {
			t.Errorf("%s: identity is %+v with the error %v, expected %q and %q", name, actual, err, test.id,
				test.secondary)
		}
	}
}

// The expected digests were computed as those of TestIdentitiesNeverChange.
func TestExportDigestsNeverChange(t *testing.T) {
	for references, expected := range map[iso20022.References][]string{
		{EndToEndID: "RENT", TransactionID: "tx"}: {"#2d25e4b6131094aaadb3ca341aa27be0"},
		{EndToEndID: "RENT"}:                      {"#ab2704482af35669385f9b6d8735f3da"},
		{InstructionID: "7"}:                      {"#f7acb3d6928f04ac02468a247f7c168c", "#92383d4cb254bc8265a4e3042aa0b0e8"},
	} {
		actual := ListExportDigests(&iso20022.Payment{
			References: references, IsInterbank: true, Dates: []string{"2027-01-31"}, Remittance: "Rent",
			Debtor: iso20022.Party{Name: "Ann  Birch", IBAN: "DE011"}, Creditor: iso20022.Party{UnqualifiedNumber: "0042"},
		}, 900_00, true)
		if !slices.Equal(actual, expected) {
			t.Errorf("the digests of %+v are %q, expected %q", references, actual, expected)
		}
	}
}
