package verify_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/verify"
)

func encodeJSON(value any) json.RawMessage { return testnet.Must(json.Marshal(value)) }

// visitMutations calls visit with each single change to the JSON tree of value.
func visitMutations(value json.RawMessage, visit func(description string, mutated json.RawMessage)) {
	if string(value) != "[]" { // The format allows null for an empty list.
		visit(" set to null", json.RawMessage("null"))
	}
	switch value[0] {
	case '{':
		visitObjectMutations(value, visit)
	case '[':
		visitArrayMutations(value, visit)
	case 't', 'f':
		visit(" negated", encodeJSON(value[0] == 'f'))
	default:
		visitScalarMutations(value, visit)
	}
}

func visitObjectMutations(value json.RawMessage, visit func(string, json.RawMessage)) {
	var members map[string]json.RawMessage
	testnet.Must(0, json.Unmarshal(value, &members))
	prependMember := func(key string, member json.RawMessage) []byte {
		return fmt.Appendf(nil, "{%q:%s,%s", key, member, value[1:])
	}
	visit(" with an unknown key", prependMember("note", encodeJSON("paid in full")))
	for key, member := range members {
		visit("."+key+" duplicated", prependMember(key, member))
		visit("."+key+" duplicated in upper case", prependMember(strings.ToUpper(key), member))
		changed := maps.Clone(members)
		visitMutations(member, func(description string, mutated json.RawMessage) {
			changed[key] = mutated
			visit("."+key+description, encodeJSON(changed))
		})
		delete(changed, key)
		visit("."+key+" removed", encodeJSON(changed))
		changed[strings.ToUpper(key)] = member
		visit("."+key+" in upper case", encodeJSON(changed))
	}
}

func visitArrayMutations(value json.RawMessage, visit func(string, json.RawMessage)) {
	var elements []json.RawMessage
	testnet.Must(0, json.Unmarshal(value, &elements))
	for index, element := range elements {
		path, changed := fmt.Sprintf("[%d]", index), slices.Clone(elements)
		visitMutations(element, func(description string, mutated json.RawMessage) {
			changed[index] = mutated
			visit(path+description, encodeJSON(changed))
		})
		visit(path+" removed", encodeJSON(slices.Delete(changed, index, index+1)))
		visit(path+" repeated", encodeJSON(append(slices.Clone(elements), element)))
	}
}

func visitScalarMutations(value json.RawMessage, visit func(string, json.RawMessage)) {
	candidates := []json.RawMessage{bytes.ToUpper(value)}
	for _, offset := range []int{min(1, len(value)-1), max(0, len(value)-2)} {
		changed := slices.Clone(value)
		if changed[offset] = '1'; value[offset] == '1' {
			changed[offset] = '2'
		}
		candidates = append(candidates, changed)
	}
	for _, changed := range candidates {
		if !bytes.Equal(changed, value) && json.Valid(changed) {
			visit(" set to "+string(changed), changed)
		}
	}
}

func TestAnyChangeToADocumentFails(t *testing.T) {
	f := newFixture(testnet.Config{})
	requireChangesFail(t, f.documents, f.newVerifier)
	b, documents := buildSkippingDocuments(testnet.Config{})
	requireChangesFail(t, documents, func() *verify.Verifier { return verify.NewWithScheme(b.Genesis, b.Scheme) })
}

func requireChangesFail(t *testing.T, documents map[string][]byte, newVerifier func() *verify.Verifier) {
	for name, document := range documents {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cached, mutationCount := newVerifier(), 0
			if _, err := cached.VerifyDocument(document); err != nil {
				t.Fatal(err)
			}
			visitMutations(document, func(description string, mutated json.RawMessage) {
				mutationCount++
				// Era proofs may be left out for a verifier that has them. Any other change
				// misses the caches, and so takes the path of a new verifier too.
				verifier := cached
				if strings.HasSuffix(description, " removed") {
					verifier = newVerifier()
				}
				if _, err := verifier.VerifyDocument(mutated); err == nil {
					t.Errorf("document verifies with $%s", description)
				}
			})
			if mutationCount < 100 {
				t.Fatalf("only %d mutations were tried", mutationCount)
			}
		})
	}
}

func FuzzVerifyDocument(f *testing.F) {
	fixture := newFixture(testnet.Config{})
	for _, document := range fixture.documents {
		f.Add(document)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if document, err := fixture.newVerifier().VerifyDocument(data); err == nil && *document == (verify.Document{}) {
			t.Fatal("an empty document verifies")
		}
	})
}
