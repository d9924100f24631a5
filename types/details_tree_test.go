package types_test

import (
	"math"
	"reflect"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

func TestDetailsRootHasTheEncodingOfAPosting(t *testing.T) {
	root := types.Hash{1, 31: 2}
	for _, deposits := range [][]types.Posting{nil, {{Account: types.Account{Member: "acme"}, Amount: 5}}} {
		results, decoded := types.Results{Deposits: deposits, DetailsRoot: root}, types.Results{}
		if err := codec.Decode(codec.Encode(&results), &decoded); err != nil || !reflect.DeepEqual(decoded, results) {
			t.Errorf("decoded results are %+v with error %v, expected %+v", decoded, err, results)
		}
		// This is what a client of protocol version 3 decodes.
		earlier := types.Results{Deposits: append(deposits, types.Posting{Account: types.Account{Member: string(root[:])}, Reference: math.MaxUint32})}
		if earlier.Hash() != results.Hash() {
			t.Errorf("the hash with a posting is %v, expected %v", earlier.Hash(), results.Hash())
		}
	}
}
