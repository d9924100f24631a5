package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"marlowe.example/marrow/client"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

const (
	// entriesPerPage is the API's limit.
	entriesPerPage = 10_000
	// backfillPollInterval is the delay between two requests for entries that the nodes are still fetching.
	backfillPollInterval = 200 * time.Millisecond
)

var errHistoryGap = errors.New("the entries are pruned")

// entrySearch passes a member's settled transfers to a payfile.RepeatSearch. It is safe for concurrent use.
type entrySearch struct {
	run      *paymentRun
	progress *rate.Sometimes
	// mutex guards gaps, search and causes.
	mutex sync.Mutex
	// gaps are the queries whose entries were unreadable. The member and each payee can have one.
	gaps   []client.EntryQuery
	search *payfile.RepeatSearch
	causes map[int]error
}

// searchEntries adds to causes, by index, why an unpaid row may repeat one of the member's settled transfers.
func (r *paymentRun) searchEntries(ctx context.Context, causes map[int]error) error {
	s := &entrySearch{run: r, progress: newThrottle(payProgressInterval), search: r.NewRepeatSearch(r.listUnpaidIndexes()), causes: causes}
	if s.search == nil {
		return nil
	}
	if err := s.matchEntries(ctx); err != nil {
		return err
	}
	return s.checkGaps(ctx)
}

// matchEntries reads the member's entries. A transfer is among those of its payee too. So if the former fill
// more than a page, it reads both concurrently, and ends with the one that is complete first.
func (s *entrySearch) matchEntries(ctx context.Context) error {
	query := client.EntryQuery{Member: s.run.member}
	var err error
	if query.Cursor, err = s.matchPage(ctx, query); err != nil || query.Cursor == "" {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	payeesResult := make(chan error, 1)
	go func() {
		err := s.matchPayees(ctx, query.Cursor)
		if err == nil {
			cancel()
		}
		payeesResult <- err
	}()
	err = s.matchPages(ctx, query)
	if cancel(); <-payeesResult == nil {
		return nil
	}
	return err
}

// matchPayees reads the entries of every payee before cursor.
func (s *entrySearch) matchPayees(ctx context.Context, cursor string) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for _, payee := range s.search.ListPayees() {
		if err := groupContext.Err(); err != nil {
			return errors.Join(err, group.Wait())
		}
		group.Go(func() error { return s.matchPages(groupContext, client.EntryQuery{Account: payee, Cursor: cursor}) })
	}
	return group.Wait()
}

func (s *entrySearch) matchPages(ctx context.Context, query client.EntryQuery) (err error) {
	for err == nil && query.Cursor != "" {
		s.progress.Do(func() {
			s.run.app.printNote("Checking for earlier payments: reading the entries before %s", query.Cursor)
		})
		query.Cursor, err = s.matchPage(ctx, query)
	}
	return err
}

// matchPage returns an empty nextCursor if no older entry can match.
func (s *entrySearch) matchPage(ctx context.Context, query client.EntryQuery) (nextCursor string, err error) {
	page, err := s.waitForPage(ctx, query)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, errHistoryGap) {
		s.gaps = append(s.gaps, query)
		return "", nil
	} else if err != nil {
		return "", err
	}
	s.run.connection.resetTimeout()
	for index := range page.Entries {
		if err := ctx.Err(); err != nil {
			return "", err
		}
		s.run.connection.resetTimeout()
		entry := &page.Entries[index]
		if entry.BlockTime.Before(s.search.StartTime) {
			return "", nil
		}
		if entry.Kind != types.EntryTransfer || entry.From.Member != s.run.member {
			continue
		}
		readDetails := func() ([]byte, error) { return s.run.paidDetails.decryptEntry(ctx, entry) }
		if err := s.search.MatchEntry(entry, readDetails, s.causes); err != nil {
			return "", err
		}
	}
	return page.NextCursor, nil
}

// waitForPage returns errHistoryGap only if every node answers that it has pruned the entries. While
// a node fetches them, each change of its missing heights restarts the timeout.
func (s *entrySearch) waitForPage(ctx context.Context, query client.EntryQuery) (*client.EntryList, error) {
	c, isSeen := s.run.connection, map[string]bool{}
	query.Limit = entriesPerPage
	var lastProblem *client.Problem
	for {
		page, err := c.ListEntriesBackward(ctx, query)
		problem, isProblem := errors.AsType[*client.Problem](err)
		switch {
		case ctx.Err() != nil && lastProblem != nil && lastProblem.IsBodyMissing:
			return nil, fmt.Errorf("%w; the check for earlier payments needs a block that the node and its peers lack, "+
				"so pass a --node that has it, or only nodes that prune it: %w", ctx.Err(), lastProblem)
		case ctx.Err() != nil && lastProblem != nil:
			return nil, fmt.Errorf("%w; the check for earlier payments needs entries that the node lacks, "+
				"so pass another --node or wait until it has them: %w", ctx.Err(), lastProblem)
		case !isProblem || ctx.Err() != nil:
			return page, err
		case problem.Code == client.CodePruned:
			return nil, errHistoryGap
		case problem.Code != client.CodeHistoryIncomplete:
			return nil, err
		}
		state := problem.Detail
		if status, err := c.GetStatus(ctx); err == nil && status.MissingIDs != nil {
			state += fmt.Sprintf(" (%d blocks are missing)", status.MissingIDs.BlockCount)
		}
		if lastProblem = problem; !isSeen[state] {
			isSeen[state] = true
			c.resetTimeout()
		}
		s.progress.Do(func() {
			s.run.app.printNote("Checking for earlier payments: waiting for the node's history: %s", state)
		})
		waitForDelay(ctx, backfillPollInterval)
	}
}
