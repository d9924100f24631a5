package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"
	"unicode/utf8"

	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

const maxReferenceCharacters = 35

// lookUpLatest is lookUpPayment at a block that is later than the call. It applies options.waitsForFinal.
func (g *Gateway) lookUpLatest(ctx context.Context, name paymentName, options answerOptions) (run.Result, error) {
	results := make([]run.Result, 1)
	err := g.config.Client.ReadCurrent(ctx, func() (isConclusive bool, err error) {
		results[0], err = g.lookUpPayment(ctx, name)
		return results[0].Status.IsFinal() || results[0].Reason == run.ReasonPruned, err
	})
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
