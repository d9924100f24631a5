package verified_test

import (
	"testing"

	"marlowe.example/marrow/internal/replica/consensus/consensustest"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestStatusKeepsOnlyTheHighestProofs(t *testing.T) {
	f := consensustest.New(4)
	status := f.NewStatus()
	expectStatus := func(step string, view types.View, sourceRound, highestRound uint64) {
		t.Helper()
		if status.GetView() != view || status.GetSourceRound() != sourceRound || status.GetHighestRound() != highestRound {
			t.Fatalf("after %s: view %d, source round %d and highest round %d, expected %d, %d and %d", step,
				status.GetView(), status.GetSourceRound(), status.GetHighestRound(), view, sourceRound, highestRound)
		}
	}
	earlierPermit, earlierCertificate := f.BuildPermits(f.ProposeBlock(3, 1))
	permit, certificate := f.BuildPermits(f.ProposeBlock(5, 2))
	status.AddProof(permit)
	expectStatus("permit(J)", 5, 0, 10)
	status.AddProof(earlierCertificate)
	expectStatus("an earlier certificate", 5, 6, 10)
	status.AddProof(certificate)
	status.AddProof(earlierPermit)
	expectStatus("certificate(J) and an earlier permit", 5, 10, 10)
	for _, view := range []types.View{7, 6} {
		status.AddTimeouts(testnet.Must(f.Verifier.VerifyTimeouts(signTimeouts(f, view))))
		expectStatus("timeouts", 8, 10, 10)
	}
}

func signTimeouts(f *consensustest.Fixture, view types.View) *protocol.TimeoutCertificate {
	return &protocol.TimeoutCertificate{View: view, Multisignature: f.SignSubject(protocol.Subject{Timeout: view}).Multisignature}
}

func TestTimeoutsCannotLeadIntoAnotherEra(t *testing.T) {
	f := consensustest.New(4)
	for _, view := range []types.View{types.FirstView(1) - 2, types.FirstView(1)} {
		if _, err := f.Verifier.VerifyTimeouts(signTimeouts(f, view)); err == nil {
			t.Errorf("the validators of era 0 timed out view %d", view)
		}
	}
}
