package client

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"marlowe.example/marrow/types"
)

// entryScope is what a query allows of the next entry in its answer.
type entryScope struct {
	selector             types.AccountSelector
	minHeight, maxHeight uint64
	// entryOrder has entry indexes, and leafOrder those of the outcome tree.
	entryOrder, leafOrder                positionOrder
	provesAbsentDetails, includesNotices bool
	// defersGroupedDebits is set for a statement, which lists them after the credits of their group.
	defersGroupedDebits bool
	// openDetails has the hashes of the proven details of open payments, by their leaves. It is nil if no later outcome can follow.
	openDetails map[itemPosition]types.Hash
	// resumedHeight is that of findResumedHeight.
	resumedHeight uint64
}

// positionOrder checks that positions ascend, except that deferred ones form a second ascending sequence in their group.
type positionOrder struct{ last, lastUngrouped, lastDeferred itemPosition }

// advance reports whether position may come next. No position can be both deferred, and grouped without being deferred.
func (o *positionOrder) advance(position itemPosition, isGrouped, isDeferred bool) (isInOrder bool) {
	if isInOrder = position.isAfter(o.lastUngrouped); isDeferred {
		isInOrder, o.lastDeferred = isInOrder && position.isAfter(o.lastDeferred) && position.height >= o.last.height, position
		return isInOrder
	}
	isInOrder = isInOrder && position.isAfter(o.last) && position.isAfter(o.lastDeferred)
	if o.last = position; !isGrouped {
		o.lastUngrouped = position
	}
	return isInOrder
}

// advanceOrder applies order.advance to the position of entry.
func (s *entryScope) advanceOrder(order *positionOrder, entry *Entry, position itemPosition) (isInOrder bool) {
	isDeferred := s.defersGroupedDebits && entry.IsGrouped && s.selector.IsDebited(entry.From, entry.To)
	return order.advance(position, entry.IsGrouped, isDeferred)
}

func buildSelector(account types.Account, member string) types.AccountSelector {
	if member != "" {
		return types.SelectMember(member)
	}
	return types.SelectAccount(account)
}

// newEntryQuery is the inverse of buildSelector.
func newEntryQuery(selector types.AccountSelector) EntryQuery {
	if selector.IsWildcard {
		return EntryQuery{Member: selector.Member}
	}
	return EntryQuery{Account: selector.Account()}
}

func newEntryScope(query EntryQuery) *entryScope {
	return &entryScope{
		selector: buildSelector(query.Account, query.Member), maxHeight: math.MaxUint64,
		entryOrder: positionOrder{lastUngrouped: parseCursor(query.Cursor)}, includesNotices: query.includesNotices,
		openDetails:         map[itemPosition]types.Hash{},
		provesAbsentDetails: query.ProvesAbsentDetails, resumedHeight: findResumedHeight(query.Cursor),
	}
}

// findResumedHeight returns the block after a cursor that names no entry, or else 0. A watch skips that block's
// entries by their indexes, which a receipt proves only together with the block's number of penalties.
func findResumedHeight(cursor string) uint64 {
	if position := parseCursor(cursor); position.index == math.MaxUint32 {
		return position.height + 1
	}
	return 0
}

// parseCursor returns the last position that cursor excludes. Its height is 0 if cursor names none.
func parseCursor(cursor string) itemPosition {
	position, _, _ := strings.Cut(cursor, "-")
	heightText, indexText, _ := strings.Cut(position, ":")
	height, err := strconv.ParseUint(heightText, 10, 64)
	if err != nil {
		return itemPosition{}
	}
	index, err := strconv.ParseUint(indexText, 10, 32)
	if err != nil {
		index = math.MaxUint32
	}
	return itemPosition{height, uint32(index)}
}

func (p itemPosition) isAfter(other itemPosition) bool {
	return cmp.Or(cmp.Compare(p.height, other.height), cmp.Compare(p.index, other.index)) > 0
}

// acceptEntry makes the checks that need no proof, and advances entryOrder.
func (s *entryScope) acceptEntry(entry *Entry) error {
	position := itemPosition{entry.Height, entry.Index}
	switch {
	case !s.selector.Matches(entry.From) && !s.selector.Matches(entry.To):
		return fmt.Errorf("entry %.48q is from %v to %v, expected one of %v", entry.Cursor, entry.From, entry.To, s.selector)
	case parseCursor(entry.Cursor) != position:
		return fmt.Errorf("entry %.48q has the height %d and the index %d", entry.Cursor, entry.Height, entry.Index)
	case !isWellFormed(entry) || (entry.Kind == types.EntryNotice && !s.includesNotices):
		return fmt.Errorf("entry %.48q has the kind %.32q with the item kind %v and the status %.32q", entry.Cursor, entry.Kind, entry.ItemKind, entry.Status)
	case !s.advanceOrder(&s.entryOrder, entry, position) || entry.Height < s.minHeight || entry.Height > s.maxHeight:
		return fmt.Errorf("entry %.48q is repeated, out of order or outside the requested range", entry.Cursor)
	}
	return nil
}
