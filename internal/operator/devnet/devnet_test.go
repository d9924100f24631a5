package devnet

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

func TestDepositsKeepExactRatios(t *testing.T) {
	for weights, expected := range map[string][]uint64{
		"2,1":                  {2_000_000, 1_000_000},
		"0.5,1.25":             {5_000_000, 12_500_000},
		"1999999,1000001":      {1_999_999, 1_000_001},
		"1,100000000000000000": {1, 100_000_000_000_000_000},
	} {
		if actual, err := ComputeDeposits(strings.Split(weights, ",")); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("weights %s: deposits are %v with error %v, expected %v", weights, actual, err, expected)
		}
	}
}

func TestDefaultStakesSpan100xAndSurviveOneLoss(t *testing.T) {
	for _, count := range []int{2, 3, 4, 5, 16, 640, MaxValidators} {
		deposits, err := ComputeDeposits(listDefaultStakes(count))
		if err != nil {
			t.Fatal(err)
		}
		var total uint64
		for _, deposit := range deposits {
			total += deposit
		}
		if largest := slices.Max(deposits); largest != 100*slices.Min(deposits) || (count >= 4 && 3*largest >= total) {
			t.Errorf("%d validators: deposits range from %d to %d of %d", count, slices.Min(deposits), largest, total)
		}
	}
}

func TestInvalidSpecCreatesNothing(t *testing.T) {
	for _, spec := range []Spec{
		{ValidatorCount: -1}, {ValidatorCount: MaxValidators + 1}, {ValidatorCount: 3, Stakes: []string{"1"}},
		{Stakes: []string{"1", "0"}}, {Stakes: []string{"-1"}}, {Stakes: []string{"1e999999999"}}, {Stakes: []string{"9999999999999999999", "0.1"}},
		{MemberCount: 3}, {AccountCount: -1}, {Slot: time.Microsecond}, {Unbonding: -1}, {BasePort: 65530}, {Hosts: []string{"a:1"}},
	} {
		directory := filepath.Join(t.TempDir(), "network")
		_, err := OpenOrCreate(directory, spec, false)
		if _, statErr := os.Stat(directory); !errors.Is(err, ErrInvalidSpec) || statErr == nil {
			t.Errorf("%+v: error is %v and Stat's is %v, expected ErrInvalidSpec and no directory", spec, err, statErr)
		}
	}
}

func TestReopeningChecksOnlyTheGivenFields(t *testing.T) {
	directory, spec := t.TempDir(), Spec{ValidatorCount: 3, Slot: time.Second}
	created, err := OpenOrCreate(directory, spec, false)
	if err != nil {
		t.Fatal(err)
	}
	for _, matching := range []Spec{{}, spec} {
		if reopened, err := OpenOrCreate(directory, matching, false); err != nil || reopened.Genesis.Hash() != created.Genesis.Hash() {
			t.Errorf("%+v: network differs or error is %v", matching, err)
		}
	}
	if _, err := OpenOrCreate(directory, Spec{ValidatorCount: 4}, false); !strings.Contains(fmt.Sprint(err), "--validators is 4, but the network has 3") {
		t.Errorf("error is %v, expected one that names both counts", err)
	}
}

func TestCreateKeepsExistingFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), home.GenesisFile)
	if err := os.WriteFile(path, []byte("original"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := Create(filepath.Dir(path), Spec{})
	if data, _ := os.ReadFile(path); err == nil || string(data) != "original" {
		t.Errorf("error is %v and the file has %q, expected an error and no change", err, data)
	}
}

func TestBusyPortCreatesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	directory := t.TempDir()
	_, err = OpenOrCreate(directory, Spec{ValidatorCount: 1, BasePort: listener.Addr().(*net.TCPAddr).Port}, true)
	if entries, _ := os.ReadDir(directory); !strings.Contains(fmt.Sprint(err), "--base-port") || len(entries) > 0 {
		t.Errorf("error is %v with %d files, expected advice and no file", err, len(entries))
	}
}

func TestNetworkForOtherHostsIsRelocatable(t *testing.T) {
	original, moved := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "moved")
	_, createErr := Create(original, Spec{Hosts: []string{"alpha", "beta"}, Pairs: []types.NodeID{1}})
	renameErr := os.Rename(original, moved)
	network, err := Open(moved)
	if err := errors.Join(createErr, renameErr, err); err != nil {
		t.Fatal(err)
	}
	if _, err := network.NewClients(); err != nil || network.Genesis.VerifyPossession(bls.NewScheme()) != nil {
		t.Fatalf("credentials or proofs of possession are invalid: %v", err)
	}
	if actual, expected := network.Genesis.Validators[1].Addresses, []string{"beta:7603", "alpha:7609"}; !slices.Equal(actual, expected) {
		t.Errorf("addresses of the pair are %v, expected %v", actual, expected)
	}
	genesisInfo, _ := os.Stat(network.ResolvePath(network.GenesisFile))
	for _, node := range network.Nodes {
		h, err := home.Load(network.ResolvePath(node.Home))
		if err != nil {
			t.Fatal(err)
		}
		if linkInfo, _ := os.Stat(h.ResolvePath(home.GenesisFile)); !os.SameFile(genesisInfo, linkInfo) {
			t.Errorf("%s has its own copy of the genesis", node.Home)
		}
		certificate, err := tls.LoadX509KeyPair(h.ResolvePath(h.Config.TLSCertificateFile), h.ResolvePath(h.Config.TLSKeyFile))
		if err != nil || certificate.Leaf.VerifyHostname(node.Host) != nil || h.ValidatorKey.PublicKey() != network.Genesis.Validators[node.Index].Key {
			t.Errorf("%s has the wrong certificate or key, or error %v", node.Home, err)
		}
	}
}

func FuzzParseManifest(f *testing.F) {
	f.Add([]byte(`{"version": 1, "nodes": [{"index": 0}], "members": [{}, {}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if manifest, err := parseManifest(data); err == nil && len(manifest.Nodes) == 0 {
			t.Error("accepted a manifest without nodes")
		}
	})
}
