package view

import (
	"strings"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/types"
)

func describeDigestStore(incarnation types.Incarnation) string {
	switch {
	case incarnation.ID.IsZero():
		return "-"
	case incarnation.IsPersistent:
		return "persistent"
	}
	return string(apitypes.DigestStoreTmpfs)
}

var (
	ValidatorHeader = app.Row{"INDEX", "MEMBER", "STATUS", "DEPOSIT", "STAKE", "PARTICIPATION", "PAYOUT_HEIGHT", "ADDRESSES", "VERSION", "DIGEST_STORE"}
	ObserverHeader  = app.Row{"INDEX", "MEMBER", "TRANSPORT_KEY", "ADDRESSES"}
)

func BuildValidatorRow(v client.Validator) app.Row {
	var payoutHeight any = "-"
	if v.PayoutHeight > 0 {
		payoutHeight = v.PayoutHeight
	}
	participation := app.FormatPercent(v.Participation)
	if v.Status == "active" && !v.IsVoting {
		participation += " (not voting)"
	}
	return app.Row{v.Index, v.Member, v.Status, v.Deposit, v.Stake, participation, payoutHeight, strings.Join(v.Addresses, ","), v.SupportedVersion,
		describeDigestStore(v.Incarnation)}
}

func BuildObserverRow(observer client.Observer) app.Row {
	return app.Row{observer.NodeID, observer.Member, observer.TransportKey, strings.Join(observer.Addresses, ",")}
}
