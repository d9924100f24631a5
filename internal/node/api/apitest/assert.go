package apitest

import (
	"cmp"
	"reflect"
	"strings"
	"testing"

	"marlowe.example/marrow/client"
)

// AssertEqual fails the test unless actual and expected are deeply equal.
func AssertEqual[T any](tb testing.TB, name string, actual, expected T) {
	tb.Helper()
	if !reflect.DeepEqual(actual, expected) {
		tb.Fatalf("%s = %+v, expected %+v", name, actual, expected)
	}
}

// AssertResults compares results with a summary such as "settled id_conflict |
// !unknown_account": each outcome's code, reason or status, and "!" before the
// code of a refused transaction.
func AssertResults(tb testing.TB, results []client.Result, expected string) {
	tb.Helper()
	summaries := make([]string, len(results))
	for index, result := range results {
		if problem := cmp.Or(result.Error, result.Refusal); problem != nil {
			summaries[index] = "!" + string(problem.Code)
			continue
		}
		var words []string
		for _, outcome := range result.Outcomes {
			words = append(words, cmp.Or(string(client.GetCode(outcome.Error)), outcome.Reason, string(outcome.Status)))
		}
		summaries[index] = strings.Join(words, " ")
	}
	AssertEqual(tb, "results", strings.Join(summaries, " | "), expected)
}
