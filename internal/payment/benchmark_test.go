package payment

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func BenchmarkReadMessage(b *testing.B) {
	const paymentCount = 100_000
	text := regexp.MustCompile(`<CtrlSum>.*?</CtrlSum>`).ReplaceAllString(testMessage, "")
	parts := strings.Split(strings.ReplaceAll(text, "><", ">\n          <"), "<CdtTrfTxInf>")
	var message strings.Builder
	message.WriteString(strings.Replace(parts[0], "<NbOfTxs>2", fmt.Sprint("<NbOfTxs>", paymentCount), 1))
	for index := range paymentCount {
		message.WriteString("<CdtTrfTxInf>" + strings.Replace(parts[1], ">a<", fmt.Sprintf(">a%d<", index), 1))
	}
	message.WriteString("</PmtInf></CstmrCdtTrfInitn></Document>")
	b.SetBytes(int64(message.Len()))
	for b.Loop() {
		if _, err := readTestMessage(message.String()); err != nil {
			b.Fatal(err)
		}
	}
}
