package node_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
)

func TestMissingOrWrongValidatorKeyIsReported(t *testing.T) {
	t.Parallel()
	network := nodetest.CreateNetwork(t, "1", "1", "1")
	network.Homes[1].ValidatorKey, network.Homes[2].ValidatorKey = nil, network.Homes[0].ValidatorKey
	for index := range network.Homes {
		network.StartNode(t.Context(), t, index, node.Options{})
	}
	for index, isExpected := range []bool{false, true, true} {
		nodetest.WaitUntil(t, func(ctx context.Context) error {
			status, err := network.Clients[index].GetStatus(ctx)
			isAboutKey := func(warning apitypes.Warning) bool { return warning.Code == "wrong_validator_key" }
			if err == nil && slices.ContainsFunc(status.Warnings, isAboutKey) != isExpected {
				return fmt.Errorf("node %d has the warnings %v", index, status.Warnings)
			}
			return err
		})
	}
}
