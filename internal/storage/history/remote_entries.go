package history

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

const (
	// The pages of a scan grow from minEntriesPerQuery, because many scans end early.
	minEntriesPerQuery, maxEntriesPerQuery = 128, 2048
	// maxUnfilteredHeights bounds the blocks that a page of all accounts' entries reads.
	maxUnfilteredHeights = 4096
	maxBalancesPerQuery  = 1 << 15
)

// entriesQuery asks for the first entries of a scan.
type entriesQuery struct {
	scanQuery
	maxEntryCount uint32
}

func (q *entriesQuery) Code(c *codec.Coder) {
	isBackward := q.direction == table.Backward
	c.String(&q.Accounts.Member, types.MaxMemberNameBytes)
	c.Uint32(&q.Accounts.Number)
	c.Bool(&q.Accounts.IsWildcard)
	c.Bool(&q.selectsPenalties)
	c.Bool(&isBackward)
	q.bound.Code(c)
	q.heights.Code(c)
	if c.Uint32(&q.maxEntryCount); c.HasInput() || q.IncludesNotices {
		c.Bool(&q.IncludesNotices)
	}
	if q.direction = table.Forward; isBackward {
		q.direction = table.Backward
	}
	if q.maxEntryCount == 0 || q.maxEntryCount > maxEntriesPerQuery || q.limitHeights() != q.heights {
		c.Fail(fmt.Errorf("query for %d entries of the heights %v exceeds a limit", q.maxEntryCount, q.heights))
	}
}

func (q *entriesQuery) getKind() queryKind         { return queryEntries }
func (q *entriesQuery) getHeights() interval.Range { return q.heights }

// limitHeights returns the first part of the heights, in the scan's direction, that one query may cover.
func (q *scanQuery) limitHeights() interval.Range {
	switch {
	case q.Accounts.Member != "" || q.selectsPenalties || q.heights.Count() <= maxUnfilteredHeights:
		return q.heights
	case q.direction == table.Backward:
		return interval.New(q.heights.Last-maxUnfilteredHeights+1, q.heights.Last)
	}
	return interval.New(q.heights.First, q.heights.First+maxUnfilteredHeights-1)
}

// skipEntry makes the scan continue after entry.
func (q *scanQuery) skipEntry(entry *types.Entry) {
	if q.bound = (Position{entry.Height, entry.Index}); q.direction == table.Backward {
		q.heights.Last = entry.Height
	} else {
		q.bound.Index, q.heights.First = entry.Index+1, entry.Height
	}
}

// skipHeights makes the scan continue after its first heights.
func (q *scanQuery) skipHeights(heights interval.Range) {
	if q.direction == table.Backward {
		q.heights.Last = heights.First - 1
	} else {
		q.heights.First = heights.Last + 1
	}
}

// entryPage is the reply to an entriesQuery.
type entryPage struct {
	entries []types.Entry
	isFull  bool
}

func (p *entryPage) Code(c *codec.Coder) {
	codec.SliceFunc(c, &p.entries, maxEntriesPerQuery, func(entry *types.Entry) {
		c.Uint64(&entry.Height)
		c.Uint32(&entry.Index)
		c.String((*string)(&entry.Kind), math.MaxUint8)
		entry.From.Code(c)
		entry.To.Code(c)
		c.Uint64(&entry.Amount)
		c.String(&entry.ID, types.MaxIDBytes)
		c.String(&entry.Memo, math.MaxUint16)
		c.String((*string)(&entry.Details), types.MaxDetailsBytes)
		c.Fixed(entry.Key[:])
		entry.Validator.Code(c)
		c.Uint32(&entry.EvidenceIndex)
	})
	if c.Bool(&p.isFull); p.isFull && len(p.entries) == 0 {
		c.Fail(errors.New("a full page has no entry"))
	}
	// A page with only plain entries ends here.
	if c.HasInput() || slices.ContainsFunc(p.entries, func(entry types.Entry) bool { return entry.ItemKind != 0 }) {
		for index := range p.entries {
			codeExtendedFields(c, &p.entries[index])
		}
	}
}

func codeExtendedFields(c *codec.Coder, entry *types.Entry) {
	if c.Uint8((*uint8)(&entry.ItemKind)); entry.ItemKind == 0 {
		return
	}
	deadline := uint64(entry.Terms.Deadline)
	c.Uint8((*uint8)(&entry.Outcome))
	c.Uint64(&deadline)
	c.Uint8(&entry.Terms.Priority)
	c.Fixed(entry.Terms.ReasonCode[:])
	c.Uint64(&entry.FirstHeight)
	c.Uint32(&entry.FirstIndex)
	c.Bool(&entry.IsGrouped)
	entry.Terms.Deadline = types.Deadline(deadline)
}

func (q *entriesQuery) answer(x *Index) (codec.Value, error) {
	page, detailsBytes := new(entryPage), 0
	for entry, err := range x.newLocalScan(q.scanQuery) {
		if err != nil {
			return nil, err
		}
		page.entries, detailsBytes = append(page.entries, entry), detailsBytes+len(entry.Details)
		if page.isFull = len(page.entries) == int(q.maxEntryCount) || detailsBytes >= targetReplyBytes; page.isFull {
			break
		}
	}
	return page, nil
}

// newScan reads the pruned heights of query from the archive nodes, and the others from the index.
func (x *entryQueries) newScan(query scanQuery) iter.Seq2[types.Entry, error] {
	return func(yield func(types.Entry, error) bool) {
		s := splitScan{entryQueries: x, remaining: query, yield: yield, maxEntryCount: minEntriesPerQuery}
		s.remaining.heights = query.heights.Intersect(interval.New(1, x.includeHeight(query.heights.Last).Height))
		var err error
		for err == nil && !s.remaining.heights.IsEmpty() {
			err = s.scanNextPart()
		}
		if err != nil && !errors.Is(err, errScanStopped) {
			yield(types.Entry{}, err)
		}
	}
}

type splitScan struct {
	*entryQueries
	remaining     scanQuery
	yield         func(types.Entry, error) bool
	maxEntryCount uint32
}

func (s *splitScan) scanNextPart() error {
	part, remote := s.remaining, s.getRemoteHeights()
	if page, heights, isFound := (memberEntries{s.entryQueries}).readPage(part, int(s.maxEntryCount)); isFound {
		return s.yieldPage(&page, heights)
	}
	if start := getStart(part.heights, part.direction); remote.Contains(start) {
		part.heights = part.heights.Intersect(remote)
		part.heights = part.limitHeights()
		return s.scanRemotePage(part)
	}
	for _, local := range (interval.Set{}).Add(part.heights).Remove(remote) {
		if local.Contains(getStart(s.remaining.heights, part.direction)) {
			part.heights = local
		}
	}
	for entry, err := range s.newLocalScan(part) {
		if err != nil && s.getRemoteHeights() != remote {
			return nil // Pruning has overtaken the scan.
		} else if err != nil {
			return err
		}
		if s.remaining.skipEntry(&entry); !s.yield(entry, nil) {
			return errScanStopped
		}
	}
	s.remaining.skipHeights(part.heights)
	return nil
}

func (s *splitScan) scanRemotePage(part scanQuery) error {
	var page entryPage
	if err := s.fetchAgreed(&entriesQuery{part, s.maxEntryCount}, &page); err != nil {
		return err
	}
	return s.yieldPage(&page, part.heights)
}

// yieldPage takes the first entries of heights, which start the remaining scan.
func (s *splitScan) yieldPage(page *entryPage, heights interval.Range) error {
	for _, entry := range page.entries {
		if s.remaining.skipEntry(&entry); !s.yield(entry, nil) {
			return errScanStopped
		}
	}
	if s.maxEntryCount = min(4*s.maxEntryCount, maxEntriesPerQuery); !page.isFull {
		s.remaining.skipHeights(heights)
	}
	return nil
}

// balancesQuery asks for what ComputeBalances adds to the amounts of accountCount accounts.
type balancesQuery struct {
	first        types.Account
	accountCount uint32
	at           Position
	anchorHeight uint64
}

func (q *balancesQuery) Code(c *codec.Coder) {
	q.first.Code(c)
	c.Uint32(&q.accountCount)
	q.at.Code(c)
	c.Uint64(&q.anchorHeight)
	if q.accountCount > maxBalancesPerQuery {
		c.Fail(fmt.Errorf("query has %d accounts, the limit is %d", q.accountCount, maxBalancesPerQuery))
	}
}

func (q *balancesQuery) getKind() queryKind         { return queryBalances }
func (q *balancesQuery) getHeights() interval.Range { return interval.New(q.at.Height, q.anchorHeight) }

type amountList []uint64

func (l *amountList) Code(c *codec.Coder) {
	codec.SliceFunc(c, (*[]uint64)(l), maxBalancesPerQuery, c.Uint64)
}

func (q *balancesQuery) answer(x *Index) (codec.Value, error) {
	amounts := make(amountList, q.accountCount)
	return &amounts, x.computeLocalBalances(q.first, q.at, q.anchorHeight, amounts)
}

// ComputeBalances changes amounts, the balances of consecutive accounts from first
// on after the block at anchorHeight, to those before the entry position at.
func (x *entryQueries) ComputeBalances(first types.Account, at Position, anchorHeight uint64, amounts []uint64) error {
	if at.Height == 0 {
		at = Position{Height: 1}
	}
	for at.Height <= anchorHeight {
		lastHeight := memberEntries{x}.rewindBalances(first, at, anchorHeight, amounts)
		if lastHeight == 0 {
			break
		}
		at = Position{Height: lastHeight + 1}
	}
	// Each computation moves the anchor to the last remote height that it needs, and goes on from there.
	remote := x.getRemoteHeights()
	if at.Compare(Position{Height: anchorHeight + 1}) <= 0 {
		remote.Last = min(remote.Last, anchorHeight)
	}
	if anchorHeight < remote.Last {
		changes := make([]uint64, len(amounts))
		if err := x.addRemoteChanges(first, Position{Height: anchorHeight + 1}, remote, changes); err != nil {
			return err
		}
		for index := range amounts {
			amounts[index] -= changes[index]
		}
		anchorHeight = remote.Last
	}
	if at.Height > remote.Last {
		return x.computeLocalBalances(first, at, anchorHeight, amounts)
	}
	if err := x.computeLocalBalances(first, Position{Height: remote.Last + 1}, anchorHeight, amounts); err != nil {
		return err
	}
	return x.addRemoteChanges(first, at, remote, amounts)
}

// addRemoteChanges is ComputeBalances with the anchor at the last of remote.
func (x *entryQueries) addRemoteChanges(first types.Account, at Position, remote interval.Range, amounts []uint64) error {
	if at.Height < remote.First && x.options.Archive == nil {
		return x.explainFailure(at.Height, errNotIndexed)
	}
	for offset := 0; offset < len(amounts); offset += maxBalancesPerQuery {
		part, changes := amounts[offset:min(offset+maxBalancesPerQuery, len(amounts))], amountList(nil)
		q := &balancesQuery{first, uint32(len(part)), at, remote.Last}
		q.first.Number += uint32(offset)
		if err := x.fetchAgreed(q, &changes); err != nil {
			return err
		}
		for index := range min(len(part), len(changes)) {
			part[index] += changes[index]
		}
	}
	return nil
}
