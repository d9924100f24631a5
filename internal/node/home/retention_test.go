package home

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestOnlyANewHomeHasARetention(t *testing.T) {
	h := &Home{Directory: t.TempDir(), Config: NewConfig(), TransportKey: types.NewKeyFromSeed([32]byte{1})}
	testnet.Must(0, Create(h, ""))
	created, earlier := testnet.Must(ReadConfig(h.Directory)), testnet.Must(ParseConfig([]byte("version = 1\n")))
	if created.Retention.Duration != 72*time.Hour || earlier.Retention.Duration != 0 {
		t.Errorf(
			"retention is %v in a new home and %v in an earlier one, expected 72h and none",
			created.Retention,
			earlier.Retention,
		)
	}
}
