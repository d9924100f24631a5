package verify_test

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

var updateVectors = flag.Bool("update", false, "rewrite the vectors in testdata")

func TestPublishedDocumentsVerify(t *testing.T) {
	if *updateVectors {
		b, documents := buildSkippingDocuments(testnet.Config{UseRealBLS: true})
		writeVector("steps/genesis.json", b.Genesis)
		for name, document := range documents {
			writeVector("steps/"+name+".json", json.RawMessage(document))
		}
	}
	// The documents outside steps are of protocol version 1, and are never rewritten.
	for directory, names := range map[string][]string{
		".": {"evidence", "fork-report"}, "steps": {"evidence", "new-receipt", "old-receipt"},
	} {
		genesis := testnet.Must(types.ParseGenesis(readVector(directory + "/genesis.json")))
		for _, name := range names {
			if _, err := verify.New(genesis).VerifyDocument(readVector(directory + "/" + name + ".json")); err != nil {
				t.Errorf("%s/%s: %v", directory, name, err)
			}
		}
	}
}

func TestVersion1EvidenceWithAnUnprovenCosignerNeedsACheckpoint(t *testing.T) {
	genesis := testnet.Must(types.ParseGenesis(readVector("genesis.json")))
	record, verifier := testnet.Must(verify.ParseDocument(readVector("evidence-added-key.json"))).Evidence, verify.New(genesis)
	requireError(t, verifier.VerifyEvidence(record), "--checkpoint")
	testnet.Must(0, verifier.AddEras(record.Keys.Eras))
	checkpoint := testnet.Must(verifier.ExportCheckpoint(verifier.LatestEra()))
	if err := testnet.Must(verify.NewFromCheckpoint(genesis, checkpoint)).VerifyEvidence(record); err != nil {
		t.Error(err)
	}
}

func readVector(fileName string) []byte {
	return testnet.Must(os.ReadFile(filepath.Join("testdata", fileName)))
}

func writeVector(fileName string, value any) {
	encoded := append(testnet.Must(json.MarshalIndent(value, "", "  ")), '\n')
	testnet.Must(0, os.WriteFile(filepath.Join("testdata", fileName), encoded, 0o644))
}

func TestManualHasTheVoteVector(t *testing.T) {
	manual := strings.Join(strings.Fields(string(testnet.Must(os.ReadFile("../docs/formats-evidence.md")))), "")
	key := testnet.Must(bls.ParseSecretKey([32]byte{31: 42}))
	link := types.Link{Source: types.Checkpoint{Round: 5, Hash: types.Hash{0xaa}}, Target: types.Checkpoint{Round: 10_000_000_004, Hash: types.Hash{0xbb}}}
	message := link.VoteMessage(types.Hash{0x11})
	signature := testnet.Must(bls.NewScheme().Aggregate([]bls.Share{key.Sign(message)}))
	for _, expected := range []string{key.PublicKey().String(), hex.EncodeToString(message), signature.String()} {
		if !strings.Contains(manual, expected) {
			t.Errorf("docs/formats-evidence.md lacks %s", expected)
		}
	}
}
