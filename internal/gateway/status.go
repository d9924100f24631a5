package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

const (
	// A search for a reference reads at most maxSearchedEvents, by default from defaultSearchPeriod ago.
	maxSearchedEvents      = 100_000
	defaultSearchPeriod    = 24 * time.Hour
	maxReferenceCharacters = 35
	maxListedMatches       = 20
)

// codeAmbiguousReference reports that several payments have a reference.
const codeAmbiguousReference client.Code = "ambiguous_reference"

// lookUpLatest is lookUpPayment that applies options.waitsForFinal.
func (g *Gateway) lookUpLatest(ctx context.Context, name paymentName, options answerOptions) (run.Result, error) {
	result, err := g.lookUpPayment(name)
	results := []run.Result{result}
	if err == nil && options.waitsForFinal {
		g.waitForFinalResults(ctx, results)
	}
	return results[0], err
}

func (g *Gateway) handleStatus(w http.ResponseWriter, r *api.Request) error {
	return g.serveStatus(w, r, paymentName{r.PathValue("member"), r.PathValue("id")}, nil)
}

func (g *Gateway) handleOwnStatus(w http.ResponseWriter, r *api.Request) error {
	reference := r.PathValue("id")
	search, searchErr := parseChoice(r, "search", "true", "false")
	from, to, err := g.parsePeriod(r)
	if err = cmp.Or(searchErr, err); err != nil {
		return err
	}
	if search == "false" || iso20022.IsUETR(reference) || utf8.RuneCountInString(reference) > maxReferenceCharacters {
		return g.serveStatus(w, r, paymentName{g.member, reference}, nil)
	}
	if from.IsZero() {
		from = cmp.Or(to, time.Now()).Add(-defaultSearchPeriod)
	}
	return g.serveStatus(w, r, paymentName{g.member, reference}, func(ctx context.Context) (string, error) {
		return g.searchReference(ctx, reference, from, to)
	})
}

// serveStatus calls findID, unless it is nil, if name is unknown.
func (g *Gateway) serveStatus(w http.ResponseWriter, r *api.Request, name paymentName, findID func(context.Context) (string, error)) error {
	options, err := parseAnswerOptions(r)
	if err = cmp.Or(err, name.validate()); err != nil {
		return err
	}
	ctx, cancel := g.limitDuration(r.Context())
	defer cancel()
	result, err := g.lookUpLatest(ctx, name, options)
	if err == nil && findID != nil && result.Status == types.StatusUnknown && result.Reason == "" {
		var id string
		if id, err = findID(ctx); id != "" {
			result, err = g.lookUpLatest(ctx, paymentName{name.payer, id}, options)
		} else if _, isIncomplete := errors.AsType[incompleteSearchError](err); isIncomplete {
			result.Cause, err = err, nil
		}
	}
	if err != nil {
		return err
	}
	if result.Receipt == nil && result.Cause == nil {
		result.Cause = errors.New("no final block has it so far, but it may be in flight: repeat its request to get an outcome")
	}
	return g.writeStatus(ctx, w, name, result, options)
}

// incompleteSearchError reports that a search has ended before its period.
type incompleteSearchError struct{ error }

// searchReference returns the ID of the only payment of the period whose details have reference, or "".
func (g *Gateway) searchReference(ctx context.Context, reference string, from, to time.Time) (string, error) {
	if len(g.config.DecryptionKeys) == 0 {
		return "", incompleteSearchError{errors.New("no payment has this ID so far, and without a decryption key the gateway finds no other reference")}
	}
	if err := g.searches.Acquire(ctx); err != nil {
		return "", err
	}
	defer g.searches.Release()
	query := client.EventQuery{Member: g.member, Limit: defaultInboxPage}
	if !to.IsZero() {
		page, err := g.config.Client.ListEvents(ctx, client.EventQuery{Member: g.member, From: to, Limit: 1})
		if err != nil {
			return "", err
		} else if len(page.Entries) > 0 {
			query.Cursor = page.Entries[0].Cursor
		}
	}
	ids, err := g.listMatches(ctx, query, reference, from)
	if len(ids) > 1 {
		return "", client.NewProblem(codeAmbiguousReference, "several payments have the reference: pass one of the IDs %q, or a shorter period", ids)
	}
	return cmp.Or(ids...), err
}

// listMatches reads the events of query backward, until one precedes from.
func (g *Gateway) listMatches(ctx context.Context, query client.EventQuery, reference string, from time.Time) (ids []string, _ error) {
	reader := g.newDetailsReader()
	for eventCount := 0; ; {
		page, err := g.config.Client.ListEventsBackward(ctx, query)
		if err != nil {
			return nil, err
		}
		for index := range page.Entries {
			event := &page.Entries[index]
			if eventCount++; event.BlockTime.Before(from) {
				return ids, nil
			} else if eventCount > maxSearchedEvents {
				return ids, incompleteSearchError{fmt.Errorf("no payment has this ID so far. The search for another reference has "+
					"ended after %d events, at %s: pass that time as to", maxSearchedEvents, event.BlockTime.Add(time.Millisecond).Format(time.RFC3339Nano))}
			} else if event.From.Member != g.member {
				continue
			}
			decrypted, err := reader.ReadDetails(event)
			if err != nil {
				return nil, err
			}
			if decrypted.HasReference(reference) && len(ids) < maxListedMatches && !slices.Contains(ids, event.ID) {
				ids = append(ids, event.ID)
			}
		}
		if query.Cursor = page.NextCursor; query.Cursor == "" {
			return ids, nil
		}
	}
}
