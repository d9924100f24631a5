package ledger

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestPackedPageKeepsValuesOfEverySize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for maxBits := range 65 {
		var original page
		for index := range uint32(balancesPerPage) {
			// Every second group stays zero.
			original.addDelta(index, random.Uint64()>>(64-maxBits)*uint64(index/valuesPerGroup%2|uint32(maxBits/64)))
		}
		var restored pageArray
		restored.growPages(balancesPerPage)
		encoded := encodePage(new([maxPackedPageBytes]byte), &original, true)
		reader := pageReader{Reader: bufio.NewReader(bytes.NewReader(encoded)), isPacked: true}
		if err := reader.readPage(&restored, 0); err != nil || checkEnd(reader) != nil || *restored.getPage(0) != original {
			t.Fatalf("a page with values of %d bits was restored wrongly, with error %v", maxBits, err)
		}
	}
}
