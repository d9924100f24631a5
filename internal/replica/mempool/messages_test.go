package mempool

import (
	"encoding/hex"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestForwardedHasTheLayoutOfTheFirstVersion3Release(t *testing.T) {
	for encoded, hasBacklog := range map[string]bool{"0000000000000007000003e800000000": false, "0000000000000007000003e900000000": true} {
		var decoded forwarded
		err := codec.Decode(testnet.Must(hex.DecodeString(encoded)), &decoded)
		if err != nil || decoded.checkedHeight != 7 || decoded.timeoutMillis != 1000 || decoded.hasBacklog != hasBacklog {
			t.Errorf("%s decodes to %+v with error %v", encoded, decoded, err)
		}
		if actual := hex.EncodeToString(codec.Encode(&decoded)); actual != encoded {
			t.Errorf("encoding is %s, expected %s", actual, encoded)
		}
	}
}
