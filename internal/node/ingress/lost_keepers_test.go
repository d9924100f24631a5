package ingress_test

import (
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

func TestMemberWithoutAKeeperPays(t *testing.T) {
	const title = "A member without a working node depends on the archive nodes."
	knownissue.ExpectFailure(t, title, "the submission has the code history_incomplete", func(t *testing.T) {
		f := newIncompleteFixture(t, apitest.NewTransfers("old", 1), func(node types.NodeID, reply []byte) []byte {
			if node == 1 || node == 2 {
				return reply
			}
			return nil
		})
		if _, err := f.node.Client.Submit(t.Context(), f.signTransfer("new", 1)); err != nil {
			t.Fatalf("the submission has the code %s: %v", client.GetCode(err), err)
		}
	})
}
