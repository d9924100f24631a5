// Package submitjson encodes and decodes the JSON of POST /v1/transactions without reflection.
// It handles only the compact form of the frequent values, and leaves all others to the JSON library.
// The results are the same as the library's.
package submitjson

import (
	"bytes"
	"encoding/base64"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

const (
	requestPrefix = `{"transactions":[`
	waitPrefix    = `,"wait_ms":`
	resultsPrefix = `,"results":[`
	resultPrefix  = `{"outcomes":[`
	idPrefix      = `{"id":"`
	statusPrefix  = `","status":"`
	heightPrefix  = `,"height":`
	indexPrefix   = `,"index":`

	typicalOutcomeBytes = 112
)

// plainStatuses are those of the outcomes that need no further text.
var plainStatuses = []types.Status{types.StatusSettled, types.StatusPending, types.StatusReserved, types.StatusQueued}

// isUnescaped has the bytes that stand for themselves in a JSON string, apart from those above ASCII.
var isUnescaped = func() (table [256]bool) {
	for character := ' '; character <= '~'; character++ {
		table[character] = character != '"' && character != '\\'
	}
	return table
}()

func countUnescaped(text string) (count int) {
	for count < len(text) && isUnescaped[text[count]] {
		count++
	}
	return count
}

// appendNumber omits the value 0, and its prefix.
func appendNumber(output []byte, prefix string, value uint64) []byte {
	if value == 0 {
		return output
	}
	return strconv.AppendUint(append(output, prefix...), value, 10)
}

// closeList replaces the comma after the last element, if there is one.
func closeList(output []byte) []byte { return append(bytes.TrimSuffix(output, []byte(",")), ']') }

// EncodeRequest returns the JSON of request.
func EncodeRequest(request *apitypes.SubmitRequest) []byte {
	sizeBytes := len(requestPrefix + "]" + waitPrefix + "4294967295}")
	for _, transaction := range request.Transactions {
		sizeBytes += base64.StdEncoding.EncodedLen(len(transaction)) + len(`"",`)
	}
	output := append(make([]byte, 0, sizeBytes), requestPrefix...)
	for _, transaction := range request.Transactions {
		output = append(base64.StdEncoding.AppendEncode(append(output, '"'), transaction), `",`...)
	}
	return append(appendNumber(closeList(output), waitPrefix, uint64(request.WaitMilliseconds)), '}')
}

// AppendResponse appends the JSON of response, whose finality proofs must be valid and compact JSON.
func AppendResponse(output []byte, response *apitypes.SubmitResponse) (_ []byte, err error) {
	if response.IsDisputed {
		return appendValue(output, response)
	}
	output = slices.Grow(output, typicalOutcomeBytes*len(response.Results))
	output = strconv.AppendUint(append(output, `{"height":`...), response.Height, 10)
	output = response.BlockTime.AppendFormat(append(output, `,"block_time":"`...), time.RFC3339Nano)
	output = append(append(output, '"'), resultsPrefix...)
	for index := range response.Results {
		if output, err = appendResult(output, &response.Results[index]); err != nil {
			return nil, err
		}
		output = append(output, ',')
	}
	if output = closeList(output); response.Proofs != nil {
		output = append(output, `,"proofs":[`...)
		for _, proof := range response.Proofs {
			output = append(append(append(output, `{"finality":`...), proof.Finality...), `,"nodes":"`...)
			output = append(base64.StdEncoding.AppendEncode(output, proof.Nodes), `"},`...)
		}
		output = closeList(output)
	}
	return append(output, '}'), nil
}

func appendValue(output []byte, value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	return append(output, encoded...), err
}

func appendResult(output []byte, result *apitypes.Result) (_ []byte, err error) {
	if result.Error != nil || result.Outcomes == nil {
		return appendValue(output, result)
	}
	output = append(output, resultPrefix...)
	for index := range result.Outcomes {
		if outcome := &result.Outcomes[index]; isPlain(outcome) {
			output = append(append(append(output, idPrefix...), outcome.ID...), statusPrefix...)
			output = appendNumber(append(append(output, outcome.Status...), '"'), heightPrefix, outcome.Height)
			output = append(appendNumber(output, indexPrefix, uint64(outcome.Index)), '}')
		} else if output, err = appendValue(output, outcome); err != nil {
			return nil, err
		}
		output = append(output, ',')
	}
	return append(closeList(output), '}'), nil
}

func isPlain(outcome *apitypes.Outcome) bool {
	return outcome.Reason == "" && outcome.Key == nil && outcome.Terms == nil && outcome.Error == nil &&
		slices.Contains(plainStatuses, outcome.Status) && countUnescaped(outcome.ID) == len(outcome.ID)
}

// scanner is the unread part of the input.
type scanner []byte

// skipText reports whether the input starts with text, which it then consumes.
func (s *scanner) skipText(text string) bool {
	if len(*s) < len(text) || string((*s)[:len(text)]) != text {
		return false
	}
	*s = (*s)[len(text):]
	return true
}

// readNumber is the inverse of appendNumber, for a value of up to 32 bits. It consumes nothing else.
func (s *scanner) readNumber(prefix string) uint32 {
	digits := *s
	if !digits.skipText(prefix) || digits.skipText("0") {
		return 0
	}
	var value uint64
	for ; len(digits) > 0 && '0' <= digits[0] && digits[0] <= '9'; digits = digits[1:] {
		if value = 10*value + uint64(digits[0]-'0'); value > math.MaxUint32 {
			return 0
		}
	}
	if value > 0 {
		*s = digits
	}
	return uint32(value)
}

// readUntilQuote returns the bytes before the next quotation mark, or all.
func (s *scanner) readUntilQuote() []byte {
	text, _, _ := bytes.Cut(*s, []byte(`"`))
	*s = (*s)[len(text):]
	return text
}

// DecodeCompactRequest fills request if data has the form that EncodeRequest gives 1 to
// apitypes.MaxTransactionsPerRequest transactions. Otherwise request is unspecified.
func DecodeCompactRequest(data []byte, request *apitypes.SubmitRequest) (isCompact bool) {
	input := scanner(data)
	if !input.skipText(requestPrefix + `"`) {
		return false
	}
	request.Transactions = make([][]byte, 0, min(bytes.Count(input, []byte(","))+1, apitypes.MaxTransactionsPerRequest))
	for hasNext := true; hasNext; hasNext = input.skipText(`","`) {
		text := input.readUntilQuote()
		// Each transaction has its own allocation, so that one which stays pending retains no other.
		transaction, err := base64.StdEncoding.AppendDecode(nil, text)
		// The decoder skips line breaks, which JSON forbids.
		isExact := err == nil && base64.StdEncoding.EncodedLen(len(transaction)) == len(text)
		if !isExact || len(request.Transactions) == apitypes.MaxTransactionsPerRequest {
			return false
		}
		request.Transactions = append(request.Transactions, transaction)
	}
	if !input.skipText(`"]`) {
		return false
	}
	request.WaitMilliseconds = input.readNumber(waitPrefix)
	return input.skipText("}") && len(bytes.TrimLeft(input, " \t\r\n")) == 0
}

// DecodeResponse fills response from data. It passes to decode what it cannot read itself.
func DecodeResponse(data []byte, response *apitypes.SubmitResponse, decode func([]byte, any) error) error {
	head, rest, isFound := bytes.Cut(data, []byte(resultsPrefix))
	// Without a further brace or bracket, the results belong to the outermost object.
	if !isFound || bytes.LastIndexAny(head, "{[") != 0 {
		return decode(data, response)
	}
	input := scanner(rest)
	results, isCompact := input.readResults()
	if !isCompact {
		return decode(data, response)
	}
	if err := decode(slices.Concat(head, []byte(resultsPrefix), input), response); err != nil {
		return err
	}
	response.Results = results
	return nil
}

// readResults reads up to the bracket after the last result.
func (s *scanner) readResults() (results []apitypes.Result, isCompact bool) {
	estimatedCount := min(bytes.Count(*s, []byte(statusPrefix)), apitypes.MaxTransfersPerRequest)
	outcomes := make([]apitypes.Outcome, 0, estimatedCount)
	results = make([]apitypes.Result, 0, min(estimatedCount, apitypes.MaxTransactionsPerRequest))
	for hasNextResult := true; hasNextResult; hasNextResult = s.skipText(",") {
		if !s.skipText(resultPrefix) {
			return nil, false
		}
		firstIndex := len(outcomes)
		for hasNextOutcome := true; hasNextOutcome; hasNextOutcome = s.skipText(",") {
			if outcomes = append(outcomes, apitypes.Outcome{}); !s.readOutcome(&outcomes[len(outcomes)-1]) {
				return nil, false
			}
		}
		if !s.skipText("]}") {
			return nil, false
		}
		results = append(results, apitypes.Result{Outcomes: slices.Clip(outcomes[firstIndex:])})
	}
	return results, bytes.HasPrefix(*s, []byte("]"))
}

func (s *scanner) readOutcome(outcome *apitypes.Outcome) (isPlain bool) {
	if !s.skipText(idPrefix) {
		return false
	}
	outcome.ID = string(s.readUntilQuote())
	if countUnescaped(outcome.ID) < len(outcome.ID) || !s.skipText(statusPrefix) {
		return false
	}
	for _, status := range plainStatuses {
		if s.skipText(string(status)) {
			if !s.skipText(`"`) {
				return false
			}
			outcome.Status, outcome.Height = status, uint64(s.readNumber(heightPrefix))
			outcome.Index = s.readNumber(indexPrefix)
			return s.skipText("}")
		}
	}
	return false
}
