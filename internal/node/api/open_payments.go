package api

import (
	"context"
	"fmt"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

const openPaymentCursorFormat = "%d.%d.%d.%d"

type openPaymentsInput struct {
	Account    string `query:"account" required:"true" doc:"An account such as acme/17, or all of acme/*"`
	Kind       string `query:"kind" required:"true" enum:"hold,queued_transfer"`
	IsIncoming bool   `query:"incoming" doc:"Lists the payments to the accounts, instead of those from them"`
	Cursor     string `query:"cursor" doc:"The next_cursor of the previous page"`
	Limit      int    `query:"limit" default:"1000" minimum:"1" maximum:"10000"`
}

func (s *entryServer) formatOpenPaymentCursor(cursor *ledger.OpenPaymentCursor) string {
	if cursor == nil {
		return ""
	}
	return fmt.Sprintf(openPaymentCursorFormat, cursor.Number, cursor.Priority, cursor.FirstHeight, cursor.FirstIndex) + s.cursorSuffix
}

func (s *entryServer) parseOpenPaymentQuery(input *openPaymentsInput) (query ledger.OpenPaymentQuery, err error) {
	query = ledger.OpenPaymentQuery{IsIncoming: input.IsIncoming, Limit: input.Limit}
	if err := query.Kind.UnmarshalText([]byte(input.Kind)); err != nil {
		return query, newInvalidRequest("%v", err)
	}
	if input.Cursor != "" {
		after := new(ledger.OpenPaymentCursor)
		_, err := fmt.Sscanf(input.Cursor, openPaymentCursorFormat, &after.Number, &after.Priority, &after.FirstHeight, &after.FirstIndex)
		if query.After = after; err != nil || s.formatOpenPaymentCursor(after) != input.Cursor {
			return query, newInvalidRequest("cursor is %.64q, expected a next_cursor of this list", input.Cursor)
		}
	}
	query.Accounts, err = s.parseSelector(input.Account)
	return query, err
}

func (s *entryServer) listOpenPayments(ctx context.Context, input *openPaymentsInput) (*apitypes.OpenPaymentList, error) {
	query, err := s.parseOpenPaymentQuery(input)
	if err != nil {
		return nil, err
	}
	page, err := s.config.Ledger.ListOpenPayments(query)
	if err == nil {
		err = s.waitForHeight(ctx, page.Registry.Height)
	}
	if err != nil {
		return nil, err
	}
	list := &apitypes.OpenPaymentList{AtBlock: s.describeBlock(page.Registry.Height, page.Registry.Slot), Payments: []apitypes.Entry{}}
	list.MemberOpenCount = page.MemberOpenCount
	payments := make([]*types.OpenPayment, len(page.Payments))
	for index := range payments {
		payments[index] = &page.Payments[index].OpenPayment
	}
	var timed timedEntry
	detailsBytes := 0
	for opening, err := range s.config.History.ScanOpenings(payments) {
		if err == nil {
			err = s.setTimedEntry(&timed, &opening)
		}
		if err != nil {
			return nil, err
		}
		list.Payments, detailsBytes = append(list.Payments, s.describeEntry(&timed)), detailsBytes+len(opening.Details)
		if detailsBytes >= maxPageDetailsBytes && len(list.Payments) < len(payments) {
			page.Next = query.BuildCursor(&page.Payments[len(list.Payments)-1])
			break
		}
	}
	list.NextCursor = s.formatOpenPaymentCursor(page.Next)
	return list, nil
}
