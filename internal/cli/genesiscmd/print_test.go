package genesiscmd

import (
	"bytes"
	"io"
	"reflect"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// changeEachField changes one scalar in value at a time, and calls visit with its path.
func changeEachField(t *testing.T, path string, value reflect.Value, visit func(path string)) {
	original := value.Interface()
	defer func() { value.Set(reflect.ValueOf(original)) }()
	switch kind := value.Kind(); {
	case value.Type() == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(original.(time.Time).Add(time.Millisecond)))
	case kind == reflect.Struct:
		for field, child := range value.Fields() {
			changeEachField(t, path+"."+field.Name, child, visit)
		}
		return
	case (kind == reflect.Slice || kind == reflect.Pointer) && value.IsNil():
		t.Fatalf("the sample genesis lacks %s", path)
	case kind == reflect.Slice || kind == reflect.Array:
		changeEachField(t, path, value.Index(0), visit)
		return
	case kind == reflect.Map:
		key, element := value.MapKeys()[0], reflect.New(value.Type().Elem()).Elem()
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case kind == reflect.Pointer:
		changeEachField(t, path, value.Elem(), visit)
		return
	case kind == reflect.String:
		value.SetString(value.String() + "x")
	case kind == reflect.Bool:
		value.SetBool(!value.Bool())
	default:
		value.SetUint(value.Uint() + 1)
	}
	visit(path)
}

func TestGenesisCheckShowsEveryField(t *testing.T) {
	genesis := testnet.New(testnet.Config{}).Genesis
	member := &genesis.Members[0]
	member.PaymentKeys = []types.PublicKey{{1}}
	member.KeyLimits = []types.KeyLimit{{Key: member.PaymentKeys[0], Accounts: []types.AccountRange{{Last: 5}}}}
	genesis.Predecessor = &types.Predecessor{
		TreasuryPaymentKeys: []types.PublicKey{{2}}, Observers: []types.GenesisObserver{{Addresses: []string{"observer:1"}}},
		TreasuryRestrictions: types.Restrictions{KeyLimits: []types.KeyLimit{{Key: types.PublicKey{2}, Accounts: []types.AccountRange{{Last: 5}}}}},
		RetiredVoteKeys:      []bls.PublicKey{{3}},
	}
	genesis.ArchiveNodes = []types.ArchiveNode{{Node: 1, FailureDomain: "north"}}
	genesis.SetDecryptionKey(member.Name, types.PublicKey{4})
	genesis.SetOwnerHolders(member.Name, []types.PublicKey{{5}})
	genesis.MassRestartPercent = new(uint64(96))
	formatWithoutHash := func() string {
		var output bytes.Buffer
		testnet.Must(0, printGenesis(&app.App{Printer: app.Printer{Stdout: &output, Stderr: io.Discard}}, genesis))
		return strings.ReplaceAll(output.String(), genesis.Hash().String(), "")
	}
	original := formatWithoutHash()
	changeEachField(t, "Genesis", reflect.ValueOf(genesis).Elem(), func(path string) {
		// The command verifies a proof of possession, of which a key has only one.
		if formatWithoutHash() == original && !strings.HasSuffix(path, "ProofOfPossession") {
			t.Errorf("the output does not show %s", path)
		}
	})
}
