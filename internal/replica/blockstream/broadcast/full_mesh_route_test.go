package broadcast

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestFullMeshItemReachesEveryValidatorAndOnlyItsSignerSendsBetweenSites(t *testing.T) {
	const validatorCount, siteCount = 200, 3
	set := testnet.New(testnet.Config{Stakes: slices.Repeat([]uint64{1000}, validatorCount)}).Genesis.ValidatorSet()
	path := route{sites: make(siteList, siteCount)}
	for node := range types.NodeID(validatorCount) {
		path.relays.Add(node)
		path.sites[node%siteCount].Add(node)
	}
	for index := range 20 {
		path.signer, path.leader, path.shape = types.NodeID(index), 7, Shape(index%2)
		reached, copyCount, distantCount := []types.NodeID{path.signer}, 0, 0
		for position := 0; position < len(reached); position++ {
			sender := reached[position]
			for _, child := range path.listFullMeshChildren(set, nil, Key{byte(index)}, sender) {
				addIfAbsent(&reached, child)
				if copyCount++; child%siteCount != sender%siteCount {
					if distantCount++; sender != path.signer {
						t.Errorf("relay %d sends to validator %d at another site", sender, child)
					}
				}
			}
		}
		if len(reached) != validatorCount || copyCount > validatorCount+10 || distantCount > 8 {
			t.Errorf("item %d reaches %d validators with %d copies, %d between sites", index, len(reached), copyCount, distantCount)
		}
	}
}

func TestVersion4ValidatorsThatAreNoRelaysGetEachItemFromAHub(t *testing.T) {
	const validatorCount, hubCount = 200, 64
	set := testnet.New(testnet.Config{Stakes: slices.Repeat([]uint64{1000}, validatorCount)}).Genesis.ValidatorSet()
	listFirst := func(count types.NodeID) (nodes types.Bitmap) {
		for node := range count {
			nodes.Add(node)
		}
		return nodes
	}
	for relayCount := types.NodeID(hubCount); relayCount <= validatorCount; relayCount += 17 {
		path, hubs := route{shape: Shape(relayCount % 2), relays: listFirst(relayCount)}, listFirst(hubCount)
		reached := types.NewBitmap(path.signer)
		for sender := range types.NodeID(validatorCount) {
			for _, child := range path.listFullMeshChildren(set, hubs, Key{byte(relayCount)}, sender) {
				if hubs.Has(sender) || path.relays.Has(child) {
					reached.Add(child)
				}
			}
		}
		if reached.Count() != validatorCount {
			t.Errorf("with %d relays, the item reaches %d validators", relayCount, reached.Count())
		}
	}
}
