package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// maxEventLineBytes covers the largest multiproof of apitypes.FinalOutcomes.
const maxEventLineBytes = 256 << 10

// disputedField marks an event of any type. It cannot occur inside a string, whose quotes are escaped.
var disputedField = []byte(`"disputed":true`)

var errStreamComplete = errors.New("stream is complete")

// eventHandler consumes the data of an event that the node of current has sent.
type eventHandler func(current *attempt, data []byte) error

// eventHandlers is keyed by the events' names.
type eventHandlers map[string]eventHandler

// decodeEvent adapts handle, whose errors end the stream.
func decodeEvent[T any](handle func(*T) error) eventHandler {
	return func(_ *attempt, data []byte) error {
		value := new(T)
		if err := json.Unmarshal(data, value); err != nil {
			return markInvalid(err)
		}
		if err := handle(value); err != nil {
			return permanentError{err}
		}
		return nil
	}
}

// WatchEntries calls handle once for each finalized entry that query selects, in
// order and across failovers, until ctx ends or handle fails. With Config.Genesis,
// it first checks each entry against query and against its proof.
// For an account or a member, it also compares the sum and the count of the entries with the state root every 64 blocks.
func (c *Client) WatchEntries(ctx context.Context, query EntryQuery, handle func(*Entry) error) error {
	return c.watchStream(ctx, "/v1/stream/entries?", query, handle)
}

// watchStream is WatchEntries for the stream at path, which may also have notices.
func (c *Client) watchStream(ctx context.Context, path string, query EntryQuery, handle func(*Entry) error) error {
	if path += query.encodeSelector(); c.auditsWatch(query) {
		query.Cursor, handle = rewindCursor(query.Cursor, handle)
	}
	return c.followVerified(ctx, newEntryScope(query), handle, func(ctx context.Context, handle func(*Entry) error) error {
		if c.auditsWatch(query) {
			return c.followAudited(ctx, path, query, handle)
		}
		return c.followStream(ctx, path, query.Cursor, eventHandlers{EventEntry: decodeEvent(handle), apitypes.EventNotice: decodeEvent(handle)})
	})
}

// WatchVotes calls handle for each vote after cursor ("" for all) that the node
// signs or sees, until ctx ends or handle fails. On another node, or one that has
// lost data, the stream restarts from the first vote: it repeats but never skips.
func (c *Client) WatchVotes(ctx context.Context, cursor string, handle func(*VoteEvent) error) error {
	return c.followStream(ctx, "/v1/stream/votes?", cursor, eventHandlers{EventVote: decodeEvent(handle)})
}

// StatementQuery selects an account's entries with From <= block time < To. A
// zero time leaves that end open.
type StatementQuery struct {
	Account types.Account
	// Member, in place of Account, selects all its accounts. The balances are then their sum.
	Member   string
	From, To time.Time
	// ProvesAbsentDetails is that of EntryQuery.
	ProvesAbsentDetails bool
}

// ReadStatement streams a statement in constant memory, across failovers. It
// calls handleOpening once, then handleEntry for each entry, which it checks as WatchEntries does.
// Among the entries of a block that have IsGrouped, the credits come first, so that no balance is negative.
// It fails if the statement contradicts query or the state root, or if its balances and entries do not reconcile.
// If both balances are proven, no entry is missing, except some whose sum is zero if the statement opens before protocol version 4.
func (c *Client) ReadStatement(ctx context.Context, query StatementQuery, handleOpening func(*StatementOpening) error, handleEntry func(*Entry) error) (*StatementClosing, error) {
	path, values := formatAccountPath(query.Account), url.Values{}
	if query.Member != "" {
		if query.Account != (types.Account{}) {
			return nil, fmt.Errorf("the query has both the account %v and the member %q, expected one", query.Account, query.Member)
		}
		path = formatMemberPath(query.Member)
	}
	for name, bound := range map[string]time.Time{"from": query.From, "to": query.To} {
		if !bound.IsZero() {
			values.Set(name, bound.UTC().Format(time.RFC3339Nano))
		}
	}
	var closing *StatementClosing
	check := &statementCheck{query: query, selector: buildSelector(query.Account, query.Member), genesis: c.config.Genesis}
	if c.verifiesEntries() {
		check.prover = &balanceProver{client: c, selector: check.selector, isSummed: true}
	}
	verifyOpening := prependCheck(check.checkOpening, func(opening *StatementOpening) error {
		if err := check.proveOpening(ctx, c, opening); err != nil {
			return err
		}
		return handleOpening(opening)
	})
	checkClosingAge := func(closing *StatementClosing) error { return check.checkClosingAge(ctx, closing) }
	handleEntry = prependCheck(check.checkEntry, handleEntry)
	scope := newEntryScope(EntryQuery{Account: query.Account, Member: query.Member, ProvesAbsentDetails: query.ProvesAbsentDetails})
	scope.defersGroupedDebits = true
	err := c.followVerified(ctx, scope, handleEntry, func(ctx context.Context, handleEntry func(*Entry) error) (err error) {
		closing, err = c.followStatement(ctx, path+"/statement?"+values.Encode(), verifyOpening, handleEntry, checkClosingAge)
		return err
	})
	if err == nil {
		err = markInvalid(check.checkClosing(closing))
	}
	if err == nil {
		err = check.proveClosing(ctx, c, closing)
	}
	if err != nil {
		return nil, err
	}
	return closing, nil
}

// prependCheck returns a handler that passes to handle only the events that check accepts.
func prependCheck[T any](check, handle func(*T) error) func(*T) error {
	return func(event *T) error {
		if err := check(event); err != nil {
			return markInvalid(err)
		}
		return handle(event)
	}
}

func (c *Client) followStatement(
	ctx context.Context, path string, handleOpening func(*StatementOpening) error, handleEntry func(*Entry) error, checkClosing func(*StatementClosing) error,
) (*StatementClosing, error) {
	// The opening is provisional if its node has not reached From, so it counts only with the next event.
	var opening *StatementOpening
	var closing *StatementClosing
	confirmOpening := func() error {
		if opening == nil {
			return nil
		}
		confirmed := opening
		opening = nil
		return handleOpening(confirmed)
	}
	err := c.followStream(ctx, path, "", eventHandlers{
		EventOpening: decodeEvent(func(event *StatementOpening) error {
			opening = event
			return nil
		}),
		EventEntry: decodeEvent(func(entry *Entry) error {
			if err := confirmOpening(); err != nil {
				return err
			}
			return handleEntry(entry)
		}),
		EventClosing: func(_ *attempt, data []byte) error {
			closing = new(StatementClosing)
			if err := json.Unmarshal(data, closing); err != nil {
				return markInvalid(err)
			}
			if err := checkClosing(closing); err != nil {
				return err
			}
			return permanentError{cmp.Or(confirmOpening(), errStreamComplete)}
		},
	})
	if errors.Is(err, errStreamComplete) {
		return closing, nil
	}
	return nil, err
}

// followStream reads the events at path, and reconnects from the last handled one, or from the start after an opening.
func (c *Client) followStream(ctx context.Context, path, cursor string, handlers eventHandlers) error {
	handlers[EventProblem] = func(_ *attempt, data []byte) error {
		problem := &Problem{IsRemote: true}
		if err := json.Unmarshal(data, problem); err != nil {
			return markInvalid(err)
		}
		return problem
	}
	return c.retry(ctx, func(current *attempt) error {
		r := request{path: path + "&cursor=" + url.QueryEscape(cursor), isUnproven: true}
		return c.send(ctx, current, r, func(body io.Reader, _ int64) error {
			return readEvents(body, func(name, id string, data []byte) error {
				if bytes.Contains(data, disputedField) {
					if err := c.handleDispute(0); err != nil {
						return err
					}
				}
				if handle := handlers[name]; handle != nil {
					if err := handle(current, data); err != nil {
						return err
					}
				}
				if id != "" && id != cursor && name != EventOpening {
					cursor, current.hasProgressed = id, true
				}
				return nil
			})
		})
	})
}

// readEvents passes each complete server-sent event to handle, until either fails.
func readEvents(body io.Reader, handle func(name, id string, data []byte) error) error {
	reader := bufio.NewReaderSize(body, maxEventLineBytes)
	var name, id string
	var data []byte
	for {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return fmt.Errorf("read event stream: %w", err)
		}
		line = bytes.TrimRight(line, "\r\n")
		if len(line) == 0 && name != "" {
			if err := handle(name, id, data); err != nil {
				return err
			}
			name, id, data = "", "", data[:0]
		}
		switch field, value, _ := bytes.Cut(line, []byte(": ")); string(field) {
		case "event":
			name = string(value)
		case "id":
			id = string(value)
		case "data":
			data = append(data[:0], value...)
		}
	}
}
