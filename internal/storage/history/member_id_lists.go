package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

const (
	// A page of one member's IDs ends with the block that reaches one of these limits.
	memberIDsPerPage, itemsPerMemberPage = 1 << 15, 1 << 19
	blocksPerMemberPage                  = 4096
	// All archive nodes must end a page at the same block, so its requester limits the time that it takes. It asks
	// for twice as many blocks after a page that took under targetPageDuration, and for half after a longer one.
	// Only timeouts reduce them below firstPageBlocks, since the round trips alone can take that long.
	firstPageBlocks    = 32
	targetPageDuration = time.Second
)

// memberID is the first use of one of a member's IDs.
type memberID struct {
	digest   types.IDDigest
	position Position
}

func appendMemberIDs(ids []memberID, block *types.Block, member string) []memberID {
	for item := range block.Items() {
		if string(item.Member) == member && item.Outcome.IsFirstUse() {
			ids = append(ids, memberID{item.Digest(), Position{block.Header.Height, uint32(item.Index)}})
		}
	}
	return appendLaterIDs(ids, block.Results.Later, Position{block.Header.Height, uint32(len(block.Results.Outcomes))}, member)
}

// memberIDPage has all IDs of a member from the first height of a query through lastHeight.
type memberIDPage struct {
	lastHeight uint64
	ids        []memberID
}

func (p *memberIDPage) Code(c *codec.Coder) {
	c.Uint64(&p.lastHeight)
	codec.SliceFunc(c, &p.ids, memberIDsPerPage+types.MaxLeavesPerBlock, func(id *memberID) {
		c.Fixed(id.digest[:])
		id.position.Code(c)
	})
}

// memberIDsQuery asks for the first page of a member's IDs in heights.
type memberIDsQuery struct {
	member  string
	heights interval.Range
}

func (q *memberIDsQuery) Code(c *codec.Coder) {
	c.String(&q.member, types.MaxMemberNameBytes)
	q.heights.Code(c)
}

func (q *memberIDsQuery) getKind() queryKind         { return queryMemberIDs }
func (q *memberIDsQuery) getHeights() interval.Range { return q.heights }

func (q *memberIDsQuery) answer(x *Index) (codec.Value, error) {
	var headers []*types.Header
	lastHeight := min(q.heights.Last, q.heights.First+blocksPerMemberPage-1)
	for height, itemCount := q.heights.First, 0; height <= lastHeight && itemCount < itemsPerMemberPage; height++ {
		header, err := x.source.ReadHeader(height)
		if err != nil {
			return nil, err
		}
		headers, itemCount = append(headers, header), itemCount+int(header.OutcomeCount)
	}
	page, stepBlocks := &memberIDPage{lastHeight: q.heights.First - 1}, 1
	if q.heights.First <= x.source.PrunedHeight() && x.options.Random == nil {
		stepBlocks = maxArchiveSearches // A read of the archive mostly waits.
	}
	for step := range slices.Chunk(headers, stepBlocks) {
		lists, err := q.readLists(x, step)
		for index := 0; index < len(lists) && err == nil && len(page.ids) < memberIDsPerPage; index++ {
			page.ids, page.lastHeight = append(page.ids, lists[index]...), page.lastHeight+1
		}
		if err != nil || len(page.ids) >= memberIDsPerPage {
			return page, err
		}
	}
	return page, nil
}

// readLists returns the member's IDs in the block of each header, which it reads concurrently.
func (q *memberIDsQuery) readLists(x *Index, headers []*types.Header) ([][]memberID, error) {
	var reads errgroup.Group
	lists := make([][]memberID, len(headers))
	for index, header := range headers {
		if header.OutcomeCount > 0 {
			reads.Go(func() (err error) {
				lists[index], err = x.appendStoredMemberIDs(nil, header.Height, q.member)
				return err
			})
		}
	}
	return lists, reads.Wait()
}

// appendStoredMemberIDs appends the IDs of all members if an earlier release has left only the list of the block.
// A digest includes its member's name, so those of others match no lookup.
func (x *Index) appendStoredMemberIDs(ids []memberID, height uint64, member string) ([]memberID, error) {
	if height > x.source.PrunedHeight() {
		if listed, err := x.listMemberIDs(member, height); err == nil {
			return append(ids, listed...), nil
		}
	}
	block, err := x.ReadOwnBlock(height)
	if err == nil {
		return appendMemberIDs(ids, block, member), nil
	} else if x.getRole().Archived.Contains(height) {
		return nil, err
	}
	list, err := x.readIDList(height)
	for index, digest := range list {
		ids = append(ids, memberID{digest, Position{height, uint32(index)}})
	}
	return ids, err
}

// saveMemberIDList records that ids are all IDs of member in heights.
func (x *indexer) saveMemberIDList(member string, ids []memberID, heights interval.Range) error {
	if heights.IsEmpty() {
		return nil
	}
	var records table.Memory
	for index := range ids {
		key := x.manifest.hasher.hashID(&ids[index].digest)
		records.Insert([]table.Record{{Key: key, Value: ids[index].position.pack()}})
	}
	return x.flushMemberIDs(member, &records, heights)
}

// saveMemberIDs stores the own member's IDs of the blocks of group that are in the store,
// if an earlier release, or a flush for another member, has indexed them.
func (x *indexer) saveMemberIDs(group interval.Range) error {
	member, yield := x.followMember(), x.newPacedYield()
	x.mutex.RLock()
	gaps := x.manifest.memberIDHeights.ListGaps(group)
	x.mutex.RUnlock()
	for _, gap := range gaps {
		var ids []memberID
		firstHeight := gap.First
		err := visitNumbers(gap, table.Forward, func(height uint64) error {
			read := interval.New(firstHeight, height)
			switch block, err := x.source.ReadBlock(height); {
			case isAbsent(err):
				read.Last--
			case err != nil:
				return err
			default:
				ids = appendMemberIDs(ids, block, member)
				if height < gap.Last && len(ids) < x.options.limits.segmentItems {
					return yield()
				}
			}
			err := x.saveMemberIDList(member, ids, read)
			ids, firstHeight = nil, height+1
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// listMissingMemberIDs returns the heights of which no run has the own member's IDs. It requires mutex.
func (x *catalog) listMissingMemberIDs() interval.Set {
	return x.listIDHeights().Add(x.manifest.memberIDHeights...).ListGaps(interval.New(1, x.coverage.MissingIDHeight))
}

// memberIDImporter gets the own member's IDs of the blocks that the store lacks, as after a snapshot sync.
type memberIDImporter struct {
	*Index
	// ids are all of member in heights, and are not flushed yet.
	member  string
	heights interval.Range
	ids     []memberID
	// pageBlocks bounds the heights of the next query.
	pageBlocks uint64
}

// fetchPage returns a page of the first of heights, and adapts pageBlocks.
func (m *memberIDImporter) fetchPage(heights interval.Range) (page memberIDPage, err error) {
	q := &memberIDsQuery{m.member, interval.New(heights.First, min(heights.Last, heights.First+m.pageBlocks-1))}
	startTime := time.Now()
	if err = m.fetchAgreed(q, &page); err == nil && !q.heights.Contains(page.lastHeight) {
		err = fmt.Errorf("page of IDs ends at height %d, expected one of %v", page.lastHeight, q.heights)
	}
	switch isSlow := m.options.Random == nil && time.Since(startTime) > targetPageDuration; {
	case isSlow && err != nil:
		m.pageBlocks = max(q.heights.Count()/4, 1)
	case isSlow:
		m.pageBlocks = max((page.lastHeight-heights.First+1)/2, min(m.pageBlocks+1, firstPageBlocks))
	case err == nil:
		m.pageBlocks = min(2*m.pageBlocks, blocksPerMemberPage)
	}
	return page, err
}

// selectHeights returns the lowest missing heights.
func (m *memberIDImporter) selectHeights() (heights interval.Range, isDue bool) {
	missing, _ := m.source.ListMissing()
	absent := interval.Set(missing).Add(interval.New(1, m.source.PrunedHeight()))
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, gap := range m.listMissingMemberIDs() {
		for _, unstored := range absent {
			if unstored.Overlaps(gap) {
				return unstored.Intersect(gap), true
			}
		}
	}
	return heights, false
}

func (m *memberIDImporter) importPage() (hasProgress bool, err error) {
	if !m.getRole().HasArchiveNodes {
		return false, nil
	}
	heights, isDue := m.selectHeights()
	if !isDue {
		return false, m.flushPages()
	}
	member := m.followMember()
	if member == "" {
		return false, nil
	}
	if member != m.member || heights.First != m.heights.First || !heights.Contains(m.heights.Last+1) {
		if len(m.ids) > 0 || !m.heights.IsEmpty() {
			return true, m.flushPages()
		}
		m.member, m.heights = member, interval.New(heights.First, heights.First-1)
	}
	page, err := m.fetchPage(interval.New(m.heights.Last+1, heights.Last))
	if m.remote.memberImportFailure.set(err); err != nil {
		return false, cmp.Or(m.flushPages(), errors.Join(errNoSource, err))
	}
	m.ids, m.heights.Last = append(m.ids, page.ids...), page.lastHeight
	if page.lastHeight == heights.Last || len(m.ids) >= m.options.limits.segmentItems {
		return true, m.flushPages()
	}
	return true, m.yield()
}

func (m *memberIDImporter) flushPages() error {
	ids, heights := m.ids, m.heights
	m.ids, m.heights = nil, interval.New(1, 0)
	return m.saveMemberIDList(m.member, ids, heights)
}
