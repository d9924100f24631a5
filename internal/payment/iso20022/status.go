package iso20022

import (
	"cmp"
	"regexp"

	"marlowe.example/marrow/types"
)

// Codes of the external code set for statuses.
const (
	statusSettled        = "ACSC"
	statusConfirmed      = "ACCP"
	statusReserved       = "ACSP"
	statusRejected       = "RJCT"
	statusPending        = "PDNG"
	statusPartlyAccepted = "PART"
)

// Values of Result.ReasonCode for causes that the ledger does not know.
const (
	// ReasonTooLate says that an instant payment arrived after its deadline.
	ReasonTooLate = "AB06"
	// ReasonNotReceived says that a request refers to an unknown payment.
	ReasonNotReceived = "AG09"
	// ReasonNotSpecified is the code of a bank that gives no reason.
	ReasonNotSpecified = "MS03"
)

const (
	reasonDuplication  = "AM05"
	reasonPayeeTimeout = "AB05"
	reasonQueueTimeout = "AB03"
	reasonCanceled     = "DS02"
	reasonNarrative    = "NARR"
)

var (
	reasonCodePattern = regexp.MustCompile(`^[A-Z0-9]{4}$`)
	// rejectionCodes is keyed by the name of an outcome.
	rejectionCodes = map[string]string{
		types.OutcomeInsufficientFunds.String(): "AM04",
		types.OutcomeUnknownAccount.String():    "AC01",
		types.OutcomeMemberSuspended.String():   "AG10",
		types.OutcomeKeyLimitExceeded.String():  "AM14",
		types.OutcomeDuplicatePayment.String():  reasonDuplication,
		types.OutcomeRejectedByPayee.String():   ReasonNotSpecified,
		types.OutcomeUnknownPayment.String():    ReasonNotReceived,
		types.OutcomeNotAuthorized.String():     "AG01",
	}
)

// Result is what is known about one payment.
type Result struct {
	Status types.Status
	// FirstStatus is reserved for a hold, queued for a payment that may wait for funds, and otherwise empty.
	FirstStatus types.Status
	// Reason is the name of an outcome, or any text.
	Reason string
	// ReasonCode, such as the payee's, replaces the code that follows from the other fields.
	ReasonCode string
	// IsDuplicate says that another payment or message has used one of the payment's IDs.
	IsDuplicate bool
}

// getStatusCode reports an expired or unknown payment as pending: it can still settle, and a sender issues a
// rejected payment again.
func (r Result) getStatusCode() string {
	switch {
	case r.Status == types.StatusSettled:
		return statusSettled
	case r.Status.IsFinal() || r.IsDuplicate:
		return statusRejected
	case r.Status == types.StatusReserved:
		return statusReserved
	}
	return statusPending
}

// getReasonCode returns "" if r needs no reason.
func (r Result) getReasonCode() string {
	switch {
	case r.IsDuplicate && r.Reason != "":
		return reasonDuplication
	case r.ReasonCode != "":
		return r.ReasonCode
	case r.Status == types.StatusTimedOut && r.FirstStatus == types.StatusQueued:
		return reasonQueueTimeout
	case r.Status == types.StatusTimedOut:
		return reasonPayeeTimeout
	case r.Status == types.StatusCanceled:
		return reasonCanceled
	case r.Reason == "":
		return ""
	}
	return cmp.Or(rejectionCodes[r.Reason], reasonNarrative)
}

// isConfirmed reports whether r is a settled hold, which SEPA Instant confirms with the group status ACCP.
func (r Result) isConfirmed() bool {
	return r.Status == types.StatusSettled && r.FirstStatus == types.StatusReserved
}

func getGroupStatusCode(results []Result) string {
	codeCounts, confirmedCount := map[string]int{}, 0
	for _, result := range results {
		if codeCounts[result.getStatusCode()]++; result.isConfirmed() {
			confirmedCount++
		}
	}
	switch {
	case confirmedCount > 0 && confirmedCount == len(results):
		return statusConfirmed
	case len(codeCounts) == 1:
		return results[0].getStatusCode()
	case codeCounts[statusSettled] > 0:
		return statusPartlyAccepted
	}
	return statusPending
}
