package node

import (
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

func TestEachStatusOfAProposalAboutTheOwnMemberIsLoggedOnce(t *testing.T) {
	chain := testchain.New(testnet.New(testnet.Config{}))
	suspension := types.Proposal{Kind: types.ProposalSuspend, Member: "member-3"}
	removal := types.Proposal{Kind: types.ProposalRemoveValidator, Validators: []types.NodeID{3}}
	approval := &types.Operation{ID: "a", Kind: types.OperationApproveProposal, ProposalNumber: 2, Proposal: removal}
	chain.AppendBlock(chain.SignProposal(1, 1, suspension, 0, 1, 2)...)
	chain.AppendBlock(chain.SignProposal(2, 2, removal, 0, 1)...)

	var output strings.Builder
	logger := newProposalLogger(slog.New(slog.NewTextHandler(&output, nil)), func() string { return "member-3" })
	for _, batches := range [][][]byte{
		nil,
		chain.SignProposal(4, 3, types.Proposal{Kind: types.ProposalSuspend, Member: "member-1"}, 0),
		{chain.SignOperation(2, 5, approval)},
		chain.SignProposal(6, 4, suspension, 0, 1, 2),
	} {
		logger.handleFinalized(chain.AppendBlock(batches...))
	}
	actual := regexp.MustCompile(`proposal=\d+ kind=\S+ status=\w+`).FindAllString(output.String(), -1)
	expected := []string{
		"proposal=2 kind=remove-validator status=open", "proposal=2 kind=remove-validator status=enacted",
		"proposal=4 kind=suspend status=enacted",
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the log has %q, expected %q", actual, expected)
	}
}
