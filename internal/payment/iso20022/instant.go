package iso20022

import (
	"errors"
	"fmt"
	"regexp"
	"time"
)

const (
	acceptancePath = "AccptncDtTm"
	instantCode    = "INST"
)

var (
	instrumentPaths = []string{"PmtTpInf/LclInstrm/Cd", "PmtTpInf/LclInstrm/Prtry"}
	// zonedTimePattern is the subset of RFC 3339 that is an xs:dateTime.
	zonedTimePattern = regexp.MustCompile(`^[1-9]\d{3}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d{1,9})?(Z|[+-](0\d|1[0-3]):[0-5]\d|[+-]14:00)$`)

	errNoAcceptanceTime = errors.New("the element AccptncDtTm is missing or empty, and an instant payment's deadline counts from it")
)

// PaymentSummary is what a Message keeps of each payment.
type PaymentSummary struct {
	References
	// IsInstant is set if the local instrument is INST.
	IsInstant bool
	// AcceptanceText is the AccptncDtTm as the message spells it, or empty.
	AcceptanceText string
}

// ParseAcceptanceTime returns the AccptncDtTm. It fails if that is missing or has no time zone,
// because a deadline of seconds cannot count from a guessed zone.
func (p *PaymentSummary) ParseAcceptanceTime() (time.Time, error) {
	return parseAcceptanceTime(p.AcceptanceText)
}

func parseAcceptanceTime(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, errNoAcceptanceTime
	}
	instant, err := time.Parse(time.RFC3339, text)
	if err != nil || !zonedTimePattern.MatchString(text) {
		return time.Time{}, fmt.Errorf("AccptncDtTm %.40q is not a time with a zone, such as 2027-01-31T09:30:00.123Z", text)
	}
	return instant, nil
}
