package types_test

import (
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

func TestResultsHashCoversLaterOutcomes(t *testing.T) {
	account := types.Account{Member: "a-member-name-of-32-characters-0"}
	later := types.LaterOutcome{OpenPayment: types.OpenPayment{From: account, To: account}}
	if sizeBytes := len(codec.Encode(&later)); len(account.Member) != types.MaxMemberNameBytes || sizeBytes > types.MaxLaterOutcomeBytes {
		t.Fatalf("a later outcome has %d bytes, the limit is %d", sizeBytes, types.MaxLaterOutcomeBytes)
	}
	results := types.Results{HasDetailsRootField: true, Later: []types.LaterOutcome{later}}
	header := types.Header{ResultsHash: results.Hash()}
	rest, laterHash := results.SplitLater()
	var excerpt types.BlockExcerpt
	if err := codec.Decode(codec.Encode(&types.BlockExcerpt{Results: &rest, LaterHash: laterHash}), &excerpt); err != nil || excerpt.CheckParts(&header) != nil {
		t.Fatalf("the excerpt does not match its header (error %v)", err)
	}
	results.Later[0].Amount++
	if results.Hash() == header.ResultsHash || rest.Hash() == header.ResultsHash {
		t.Fatal("results with other later outcomes, or none, have the same hash")
	}
}
