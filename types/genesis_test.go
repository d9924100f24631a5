package types_test

import (
	"bytes"
	"encoding/json"
	"math"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestGenesisHashCoversContentAndNotFormatting(t *testing.T) {
	network := testnet.New(testnet.Config{Stakes: []uint64{5}, Edit: func(g *types.Genesis) { g.Members[0].PaymentKeys = []types.PublicKey{g.Members[0].OwnerKey} }})
	encoded := testnet.Must(json.MarshalIndent(network.Genesis, "", "\t"))
	inOtherZone := bytes.Replace(encoded, []byte("T00:00:00Z"), []byte("T02:00:00+02:00"), 1)
	if hash := testnet.Must(types.ParseGenesis(inOtherZone)).Hash(); hash != network.GenesisHash {
		t.Fatalf("hash is %v, expected %v", hash, network.GenesisHash)
	}
	for changed := range changeEachValue[types.Genesis](t, encoded) {
		if changed.Hash() == network.GenesisHash {
			t.Fatalf("%+v has the hash of %+v", changed, network.Genesis)
		}
	}
}

func TestInvalidGenesis(t *testing.T) {
	network := testnet.New(testnet.Config{})
	encoded := testnet.Must(json.Marshal(network.Genesis))
	for expected, edit := range map[string]func(*types.Genesis){
		"unbonding_blocks is 3888001":   func(g *types.Genesis) { g.UnbondingBlocks = 3_888_001 },
		"version is 99":                 func(g *types.Genesis) { g.Version = 99 },
		"has fields of a later version": func(g *types.Genesis) { g.Version, g.Currency = 1, "EUR" },
		"ISO 4217":                      func(g *types.Genesis) { g.Currency = "EuR" },
		"signature schemes":             func(g *types.Genesis) { g.VoteScheme = "none" },
		"slot_milliseconds":             func(g *types.Genesis) { g.SlotMilliseconds = 0 },
		"max_block_bytes":               func(g *types.Genesis) { g.MaxBlockBytes = types.MaxBlockBytesLimit + 1 },
		"validator count is 0":          func(g *types.Genesis) { g.Validators = g.Validators[:0] },
		"reserved or used twice":        func(g *types.Genesis) { g.Members[0].Name = types.DepositMember },
		"account_count":                 func(g *types.Genesis) { g.Members[1].AccountCount = types.MaxGenesisAccounts },
		"exceeds 2^64-1":                func(g *types.Genesis) { g.Members[0].OtherBalance = math.MaxUint64 / 2 },
		"small order":                   func(g *types.Genesis) { g.CooperativeKey = types.PublicKey{1} },
		"already used by member-0":      func(g *types.Genesis) { g.Validators[0].TransportKey = g.Members[0].OwnerKey },
		"used by another validator":     func(g *types.Genesis) { g.Validators[0].Key = g.Validators[1].Key },
		"deposit_minor_units is 0":      func(g *types.Genesis) { g.Validators[0].Deposit = 0 },
		"does not exist":                func(g *types.Genesis) { g.Validators[0].Member = "acme" },
		"exceed max_member_deposit":     func(g *types.Genesis) { g.Validators[1].Member, g.Validators[1].Deposit = "member-0", g.MaxDeposit },
	} {
		genesis := testnet.Must(types.ParseGenesis(encoded))
		edit(genesis)
		_, err := types.ParseGenesis(testnet.Must(json.Marshal(genesis)))
		assertErrorContains(t, err, expected)
	}
	for expected, data := range map[string][]byte{
		"unknown field":         bytes.Replace(encoded, []byte("decimals"), []byte("digits"), 1),
		`"decimals" is missing`: bytes.Replace(encoded, []byte(`"decimals":2,`), nil, 1),
		"after top-level value": bytes.Repeat(encoded, 2),
	} {
		_, err := types.ParseGenesis(data)
		assertErrorContains(t, err, expected)
	}
	network.Genesis.Validators[3].ProofOfPossession = network.Genesis.Validators[0].ProofOfPossession
	assertErrorContains(t, network.Genesis.VerifyPossession(network.Scheme), "validator 3")
}

func TestSlotTimes(t *testing.T) {
	genesis := types.NewGenesis(time.Unix(1000, 123_456_789))
	for offset, expected := range map[time.Duration]uint64{-time.Hour: 0, -time.Nanosecond: 4, 0: 5, genesis.SlotDuration(): 6} {
		if slot := genesis.LastEndedSlot(genesis.SlotEnd(5).Add(offset)); slot != expected {
			t.Errorf("last ended slot at %v after slot 5 is %d, expected %d", offset, slot, expected)
		}
	}
	for shift := 40; shift < 64; shift++ {
		if end := genesis.SlotEnd(1 << shift); end.Year() != 9999 {
			t.Errorf("slot 2^%d ends at %v, expected year 9999", shift, end)
		}
	}
}

func FuzzParseGenesis(f *testing.F) {
	encoded := testnet.Must(json.Marshal(testnet.New(testnet.Config{Stakes: []uint64{1}}).Genesis))
	f.Add(encoded)
	f.Add(bytes.Replace(encoded, []byte("00Z"), []byte("00+24:00"), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		genesis, err := types.ParseGenesis(data)
		if err == nil && testnet.Must(types.ParseGenesis(testnet.Must(json.Marshal(genesis)))).Header() != genesis.Header() {
			t.Fatalf("%s changes its header in a round trip", data)
		}
	})
}

func TestBlockLimitsFallWithTheAccounts(t *testing.T) {
	for accountCount, expected := range map[uint32]uint32{
		1: 1_050_000, 19_999_999: 1_050_000, 100_000_000: 780_000, 2 * types.MaxGenesisAccounts: 300_000,
	} {
		g := types.NewGenesis(time.Unix(0, 0))
		g.Members = []types.GenesisMember{{AccountCount: accountCount / 2}, {AccountCount: accountCount - accountCount/2}}
		if g.LimitBlocksByAccounts(); g.MaxBlockTransfers != expected || g.MaxBlockSignatures != expected {
			t.Errorf("%d accounts give limits of %d and %d, expected %d",
				accountCount, g.MaxBlockTransfers, g.MaxBlockSignatures, expected)
		}
	}
}
