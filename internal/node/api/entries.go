package api

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strconv"
	"strings"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

// maxPageDetailsBytes ends a page before its limit of entries, each of which can have 32 KiB of details.
const maxPageDetailsBytes = 2 << 20

// EntryFilter is exported because Huma skips unexported embedded structs.
type EntryFilter struct {
	Account string `query:"account" doc:"Selects the entries that debit or credit this account, such as acme/17, or any of acme/*"`
	Cursor  string `query:"cursor" doc:"Selects the entries after HEIGHT:INDEX, after block HEIGHT, or after the latest block"`
}

// EntryPage is exported because Huma skips unexported embedded structs.
type EntryPage struct {
	EntryFilter
	TimeRange
	Limit int    `query:"limit" default:"1000" minimum:"1" maximum:"10000"`
	Order string `query:"order" default:"ascending" enum:"ascending,descending" doc:"With descending, cursor selects the entries before HEIGHT:INDEX, or through block HEIGHT"`

	includesNotices bool
}

// formatBlockCursor returns the cursor after the block at height.
func (s *Server) formatBlockCursor(height uint64) string {
	return strconv.FormatUint(height, 10) + s.cursorSuffix
}

// parseEntryCursor returns the first position after cursor.
func (s *Server) parseEntryCursor(cursor string) (history.Position, error) {
	if cursor == apitypes.CursorLatest {
		return history.Position{Height: s.config.History.Coverage().Height + 1}, nil
	}
	position, _, _ := strings.Cut(cursor, "-")
	if isStart := cursor == "" || cursor == "0"; !isStart && cursor != position+s.cursorSuffix {
		return history.Position{}, newInvalidRequest("cursor %.64q is not of this network, whose cursors have the form "+
			"HEIGHT:INDEX%s; heights restart on a successor network, so start there without a cursor", cursor, s.cursorSuffix)
	}
	heightText, indexText, hasIndex := strings.Cut(cmp.Or(position, "0"), ":")
	// The bit sizes keep an addition of 1 from overflowing.
	height, heightErr := strconv.ParseUint(heightText, 10, 63)
	index, indexErr := strconv.ParseUint(indexText, 10, 31)
	switch {
	case heightErr != nil || (hasIndex && indexErr != nil):
		return history.Position{}, apitypes.NewProblem(apitypes.CodeInvalidRequest, "cursor is %.64q, expected HEIGHT:INDEX, HEIGHT or %s", cursor, apitypes.CursorLatest)
	case hasIndex && height > 0:
		return history.Position{Height: height, Index: uint32(index) + 1}, nil
	default:
		return history.Position{Height: height + 1}, nil
	}
}

// parseSelector returns the selector of existing accounts, or of all if text is empty.
func (s *Server) parseSelector(text string) (types.AccountSelector, error) {
	if text == "" {
		return types.AccountSelector{}, nil
	}
	selector, err := types.ParseAccountSelector(text)
	if err != nil {
		return selector, newInvalidRequest("%v", err)
	}
	return selector, s.checkSelector(selector)
}

// timedEntry is an entry with its block's time.
type timedEntry struct {
	types.Entry
	at apitypes.AtBlock
}

// addBlockTimes yields entries with their blocks' times. It reuses the yielded value.
func (s *Server) addBlockTimes(entries iter.Seq2[types.Entry, error]) iter.Seq2[*timedEntry, error] {
	return func(yield func(*timedEntry, error) bool) {
		var current timedEntry
		for entry, err := range entries {
			if err == nil {
				err = s.setTimedEntry(&current, &entry)
			}
			if !yield(&current, err) {
				return
			}
		}
	}
}

// setTimedEntry replaces current. It reads a block's time only if the height changes.
func (s *Server) setTimedEntry(current *timedEntry, entry *types.Entry) (err error) {
	if current.Entry = *entry; current.at.Height != entry.Height {
		current.at, err = s.readBlockTime(entry.Height)
	}
	return err
}

func (s *Server) describeEntry(entry *timedEntry) apitypes.Entry {
	described := apitypes.Entry{
		AtBlock: entry.at, Index: entry.Index,
		Cursor: strconv.FormatUint(entry.Height, 10) + ":" + strconv.FormatUint(uint64(entry.Index), 10) + s.cursorSuffix,
		Kind:   entry.Kind, From: entry.From, To: entry.To, Amount: s.formatAmount(entry.Amount),
		ID: entry.ID, Memo: entry.Memo, Details: entry.Details, Key: entry.Key,
		ItemKind: entry.ItemKind, Terms: entry.Terms, FirstHeight: entry.FirstHeight, FirstIndex: entry.FirstIndex, IsGrouped: entry.IsGrouped,
	}
	if entry.ItemKind != 0 {
		described.Status = entry.Outcome.Status()
	} else if entry.Kind != types.EntryTransfer {
		described.Validator = new(entry.Validator)
	}
	if entry.Kind == types.EntryPenalty {
		described.EvidenceIndex = new(entry.EvidenceIndex)
	}
	return described
}

// scanPage yields the entries that page selects from firstHeight through lastHeight.
func (s *entryServer) scanPage(page *EntryPage, firstHeight, lastHeight uint64) (iter.Seq2[types.Entry, error], error) {
	selector, selectorErr := s.parseSelector(page.Account)
	position, cursorErr := s.parseEntryCursor(page.Cursor)
	firstInRange, lastHeight, rangeErr := s.findHeights(page.TimeRange, lastHeight)
	if err := cmp.Or(selectorErr, cursorErr, rangeErr); err != nil {
		return nil, err
	}
	start, end := history.Position{Height: max(firstHeight, firstInRange)}, history.Position{Height: lastHeight + 1}
	selection := history.Selection{Accounts: selector, IncludesNotices: page.includesNotices}
	if page.Order == "ascending" {
		return s.config.History.ScanForward(selection, slices.MaxFunc([]history.Position{position, start}, history.Position.Compare), lastHeight), nil
	}
	if page.Cursor != "" {
		// An entry's cursor excludes that entry in both directions.
		position.Index = max(position.Index, 1) - 1
		end = slices.MinFunc([]history.Position{position, end}, history.Position.Compare)
	}
	return s.config.History.ScanBackward(selection, end, start.Height), nil
}

// readEntryPage returns a page of the entries from firstHeight through the block last.
func (s *entryServer) readEntryPage(page *EntryPage, firstHeight uint64, last apitypes.AtBlock) (*apitypes.EntryList, error) {
	entries, err := s.scanPage(page, firstHeight, last.Height)
	if err != nil {
		return nil, err
	}
	list := &apitypes.EntryList{AtBlock: last, Entries: []apitypes.Entry{}}
	detailsBytes := 0
	for entry, err := range s.addBlockTimes(entries) {
		if err != nil && len(list.Entries) == 0 {
			return nil, err
		}
		// After an error, such as for pruned history, the next page reports it.
		if err != nil || len(list.Entries) == page.Limit || detailsBytes >= maxPageDetailsBytes {
			list.NextCursor = list.Entries[len(list.Entries)-1].Cursor
			break
		}
		list.Entries = append(list.Entries, s.describeEntry(entry))
		detailsBytes += len(entry.Details)
	}
	return list, nil
}

func (s *entryServer) listEntries(_ context.Context, page *EntryPage) (*apitypes.EntryList, error) {
	coverage := s.config.History.Coverage()
	return s.readEntryPage(page, 1, s.describeBlock(coverage.Height, coverage.Slot))
}

func (s *entryServer) listEvents(ctx context.Context, page *EntryPage) (*apitypes.EntryList, error) {
	page.includesNotices = true
	return s.listEntries(ctx, page)
}

type blockEntriesInput struct {
	HeightPath
	EntryPage
}

func (s *entryServer) listBlockEntries(ctx context.Context, input *blockEntriesInput) (*apitypes.EntryList, error) {
	at, err := s.readFinalizedBlockTime(ctx, input.Height)
	if err != nil {
		return nil, err
	}
	return s.readEntryPage(&input.EntryPage, input.Height, at)
}
