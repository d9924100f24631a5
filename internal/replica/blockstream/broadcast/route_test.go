package broadcast

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestItemReachesEveryValidatorAndOnlyItsSignerSendsBetweenSites(t *testing.T) {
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
			for _, child := range path.listChildren(set, Key{byte(index)}, sender) {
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
