package submitjson

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"pgregory.net/rapid"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

const seedCount = 3000

var (
	numbers  = rapid.SampledFrom([]uint32{0, 1, 10, 4711, math.MaxUint32})
	requests = rapid.Custom(func(t *rapid.T) *apitypes.SubmitRequest {
		return &apitypes.SubmitRequest{
			Transactions:     rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 7), 1, 3).Draw(t, "transactions"),
			WaitMilliseconds: numbers.Draw(t, "wait"),
		}
	})
	outcomes = rapid.Custom(func(t *rapid.T) apitypes.Outcome {
		outcome := apitypes.Outcome{
			ID: "invoice-<1>", Status: rapid.SampledFrom(plainStatuses).Draw(t, "status"),
			Height: uint64(numbers.Draw(t, "height")), Index: numbers.Draw(t, "index"),
		}
		switch rapid.IntRange(-20, 5).Draw(t, "variant") {
		case 1:
			outcome.ID = rapid.SampledFrom([]string{`a"b`, `a\b`, "Zürich", "\x7f"}).Draw(t, "id")
		case 2:
			outcome.Status, outcome.Reason = types.StatusRejected, "insufficient_funds"
		case 3:
			outcome.Key = &types.PublicKey{1}
		case 4:
			outcome = apitypes.Outcome{ID: "a", Error: apitypes.NewProblem(apitypes.CodeIDConflict, "used")}
		case 5:
			outcome.Height = math.MaxUint64
		}
		return outcome
	})
	results = rapid.Custom(func(t *rapid.T) apitypes.Result {
		if rapid.IntRange(0, 9).Draw(t, "variant") == 7 {
			return apitypes.Result{Error: apitypes.NewProblem(apitypes.CodeOverloaded, "full")}
		}
		return apitypes.Result{Outcomes: rapid.SliceOfN(outcomes, 1, 2).Draw(t, "outcomes")}
	})
	responses = rapid.Custom(func(t *rapid.T) *apitypes.SubmitResponse {
		response := &apitypes.SubmitResponse{Results: rapid.SliceOfN(results, 0, 3).Draw(t, "results")}
		response.Height = uint64(numbers.Draw(t, "height"))
		response.BlockTime = time.UnixMilli(int64(numbers.Draw(t, "time"))).UTC()
		response.IsDisputed = rapid.IntRange(0, 9).Draw(t, "variant") == 7
		for range rapid.IntRange(0, 2).Draw(t, "proof count") {
			proof := apitypes.BlockProof{Finality: []byte(`{"header":{}}`), Nodes: []byte{1, 2}}
			response.Proofs = append(response.Proofs, proof)
		}
		return response
	})
)

// listVariants returns data, and copies with one byte removed or inserted at offsets that depend on seed.
func listVariants(data []byte, seed int) [][]byte {
	offset := seed % len(data)
	variants := [][]byte{data, data[:offset], slices.Delete(slices.Clone(data), offset, offset+1)}
	for _, inserted := range []byte("\"\\\n ,09]}{=\xff") {
		variants = append(variants, slices.Insert(slices.Clone(data), offset, inserted))
	}
	return variants
}

func decodeWithLibrary(data []byte, destination any) error { return json.Unmarshal(data, destination) }

func TestRequestsMatchTheLibrary(t *testing.T) {
	for seed := range seedCount {
		request := requests.Example(seed)
		encoded := EncodeRequest(request)
		if expected, err := json.Marshal(request); err != nil || !bytes.Equal(encoded, expected) {
			t.Fatalf("request is %s, expected %s (error %v)", encoded, expected, err)
		}
		for index, data := range listVariants(encoded, seed) {
			var actual, expected apitypes.SubmitRequest
			isCompact, err := DecodeCompactRequest(data, &actual), json.Unmarshal(data, &expected)
			if (index == 0 && !isCompact) || (isCompact && (err != nil || !reflect.DeepEqual(actual, expected))) {
				t.Fatalf("%q gives %v and %+v, expected %+v (error %v)", data, isCompact, actual, expected, err)
			}
		}
	}
}

func TestTooManyTransactionsAreLeftToTheCaller(t *testing.T) {
	for _, count := range []int{apitypes.MaxTransactionsPerRequest, apitypes.MaxTransactionsPerRequest + 1} {
		data := EncodeRequest(&apitypes.SubmitRequest{Transactions: slices.Repeat([][]byte{{1}}, count)})
		isCompact := DecodeCompactRequest(data, new(apitypes.SubmitRequest))
		if isCompact != (count == apitypes.MaxTransactionsPerRequest) {
			t.Errorf("the result for %d transactions is %v", count, isCompact)
		}
	}
}

func TestResponsesMatchTheLibrary(t *testing.T) {
	compactCount := 0
	for seed := range seedCount {
		response := responses.Example(seed)
		encoded, err := AppendResponse(nil, response)
		if expected, _ := json.Marshal(response); err != nil || !bytes.Equal(encoded, expected) {
			t.Fatalf("response is %s with error %v, expected %s", encoded, err, expected)
		}
		nested := slices.Concat([]byte(`{"other":`), encoded, []byte("}"))
		for _, data := range append(listVariants(encoded, seed), nested) {
			var actual, expected apitypes.SubmitResponse
			err := DecodeResponse(data, &actual, func(remainder []byte, destination any) error {
				if len(remainder) < len(data) {
					compactCount++
				}
				return decodeWithLibrary(remainder, destination)
			})
			expectedErr := decodeWithLibrary(data, &expected)
			if (err == nil) != (expectedErr == nil) || (err == nil && !reflect.DeepEqual(actual, expected)) {
				t.Fatalf("%q gives %+v with error %v, expected %+v with error %v",
					data, actual, err, expected, expectedErr)
			}
		}
	}
	if compactCount < seedCount/2 {
		t.Errorf("%d responses were read without the library, expected at least %d", compactCount, seedCount/2)
	}
}
