package history

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

// ID runs have private hashes, so nodes cannot compare them. A node that prunes and
// keepsAllIDs also keeps each block's idList. Nodes that lack the block copy that
// list, and a lost ID run is rebuilt from it.
const (
	// idsPerPage and blocksPerPage bound the result of ReadIDPage to about 512 KiB.
	idsPerPage     = 1 << 15
	blocksPerPage  = 256
	maxCachedPages = 4
)

// idList has the digests of a block's leaves, or of a part of them. That of an unused secondary ID is zero.
type idList []types.IDDigest

func (l *idList) Code(c *codec.Coder) {
	codec.SliceFunc(c, (*[]types.IDDigest)(l), types.MaxLeavesPerBlock, func(id *types.IDDigest) { c.Fixed(id[:]) })
}

func listIDs(block *types.Block) (ids idList) {
	for item := range block.Items() {
		ids = append(ids, item.GetRecordedDigest())
	}
	return appendLaterDigests(ids, block)
}

// idLists has the lists of consecutive blocks.
type idLists []idList

func (l *idLists) Code(c *codec.Coder) { codec.Slice(c, (*[]idList)(l), blocksPerPage) }

func (l idLists) countIDs() (idCount int) {
	for _, list := range l {
		idCount += len(list)
	}
	return idCount
}

// idListStore stores and serves the lists.
type idListStore struct {
	*ownArchive
	// archivedPages caches the results of ReadIDPage that needed the archive, so that a
	// peer's retry succeeds even if the archive is slower than the peer's timeout.
	archivedPages *lru.Cache[IDPageRequest, []byte]
	// listingMutex serializes the writes.
	listingMutex sync.Mutex
}

// writeIDLists stores the lists of the heights from firstHeight on, except those that
// are stored. Their runs are segments that have only a layouts tree.
func (x *idListStore) writeIDLists(firstHeight uint64, lists idLists) error {
	x.listingMutex.Lock()
	defer x.listingMutex.Unlock()
	x.mutex.RLock()
	gaps := listHeights(x.manifest.runs[familyIDLists]).ListGaps(interval.New(firstHeight, firstHeight+uint64(len(lists))-1))
	x.mutex.RUnlock()
	for _, gap := range gaps {
		written, err := x.writeRun(gap, x.yield, func(writer *table.Writer, segment *run) error {
			tree := writer.NewTreeWriter()
			for height := gap.First; height <= gap.Last; height++ {
				tree.Append(table.Row{Key: height, Value: writer.WriteBytes(codec.Encode(&lists[height-firstHeight])).Pack()})
			}
			segment.layouts = tree.Finish()
			return nil
		})
		if err != nil {
			return err
		}
		x.editManifest(func() { x.insertRun(familyIDLists, written) })
	}
	return nil
}

// saveIDLists stores the lists of the blocks of group that are in the store.
func (x *idListStore) saveIDLists(group interval.Range) error {
	var lists idLists
	firstHeight, yield := group.First, x.newPacedYield()
	return visitNumbers(group, table.Forward, func(height uint64) error {
		block, err := x.source.ReadBlock(height)
		if err == nil {
			lists = append(lists, listIDs(block))
		} else if !isAbsent(err) {
			return err
		}
		if err == nil && height < group.Last && lists.countIDs() < x.options.limits.segmentItems {
			return yield()
		}
		err = x.writeIDLists(firstHeight, lists)
		firstHeight, lists = height+1, nil
		return err
	})
}

// findIDLists returns the retained run with the list of height, or nil.
func (x *idListStore) findIDLists(height uint64) *run {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, listed := range x.manifest.runs[familyIDLists] {
		if listed.heights.Contains(height) {
			return listed.retain()
		}
	}
	return nil
}

func (x *idListStore) readIDList(height uint64) (ids idList, _ error) {
	if stored := x.findIDLists(height); stored != nil {
		defer releaseRuns(stored)
		err := segmentPartition{stored, stored.file.Reader}.readValue(height, layoutPosition, &ids)
		return ids, x.checkDamage(err, stored)
	}
	block, err := x.source.ReadBlock(height)
	if err != nil {
		return nil, err
	}
	return listIDs(block), nil
}

// IDPageRequest names the IDs from the item at Start through the block at LastHeight.
type IDPageRequest struct {
	Start      Position
	LastHeight uint64
}

// Code defines the binary layout.
func (r *IDPageRequest) Code(c *codec.Coder) {
	c.Uint64(&r.Start.Height)
	c.Uint32(&r.Start.Index)
	c.Uint64(&r.LastHeight)
}

// ReadIDPage returns the first part of the requested IDs, from the disk or the archive. Every
// node that has them returns the same bytes. The result is read-only.
func (x *idListStore) ReadIDPage(request IDPageRequest) ([]byte, error) {
	if encoded, isCached := x.archivedPages.Get(request); isCached {
		return encoded, nil
	}
	var page, buffered idLists
	next, remainingCount, usesArchive := request.Start, idsPerPage, false
	for next.Height <= request.LastHeight && remainingCount > 0 && len(page) < blocksPerPage {
		if len(buffered) == 0 {
			ids, err := x.readIDList(next.Height)
			// A request to an archive that does not answer would delay the lookups of other peers.
			if buffered = (idLists{ids}); err != nil && x.options.Archive != nil && x.probeFailure.get() == nil {
				lastHeight := next.Height + min(request.LastHeight-next.Height, uint64(blocksPerPage-len(page)-1))
				usesArchive = true
				buffered, err = x.readArchivedIDLists(next.Height, lastHeight, int(next.Index)+remainingCount)
			}
			if err != nil {
				return nil, err
			}
		}
		ids := buffered[0][min(int(next.Index), len(buffered[0])):]
		ids = ids[:min(remainingCount, len(ids))]
		page, buffered = append(page, ids), buffered[1:]
		next, remainingCount = Position{Height: next.Height + 1}, remainingCount-len(ids)
	}
	encoded := codec.Encode(&page)
	if usesArchive {
		x.archivedPages.Add(request, encoded)
	}
	return encoded, nil
}

// readArchivedIDLists returns the lists from firstHeight on, until lastHeight or until they
// have idCount IDs. Those after the first list have at most one page of IDs, plus one block's.
func (x *idListStore) readArchivedIDLists(firstHeight, lastHeight uint64, idCount int) (idLists, error) {
	var headers []*types.Header
	for height := firstHeight; height <= lastHeight && idCount > 0; height++ {
		header, err := x.source.ReadHeader(height)
		if err != nil {
			return nil, err
		}
		headers, idCount = append(headers, header), min(idCount-int(header.OutcomeCount), idsPerPage)
	}
	lists := make(idLists, len(headers))
	reads, ctx := errgroup.WithContext(x.lifetime)
	reads.SetLimit(maxArchiveSearches)
	for index, header := range headers {
		if header.OutcomeCount == 0 {
			continue
		}
		reads.Go(func() error {
			block, err := x.options.Archive.ReadBlock(ctx, header)
			if x.checkBlockDamage(header.Height, err); err == nil {
				lists[index] = listIDs(block)
			} else if index > 0 && errors.Is(err, archive.ErrDamaged) {
				return nil // The disk may have this block or its list.
			}
			return err
		})
	}
	err := reads.Wait()
	for index, header := range headers {
		if len(lists[index]) != int(header.OutcomeCount) {
			if index == 0 {
				err = cmp.Or(err, fmt.Errorf("block %d does not have %d items", header.Height, header.OutcomeCount))
			}
			return lists[:index], err
		}
	}
	return lists, err
}
