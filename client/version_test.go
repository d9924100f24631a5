package client_test

import (
	"net/http"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
)

// version1Transport lowers the protocol version that a request states.
type version1Transport struct{}

func (version1Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if versions := request.Header["Marrow-Client-Version"]; len(versions) > 0 {
		versions[0] = "1"
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestNodeForwardsNothingFromAClientThatIsTooOld(t *testing.T) {
	network, node := startNetwork(t)
	c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: version1Transport{}})
	_, err := c.Submit(t.Context(), network.SignTransfer(0, 1, "a", 1, 0))
	apitest.AssertEqual(t, "problem code", client.GetCode(err), "client_too_old")
	apitest.AssertEqual(t, "pending count", node.Ingress.CountPending(), 0)
}
