package voteindex

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// The only surround vote of this scenario is among the branch's own certificates.
func TestInvalidCertificatesOfABranchGiveAReportWithoutEvidence(t *testing.T) {
	fork := forktest.New(testnet.Config{}, forktest.Scenario{
		Common: make([]forktest.Step, 2), First: []forktest.Step{{SkippedViews: 1}},
		Second: []forktest.Step{{SkippedViews: 3, IsOnlyJustified: true}, {}},
	})
	for name, editCertificate := range map[string]func(*types.Aggregate){
		"valid":     func(*types.Aggregate) {},
		"signature": func(votes *types.Aggregate) { votes.Signers = types.NewBitmap(0, 1, 2, 3) },
		"quorum":    func(votes *types.Aggregate) { *votes = fork.SignVotes(votes.Link, 1) },
	} {
		other := testnet.Must(ReadBranch(fork.Sides[1].Store, fork.Height))
		for index := range other.Certificates {
			editCertificate(&other.Certificates[index])
		}
		report, err := BuildForkReport(fork.Genesis, fork.Scheme, fork.Sides[0].Prover, other)
		if err != nil || report.LacksEvidence == (name == "valid") || !slices.Equal(report.Offenders, forktest.Offenders) {
			t.Fatalf("%s: report is %+v with error %v, expected offenders %v", name, report, err, forktest.Offenders)
		}
		forged := slices.Clone(report.Branches[0].Certificates)
		forged[1].Signature, report.Branches[0].Certificates = forged[0].Signature, forged
		if verify.NewWithScheme(fork.Genesis, fork.Scheme).VerifyForkReport(report) == nil {
			t.Errorf("%s: report verifies with a forged finalizing certificate", name)
		}
	}
}

func TestInventedHeaderGivesSlashableEvidence(t *testing.T) {
	knownissue.ExpectFailure(t, "An invented fork has no slashable evidence", "the report has no conflicting votes", func(t *testing.T) {
		fork := forktest.New(testnet.Config{}, forktest.Scenario{First: []forktest.Step{{}}})
		invented := new(Branch)
		header := &invented.Proof.Header
		*header = fork.Sides[0].Tip.Header
		header.View += 1000
		header.SourceRound = header.View.Round() - 1
		link := invented.Proof.NextLink(header.View)
		invented.Proof.Certificates = []types.Aggregate{fork.SignVotes(link, 0, 1, 2), fork.SignVotes(types.NewFinalizingLink(link.Target), 0, 1, 2)}
		if testnet.Must(BuildForkReport(fork.Genesis, fork.Scheme, fork.Sides[0].Prover, invented)).LacksEvidence {
			t.Error("the report has no conflicting votes")
		}
	})
}
