package bls

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"marlowe.example/marrow/internal/testing/prerequisite"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(strings.TrimPrefix(string(text), "0x"))
	return err
}

type vectorInput struct {
	Privkey, Pubkey, Message, Signature hexBytes
	Pubkeys, Messages, Signatures       []hexBytes
	Msg                                 string
}

// vectorRunners maps each directory to the function that computes a vector's JSON output.
var vectorRunners = map[string]func(input vectorInput) any{
	"sign": func(input vectorInput) any {
		key, err := ParseSecretKey([32]byte(input.Privkey))
		if err != nil {
			return nil
		}
		return formatAggregate([]Share{key.Sign(input.Message)})
	},
	"aggregate": func(input vectorInput) any {
		var shares []Share
		for _, signature := range input.Signatures {
			point, _ := decodeSignature(Signature(signature))
			shares = append(shares, point.RawBytes())
		}
		return formatAggregate(shares)
	},
	"verify": func(input vectorInput) any {
		return NewScheme().Verify(buildVectorCheck(input.Message, input.Signature, input.Pubkey))
	},
	"fast_aggregate_verify": func(input vectorInput) any {
		return NewScheme().Verify(buildVectorCheck(input.Message, input.Signature, input.Pubkeys...))
	},
	"batch_verify": func(input vectorInput) any {
		var checks []Check
		for index, key := range input.Pubkeys {
			checks = append(checks, buildVectorCheck(input.Messages[index], input.Signatures[index], key))
		}
		return NewScheme().Verify(checks...)
	},
	"aggregate_verify": func(input vectorInput) any {
		if len(input.Signature) != len(Signature{}) || len(input.Pubkeys) == 0 {
			return false
		}
		var keys []curve.G1Affine
		var messages []curve.G2Affine
		for index, key := range input.Pubkeys {
			point, valid := NewScheme().(*scheme).decodeKey(PublicKey(key))
			if !valid {
				return false
			}
			keys, messages = append(keys, *point), append(messages, hashMessage(input.Messages[index]))
		}
		signature, valid := decodeSignature(Signature(input.Signature))
		return valid && checkPairing(keys, messages, signature)
	},
	"deserialization_G1": func(input vectorInput) any {
		if len(input.Pubkey) != len(PublicKey{}) {
			return false
		}
		// The point at infinity is a valid encoding but not a valid key.
		valid := NewScheme().(*scheme).validateKey(PublicKey(input.Pubkey))
		return valid != (PublicKey(input.Pubkey) == PublicKey{0xc0})
	},
	"deserialization_G2": func(input vectorInput) any {
		if len(input.Signature) != len(Signature{}) {
			return false
		}
		_, valid := decodeSignature(Signature(input.Signature))
		return valid
	},
	"hash_to_G2": func(input vectorInput) any {
		point := hashToG2([]byte(input.Msg), "QUUX-V01-CS02-with-BLS12381G2_XMD:SHA-256_SSWU_RO_")
		return map[string]any{
			"x": fmt.Sprintf("%#x,%#x", point.X.A0.Marshal(), point.X.A1.Marshal()),
			"y": fmt.Sprintf("%#x,%#x", point.Y.A0.Marshal(), point.Y.A1.Marshal()),
		}
	},
}

func formatAggregate(shares []Share) any {
	signature, err := NewScheme().Aggregate(shares)
	if err != nil {
		return nil
	}
	return "0x" + signature.String()
}

func buildVectorCheck(message, signature hexBytes, keys ...hexBytes) Check {
	check := Check{Message: message, Signature: Signature(signature)}
	for _, key := range keys {
		check.Keys = append(check.Keys, PublicKey(key))
	}
	return check
}

func TestEthereumVectors(t *testing.T) {
	root := os.Getenv("MARROW_VECTORS_DIR")
	if root == "" {
		prerequisite.Skipf(t, "MARROW_VECTORS_DIR is unset")
	}
	paths, _ := filepath.Glob(filepath.Join(root, "bls12-381", "*", "*.json"))
	directories := make(map[string]bool)
	for _, path := range paths {
		directory := filepath.Base(filepath.Dir(path))
		directories[directory] = true
		input, expected := readVector(t, path)
		if actual := vectorRunners[directory](input); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: output is %v, expected %v", path, actual, expected)
		}
	}
	if len(directories) != len(vectorRunners) {
		t.Fatalf("found %d vector directories, expected %d", len(directories), len(vectorRunners))
	}
	t.Logf("ran %d vectors", len(paths))
}

func readVector(t *testing.T, path string) (input vectorInput, output any) {
	var vector struct {
		Input  json.RawMessage
		Output any
	}
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &vector)
	}
	if err == nil && vector.Input[0] == '[' {
		err = json.Unmarshal(vector.Input, &input.Signatures)
	} else if err == nil {
		err = json.Unmarshal(vector.Input, &input)
	}
	if err != nil {
		t.Fatalf("%s: %v", path, err)
	}
	return input, vector.Output
}
