package api

import (
	"net/http"
	"net/url"

	"marlowe.example/marrow/apitypes"
)

// checkParameters refuses the query parameters and headers that the route's parser
// would drop or replace by a default. Huma refuses unknown parameters of a GET.
func checkParameters(p *policy, r *http.Request) error {
	booleanHeaders := []string{apitypes.RequireReadyHeader, apitypes.AllowStaleHeader, apitypes.RetryHeader}
	for _, name := range append(booleanHeaders, apitypes.MinHeightHeader, apitypes.ClientVersionHeader) {
		if err := checkSingleValue("header", name, r.Header[name]); err != nil {
			return err
		}
	}
	for _, name := range booleanHeaders {
		if value := r.Header.Get(name); value != "" && value != "true" && value != "false" {
			return newInvalidRequest("header %s is %.32q, expected true or false", name, value)
		}
	}
	if r.URL.RawQuery == "" {
		return nil
	}
	if r.Method == http.MethodPost {
		return newInvalidRequest("the query is %.100q, but a POST takes its parameters in the body", r.URL.RawQuery)
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return newInvalidRequest("parse the query: %.100v", err)
	}
	for name, values := range query {
		// As in server-sent events, the empty ID is that of a reader that has had no event.
		if p.isStream && name == "cursor" && len(values) == 1 {
			continue
		}
		if err := checkSingleValue("query parameter", name, values); err != nil {
			return err
		}
	}
	return nil
}

func checkSingleValue(kind, name string, values []string) error {
	switch {
	case len(values) > 1:
		return newInvalidRequest("%s %.64q has %d values, expected 1", kind, name, len(values))
	case len(values) == 1 && values[0] == "":
		return newInvalidRequest("%s %.64q is empty: give it a value or omit it", kind, name)
	default:
		return nil
	}
}

func newInvalidRequest(format string, arguments ...any) error {
	return apitypes.NewProblem(apitypes.CodeInvalidRequest, format, arguments...)
}
