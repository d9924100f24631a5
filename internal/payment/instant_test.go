package payment

import (
	"bytes"
	"io"
	"os"
	"regexp"
	"testing"
	"time"

	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func loadInstantPayment() ([]byte, Options) {
	options := testOptions
	options.Directory = parseDirectory("identifier,account\nACMEDEFF,acme\nBIRCDEFF,birch\n")
	options.Now = time.Date(2027, 1, 8, 8, 30, 1, 0, time.UTC)
	return testnet.Must(os.ReadFile("iso20022/testdata/instant-payment.xml")), options
}

func BenchmarkInstantPayment(b *testing.B) {
	data, options := loadInstantPayment()
	results := []iso20022.Result{{Status: types.StatusSettled}}
	file := testnet.Must(Read(bytes.NewReader(data), options))
	commented := []byte(string(data) + "<!-- -->")
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"Read", func() { testnet.Must(Read(bytes.NewReader(data), options)) }},
		{"DetectKind", func() { testnet.Must(iso20022.DetectKind(data)) }},
		{"ParseMessage", func() { testnet.Must(ParseMessage(data, options)) }},
		{"ParseMessageWithComment", func() { testnet.Must(ParseMessage(commented, options)) }},
		{"WriteStatusReport", func() { testnet.Must(0, file.Message.WriteStatusReport(io.Discard, results)) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				step.run()
			}
		})
	}
}

func TestInstantPaymentIgnoresItsBusinessDay(t *testing.T) {
	data, options := loadInstantPayment()
	data = bytes.Replace(data, []byte(">2027-01-08<"), []byte(">2027-01-11<"), 1)
	if file, err := ParseMessage(data, options); err != nil || file.Transfers[0].Amount != 125050 {
		t.Errorf("got %+v and error %v", file, err)
	}
	for original, replacement := range map[string]string{">INST<": ">CORE<", "08T09:30:00.123": "11T09:30:00.123"} {
		_, err := ParseMessage(bytes.Replace(data, []byte(original), []byte(replacement), 1), options)
		requireError(t, err, "is in the future")
	}
}

func TestActionDerivesTheIDOfItsOriginal(t *testing.T) {
	data, options := loadInstantPayment()
	for _, element := range []string{"ClrSysRef", "UETR", "TxId", "EndToEndId"} {
		data = regexp.MustCompile("<"+element+">.*").ReplaceAll(data, nil)
		file := testnet.Must(ParseMessage(data, options))
		action := &iso20022.Action{References: file.Message.Payments[0].References, OriginalMessageID: file.Message.ID}
		if actual := identity.DeriveOriginalID(action); actual != file.Transfers[0].ID {
			t.Errorf("without %s, the ID is %q, expected %q", element, actual, file.Transfers[0].ID)
		}
	}
}

func TestOnlyAMessageCreatedSinceTheUpgradeIsConfirmedAsNew(t *testing.T) {
	data, options := loadInstantPayment()
	file := testnet.Must(ParseMessage(data, options))
	if file.ConfirmNewSince(options.Now); file.GetLegacyPayment(0) == nil {
		t.Fatal("a message from before the upgrade is exempt from the check")
	}
	if file.ConfirmNewSince(options.Now.Add(-time.Minute)); file.GetLegacyPayment(0) != nil {
		t.Error("a message from after the upgrade is still checked")
	}
}

func TestTimesWithoutAnOffsetAreInTheConfiguredZone(t *testing.T) {
	data, options := loadInstantPayment()
	data = regexp.MustCompile("<CreDtTm>.*?<").ReplaceAll(bytes.Replace(data, []byte(">INST<"), []byte(">CORE<"), 1), []byte("<CreDtTm>2027-01-08T00:20:00<"))
	options.Now, options.TimeZone = time.Date(2027, 1, 7, 23, 30, 0, 0, time.UTC), time.UTC
	_, err := ParseMessage(data, options)
	requireError(t, err, "is in the future")

	options.TimeZone = time.FixedZone("", 60*60)
	for _, test := range []struct {
		activationAge                time.Duration
		isLookedUp, isRefusedForDate bool
	}{{0, true, true}, {time.Hour, true, false}, {15 * time.Hour, false, false}} {
		file, activationTime := testnet.Must(ParseMessage(data, options)), options.Now.Add(-test.activationAge)
		file.ConfirmNewSince(activationTime)
		payment := file.GetLegacyPayment(0)
		isRefused := payment != nil && payment.CheckAge(&file.Transfers[0], activationTime, nil) != nil
		if (payment != nil) != test.isLookedUp || isRefused != test.isRefusedForDate {
			t.Errorf("the check is %+v and isRefused is %v, expected %+v", payment, isRefused, test)
		}
	}
}
