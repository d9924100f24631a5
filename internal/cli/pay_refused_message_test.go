package cli

import (
	"os"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/types"
)

func TestMessageThatALaterCheckRefusesIsAnswered(t *testing.T) {
	var thresholdKey types.PublicKey
	for seed := byte(1); thresholdKey == (types.PublicKey{}) || ed25519.HasPrimeOrder(thresholdKey); seed++ {
		holders := []types.PublicKey{types.NewKeyFromSeed([32]byte{seed}).PublicKey()}
		thresholdKey = (&types.ThresholdKey{Threshold: 1, Holders: holders}).PublicKey()
	}
	f := newFixtureWithGenesis(t, func(genesis *types.Genesis) {
		genesis.Currency, genesis.Members[1].OwnerKey = "EUR", thresholdKey
	})
	f.network.FinalizeBlockAfter(time.Hour, nil)
	f.network.StartFinalizing()
	path := f.writeFile(testPayment{endToEndID: "invoice-1"}.formatPain001())
	f.requireOutput(app.ExitFailure, "pay --dry-run "+path+f.formatOwnerFlags(), "could never read")
	f.requireOutput(app.ExitFailure, "pay "+path+f.formatOwnerFlags(), "could never read")
	if report, err := os.ReadFile(path + ".results.xml"); !strings.Contains(string(report), "<GrpSts>PDNG</GrpSts>") {
		t.Errorf("the answer is %q with the error %v, expected the status PDNG", report, err)
	}
	f.requirePaidAmount(0)
}
