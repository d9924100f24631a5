package statement

import (
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// No proof covers IsComplete, and the client has verified the entries and the balance only up to the requested end.
func TestInterimCamtEndsAtTheRequestedEndOrBefore(t *testing.T) {
	noon := time.Date(2027, time.January, 8, 12, 0, 0, 0, time.UTC)
	for _, test := range []struct {
		to          time.Time
		expectedEnd string
	}{{noon.Add(-time.Hour), "11:00:00Z"}, {noon.Add(time.Hour), "12:00:00.001Z"}, {time.Time{}, "12:00:00.001Z"}} {
		options := iso20022.StatementOptions{Selector: types.SelectMember("acme"), Currency: "EUR", TimeZone: time.UTC}
		format := &camtStatement{Statement: testnet.Must(iso20022.NewStatement(options)), period: iso20022.Period{To: test.to}}
		var output strings.Builder
		testnet.Must(0, format.WriteClosing(&output, &client.StatementClosing{AtBlock: client.AtBlock{BlockTime: noon}}))
		if format.Close(); !strings.Contains(output.String(), test.expectedEnd+"</ToDtTm>") {
			t.Errorf("the statement until %v is %s, expected the end %s", test.to, &output, test.expectedEnd)
		}
	}
}
