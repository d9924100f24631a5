package legacy

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

var testActivationTime = time.Date(2027, 3, 10, 12, 0, 0, 0, time.UTC)

func TestUndatedExportOfTheUpgradesDayIsRefused(t *testing.T) {
	eastern := time.FixedZone("", 10*60*60)
	for _, test := range []struct {
		creationTime time.Time
		endToEndID   string
		isRefused    bool
	}{
		{testActivationTime.Add(time.Second), "", true},
		{testActivationTime.Add(11 * time.Hour), "", true},
		{testActivationTime.Add(12 * time.Hour), "", false},
		{testActivationTime.Add(time.Hour).In(eastern), "", true},
		{testActivationTime.Add(2 * time.Hour).In(eastern), "", false},
		{testActivationTime.Add(time.Second), "unused", false},
	} {
		references := iso20022.References{UETR: "new", EndToEndID: test.endToEndID}
		payment := Payment{References: references, CreationTime: test.creationTime}
		if err := payment.CheckAge(&types.Transfer{ID: "new"}, testActivationTime, nil); (err != nil) != test.isRefused {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}
