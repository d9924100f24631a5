package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

const (
	// A search for a reference reads at most maxSearchedEvents, by default from defaultSearchPeriod ago.
	// It starts no page after 1/searchTimeoutDivisor of Config.Timeout, because a repeat would time out too.
	maxSearchedEvents    = 100_000
	searchTimeoutDivisor = 2
	defaultSearchPeriod  = 24 * time.Hour
	maxListedMatches     = 20
)

// codeAmbiguousReference reports that several payments have a reference.
const codeAmbiguousReference client.Code = "ambiguous_reference"

// incompleteSearchError reports that a search has ended before its period.
type incompleteSearchError struct{ error }

// searchReference returns the ID of the only payment of the period whose details have reference, or "".
func (g *Gateway) searchReference(ctx context.Context, reference string, from, to time.Time) (string, error) {
	query := client.EventQuery{Member: g.member, Limit: defaultInboxPage}
	if !to.IsZero() {
		page, err := g.config.Client.ListEvents(ctx, client.EventQuery{Member: g.member, From: to, Limit: 1})
		if err != nil {
			return "", err
		} else if len(page.Entries) > 0 {
			query.Cursor = page.Entries[0].Cursor
		}
	}
	var ids []string
	err := g.scanPayments(ctx, query, from, []string{g.member}, func(event *client.Event, decrypted iso20022.Details) {
		if decrypted.HasReference(reference) {
			ids = appendMatch(ids, event.ID)
		}
	})
	if len(ids) > 1 {
		return "", client.NewProblem(codeAmbiguousReference, "several payments have the reference: pass one of the IDs %q, or a shorter period", ids)
	}
	return cmp.Or(ids...), err
}

func appendMatch(ids []string, id string) []string {
	if len(ids) == maxListedMatches || slices.Contains(ids, id) {
		return ids
	}
	return append(ids, id)
}

// scanPayments passes the payments of payers to visit. It reads the events of query backward, until one precedes from.
func (g *Gateway) scanPayments(
	ctx context.Context, query client.EventQuery, from time.Time, payers []string, visit func(*client.Event, iso20022.Details),
) error {
	if len(g.config.DecryptionKeys) == 0 {
		return incompleteSearchError{errors.New("no payment has this ID so far, and without a decryption key the gateway finds no other reference")}
	}
	if err := g.searches.Acquire(ctx); err != nil {
		return err
	}
	defer g.searches.Release()
	reader, endTime := g.newDetailsReader(), time.Now().Add(g.config.Timeout/searchTimeoutDivisor)
	for eventCount := 0; ; {
		page, err := g.config.Client.ListEventsBackward(ctx, query)
		if err != nil {
			return err
		}
		for index := range page.Entries {
			event := &page.Entries[index]
			if eventCount++; event.BlockTime.Before(from) {
				return nil
			} else if eventCount > maxSearchedEvents {
				return newTruncatedSearchError(maxSearchedEvents, event)
			} else if !event.HasItem() || event.ItemKind.IsMessage() || !slices.Contains(payers, event.From.Member) {
				continue
			}
			decrypted, err := reader.ReadDetails(event)
			if err != nil {
				return err
			}
			visit(event, decrypted)
		}
		if query.Cursor = page.NextCursor; query.Cursor == "" {
			return nil
		} else if len(page.Entries) > 0 && time.Now().After(endTime) {
			return newTruncatedSearchError(eventCount, &page.Entries[len(page.Entries)-1])
		}
	}
}

// newTruncatedSearchError describes a search that has read all blocks after that of lastEvent.
func newTruncatedSearchError(eventCount int, lastEvent *client.Event) error {
	return incompleteSearchError{fmt.Errorf("no payment has this ID so far. The search for another reference has "+
		"ended after %d events, at %s: pass that time as to", eventCount, lastEvent.BlockTime.Add(time.Millisecond).Format(time.RFC3339Nano))}
}

// quotationSearch asks for the payment of payer that agrees with a quotation.
type quotationSearch struct {
	*quotation
	payer string
}

// searchMatch has the ID of the only payment that agrees, or "".
type searchMatch struct {
	id  string
	err error
	// isIncomplete is set if the search has ended before its period.
	isIncomplete bool
}

// isSpecific reports whether a payment that agrees with q is the only one, also outside the period of a search.
func (q *quotation) isSpecific() bool { return q.hasBankReference() || q.getMessageID() != "" }

// isSearchable reports whether a search can identify the payment of q. Its period covers every open hold.
// An own payment with a UETR needs none, because the ledger knows it under that.
func (q *quotation) isSearchable() bool {
	return (q.isSpecific() || q.kind == actionAccept || q.kind == actionReject) && (q.UETR == "" || q.isByPayee())
}

// searchQuotations reads the events of defaultSearchPeriod once for all searches.
func (g *Gateway) searchQuotations(searches []quotationSearch) ([]searchMatch, error) {
	ctx, cancel := g.limitDuration(g.lifetime)
	defer cancel()
	var payers []string
	indexesByReference, idLists := map[string][]int{}, make([][]string, len(searches))
	for index, search := range searches {
		references := search.ListNormalized()
		reference := cmp.Or(references[:]...)
		if indexesByReference[reference] = append(indexesByReference[reference], index); !slices.Contains(payers, search.payer) {
			payers = append(payers, search.payer)
		}
	}
	query := client.EventQuery{Member: g.member, Limit: defaultInboxPage}
	err := g.scanPayments(ctx, query, time.Now().Add(-defaultSearchPeriod), payers, func(event *client.Event, decrypted iso20022.Details) {
		payment := g.describePayment(event, decrypted)
		for _, reference := range payment.GetReferences().ListNormalized() {
			for _, index := range indexesByReference[reference] {
				search := searches[index]
				isEligible := search.payer == event.From.Member && (search.isSpecific() || event.ItemKind == types.ItemHold)
				if isEligible && g.checkQuotation(search.quotation, payment, "") == nil {
					idLists[index] = appendMatch(idLists[index], event.ID)
				}
			}
		}
	})
	_, isIncomplete := errors.AsType[incompleteSearchError](err)
	matches := make([]searchMatch, len(searches))
	for index, ids := range idLists {
		if matches[index].isIncomplete = isIncomplete; len(ids) > 1 {
			matches[index].err = client.NewProblem(codeAmbiguousReference, "the payments %q agree with the message: quote the UETR, or the MsgId of the inbox", ids)
		} else if !isIncomplete || searches[index].isSpecific() {
			matches[index].id = cmp.Or(ids...)
		}
	}
	if isIncomplete {
		return matches, nil
	}
	return matches, err
}
