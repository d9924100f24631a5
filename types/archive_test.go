package types_test

import (
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestInvalidListsOfArchiveNodesAreRefused(t *testing.T) {
	for _, c := range []struct {
		ids              []types.NodeID
		domains, problem string
	}{
		{[]types.NodeID{0, 1, 2}, "a b c", ""},
		{[]types.NodeID{0, 1, 2, 3, 4}, "a a b b c", ""},
		{[]types.NodeID{0, 1}, "a b", "archive node count is 2"},
		{[]types.NodeID{0, 1, 2, 3}, "a b c a", `domain "a" has at least half`},
		{[]types.NodeID{0, 1, 2}, "a b C", "must have 1 to 64 characters"},
		{[]types.NodeID{0, 1, 9}, "a b c", "neither a validator nor an observer"},
		{[]types.NodeID{0, 1, 5}, "a b c", "more than one archive node"},
	} {
		genesis := testnet.New(testnet.Config{Stakes: []uint64{1, 1, 1, 1, 1, 1}}).Genesis
		genesis.Validators[5].Member = genesis.Validators[0].Member
		for index, domain := range strings.Fields(c.domains) {
			genesis.ArchiveNodes = append(
				genesis.ArchiveNodes,
				types.ArchiveNode{Node: c.ids[index], FailureDomain: domain},
			)
		}
		if err := genesis.Validate(); (err == nil) != (c.problem == "") ||
			(err != nil && !strings.Contains(err.Error(), c.problem)) {
			t.Errorf("nodes %v in %q give the error %v, expected %q", c.ids, c.domains, err, c.problem)
		}
		if genesis.Version = 4; genesis.Validate() == nil {
			t.Errorf("a genesis of version 4 has the archive nodes %v", c.ids)
		}
	}
}

func TestInvalidArchiveAttestationsAreRefused(t *testing.T) {
	for problem, edit := range map[string]func(*types.Operation){
		"":                   func(o *types.Operation) { o.Archive.FirstHeight = 8 },
		"must start with":    func(o *types.Operation) { o.ID = "invoice-1" },
		"first_height is 0":  func(o *types.Operation) { o.Archive.FirstHeight = 0 },
		"first_height is 9":  func(o *types.Operation) { o.Archive.FirstHeight = 9 },
		"store ID is zero":   func(o *types.Operation) { o.Archive.Store = types.StoreID{} },
		"must have 1 to 64 ": func(o *types.Operation) { o.Archive.FailureDomain = "a\nb" },
	} {
		operation := types.NewArchiveAttestation(
			0,
			types.ArchiveAttestation{FirstHeight: 1, LastHeight: 7, Store: types.StoreID{1}},
			9,
		)
		edit(operation)
		if err := operation.Validate(); (err == nil) != (problem == "") ||
			(err != nil && !strings.Contains(err.Error(), problem)) {
			t.Errorf("operation %+v gives the error %v, expected %q", operation.Archive, err, problem)
		}
	}
}
