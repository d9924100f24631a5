package ed25519

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"marlowe.example/marrow/internal/testing/prerequisite"
)

func TestZIP215VectorsVerifyButCannotBeRegistered(t *testing.T) {
	directory := os.Getenv("MARROW_VECTORS_DIR")
	if directory == "" {
		prerequisite.Skipf(t, "MARROW_VECTORS_DIR is unset")
	}
	content, err := os.ReadFile(filepath.Join(directory, "zip215", "zip215.json"))
	if err != nil {
		t.Fatal(err)
	}
	var vectors [][2]string
	if err := json.Unmarshal(content, &vectors); err != nil || len(vectors) != 196 {
		t.Fatalf("decoded %d vectors, expected 196: %v", len(vectors), err)
	}
	var messages []signedMessage
	for index, vector := range vectors {
		var key PublicKey
		var signature Signature
		if key.UnmarshalText([]byte(vector[0])) != nil || signature.UnmarshalText([]byte(vector[1])) != nil {
			t.Fatalf("vector %d is malformed", index)
		}
		if !Verify(key, []byte("Zcash"), signature) || !VerifyCached(key, []byte("Zcash"), signature) {
			t.Errorf("Verify rejected vector %d", index)
		}
		if ValidateKey(key) == nil {
			t.Errorf("ValidateKey accepted the key of vector %d", index)
		}
		messages = append(messages, signedMessage{key, signature, []byte("Zcash")})
	}
	runOnEachBackend(t, func(t *testing.T) {
		checkVerdicts(t, messages, nil)
		for index := range messages {
			checkVerdicts(t, messages[index:index+1], nil)
		}
	})
}
