package api_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestSuccessorRefusesAStatementBeforeItsGenesis(t *testing.T) {
	network := apitest.NewNetwork(t, testnet.Config{})
	founding := network.AddNode(apitest.Options{})
	successor := network.AddNode(apitest.Options{EditConfig: func(config *api.Config) {
		config.Genesis = new(*config.Genesis)
		config.Genesis.Predecessor = new(types.Predecessor)
	}})
	released := network.AddNode(apitest.Options{EditConfig: func(config *api.Config) {
		config.Genesis = new(*config.Genesis)
		config.Genesis.Version, config.Genesis.Predecessor = 3, new(types.Predecessor)
	}})
	network.FinalizeBlock()
	start, earlier := network.Genesis.Time, network.Genesis.Time.Add(-time.Millisecond)
	for _, test := range []struct {
		node         *apitest.Node
		from, to     time.Time
		expectedCode client.Code
	}{
		{node: successor, from: earlier, expectedCode: client.CodePruned},
		{node: successor, to: earlier, expectedCode: client.CodePruned},
		{node: successor, from: start},
		{node: successor},
		{node: released, from: start, expectedCode: client.CodePruned},
		{node: released, to: start, expectedCode: client.CodePruned},
		{node: released, from: start.Add(time.Millisecond)},
		{node: released},
		{node: founding, from: earlier},
	} {
		reader := testnet.Must(client.New(client.Config{URLs: []string{test.node.URL}, MaxAttempts: 1}))
		defer reader.Close()
		_, err := reader.ReadStatement(t.Context(), client.StatementQuery{Account: testnet.NewAccount(0, 0), From: test.from, To: test.to},
			func(*client.StatementOpening) error { return nil }, func(*client.Entry) error { return nil })
		if client.GetCode(err) != test.expectedCode || (err == nil) != (test.expectedCode == "") {
			t.Errorf("error from %v to %v is %v, expected the code %q", test.from, test.to, err, test.expectedCode)
		}
	}
}
