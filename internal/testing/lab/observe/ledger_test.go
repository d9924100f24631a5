package observe

import (
	"net/http"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/testnet"
)

// advancingTransport finalizes a block before each read of balances.
type advancingTransport struct{ network *apitest.Network }

func (a advancingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/balances" {
		a.network.FinalizeBlock()
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestAllBalancesAreReadAtOneHeight(t *testing.T) {
	network := apitest.NewNetwork(t, testnet.Config{})
	config := client.Config{URLs: []string{network.AddNode(apitest.Options{}).URL}, Transport: advancingTransport{network}}
	observer := &Observer{
		Genesis: network.Genesis, Clients: []*client.Client{network.NewClient(config)},
		Shard:  record.Shard{Count: 1, LoadNodes: []int{0}, FirstAccount: 1, AccountCount: 1},
		Writer: testnet.Must(record.NewWriter(t.TempDir())),
	}
	defer observer.Writer.Close()
	state, members, err := observer.ReadState(t.Context(), record.OpeningBalances, 0)
	apitest.AssertEqual(t, "error", err, nil)
	apitest.AssertEqual(t, "member count", len(members), len(network.Genesis.Members))
	for _, balances := range members {
		apitest.AssertEqual(t, "height of "+balances.Member, balances.Height, state.Height)
	}
}
