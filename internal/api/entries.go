package api

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strconv"
	"strings"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/history"
	"marlowe.example/marrow/types"
)

// EntryFilter is exported because Huma skips unexported embedded structs.
type EntryFilter struct {
	Account string `query:"account" doc:"Selects the entries that debit or credit this account, such as acme/17"`
	Cursor  string `query:"cursor" doc:"Selects the entries after HEIGHT:INDEX, after block HEIGHT, or after the latest block"`
}

// EntryPage is exported because Huma skips unexported embedded structs.
type EntryPage struct {
	EntryFilter
	Limit int `query:"limit" default:"1000" minimum:"1" maximum:"10000"`
}

// parseEntryCursor returns the first position after cursor.
func (s *Server) parseEntryCursor(cursor string) (history.Position, error) {
	if cursor == apitypes.CursorLatest {
		return history.Position{Height: s.config.History.Coverage().Height + 1}, nil
	}
	heightText, indexText, hasIndex := strings.Cut(cmp.Or(cursor, "0"), ":")
	// The bit sizes leave room to add 1.
	height, heightErr := strconv.ParseUint(heightText, 10, 63)
	index, indexErr := strconv.ParseUint(indexText, 10, 31)
	switch {
	case heightErr != nil || hasIndex && indexErr != nil:
		return history.Position{}, apitypes.NewProblem(apitypes.CodeInvalidRequest, "cursor is %.64q, expected HEIGHT:INDEX, HEIGHT or %s", cursor, apitypes.CursorLatest)
	case hasIndex && height > 0:
		return history.Position{Height: height, Index: uint32(index) + 1}, nil
	default:
		return history.Position{Height: height + 1}, nil
	}
}

// parseFilter returns the selected account, or nil for all, and the first position.
func (s *Server) parseFilter(filter EntryFilter) (*types.Account, history.Position, error) {
	from, err := s.parseEntryCursor(filter.Cursor)
	if err != nil || filter.Account == "" {
		return nil, from, err
	}
	account, err := types.ParseAccount(filter.Account)
	if err != nil {
		return nil, from, apitypes.NewProblem(apitypes.CodeInvalidRequest, "%v", err)
	}
	_, err = s.config.Ledger.Balance(account)
	return &account, from, err
}

// timedEntry is an entry with its block's time.
type timedEntry struct {
	types.Entry
	at apitypes.AtBlock
}

// scanEntries is history's ScanEntries with block times.
func (s *Server) scanEntries(account *types.Account, from history.Position, lastHeight uint64) iter.Seq2[*timedEntry, error] {
	return func(yield func(*timedEntry, error) bool) {
		var current timedEntry
		for entry, err := range s.config.History.ScanEntries(account, from, lastHeight) {
			if current.Entry = entry; err == nil && current.at.Height != entry.Height {
				current.at, err = s.readBlockTime(entry.Height)
			}
			if !yield(&current, err) {
				return
			}
		}
	}
}

func (s *Server) describeEntry(entry *timedEntry) apitypes.Entry {
	described := apitypes.Entry{
		AtBlock: entry.at, Index: entry.Index, Cursor: strconv.FormatUint(entry.Height, 10) + ":" + strconv.FormatUint(uint64(entry.Index), 10),
		Kind: entry.Kind, From: entry.From, To: entry.To, Amount: s.formatAmount(entry.Amount), ID: entry.ID, Memo: entry.Memo, Key: entry.Key,
	}
	if entry.Kind != types.EntryTransfer {
		described.Validator = new(entry.Validator)
	}
	if entry.Kind == types.EntryPenalty {
		described.EvidenceIndex = new(entry.EvidenceIndex)
	}
	return described
}

// readEntryPage returns a page of the entries from firstHeight through the block last.
func (s *Server) readEntryPage(page *EntryPage, firstHeight uint64, last apitypes.AtBlock) (*apitypes.EntryList, error) {
	account, from, err := s.parseFilter(page.EntryFilter)
	if err != nil {
		return nil, err
	}
	from = slices.MaxFunc([]history.Position{from, {Height: firstHeight}}, history.Position.Compare)
	list := &apitypes.EntryList{AtBlock: last, Entries: []apitypes.Entry{}}
	for entry, err := range s.scanEntries(account, from, last.Height) {
		if err != nil {
			return nil, err
		}
		if len(list.Entries) == page.Limit {
			list.NextCursor = list.Entries[page.Limit-1].Cursor
			break
		}
		list.Entries = append(list.Entries, s.describeEntry(entry))
	}
	return list, nil
}

func (s *Server) listEntries(_ context.Context, page *EntryPage) (*apitypes.EntryList, error) {
	coverage := s.config.History.Coverage()
	return s.readEntryPage(page, 1, s.describeBlock(coverage.Height, coverage.Slot))
}

type blockEntriesInput struct {
	HeightPath
	EntryPage
}

func (s *Server) listBlockEntries(ctx context.Context, input *blockEntriesInput) (*apitypes.EntryList, error) {
	if err := s.checkFinalized(ctx, input.Height); err != nil {
		return nil, err
	}
	at, err := s.readBlockTime(input.Height)
	if err != nil {
		return nil, err
	}
	return s.readEntryPage(&input.EntryPage, input.Height, at)
}

type entryStreamInput struct {
	EntryFilter
	Resumption
}

func (s *Server) streamEntries(stream *eventStream, input *entryStreamInput) error {
	account, from, err := s.parseFilter(EntryFilter{Account: input.Account, Cursor: cmp.Or(input.LastEventID, input.Cursor)})
	if err != nil {
		return err
	}
	for {
		coverage := s.config.History.Coverage()
		for entry, err := range s.scanEntries(account, from, coverage.Height) {
			if err == nil {
				described := s.describeEntry(entry)
				err = stream.sendEvent(apitypes.EventEntry, described.Cursor, &described)
			}
			if err != nil {
				return err
			}
		}
		// A cursor from a node that is ahead must not move back.
		if next := (history.Position{Height: coverage.Height + 1}); from.Compare(next) <= 0 {
			from = next
			if err := stream.sendEvent(apitypes.EventProgress, strconv.FormatUint(coverage.Height, 10), s.describeBlock(coverage.Height, coverage.Slot)); err != nil {
				return err
			}
		}
		if err := stream.waitUntil(func(ctx context.Context) error { return s.config.History.WaitForHeight(ctx, from.Height) }); err != nil {
			return err
		}
	}
}
