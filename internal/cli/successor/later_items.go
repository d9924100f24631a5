package successor

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"io"
	"iter"
	"strconv"
	"time"

	"marlowe.example/marrow/internal/base/safetext"
	"marlowe.example/marrow/types"
)

// The files of an export from which members reconcile.
const (
	// RepaymentsFile has one types.Transfer per line, in JSON. Unlike CSV, that alters no ID or memo.
	RepaymentsFile = "repayments.jsonl"
	ConflictsFile  = "conflicting-transfers.csv"
)

// laterOutcome merges the outcomes that one ID has on all branches.
type laterOutcome struct {
	// contentHash is that of the first settled item, or zero.
	contentHash [16]byte
	// isConflicting is set if a branch has rejected the ID, or two have settled different
	// content. The payer may then have paid under another ID, so the successor refuses this one.
	isConflicting bool
	// isExported is set if the successor's state includes an outcome of the ID.
	isExported bool
	isWritten  bool
}

type laterOutcomes map[types.IDDigest]laterOutcome

func (o laterOutcomes) addBlock(block *types.Block, isExported bool) {
	for item := range block.Items() {
		if item.Outcome == types.OutcomeDuplicate {
			continue
		}
		digest, fullHash := item.Digest(), sha256.Sum256(item.Bytes)
		merged, contentHash := o[digest], [16]byte(fullHash[:])
		if item.Outcome == types.OutcomeSettled && merged.contentHash == [16]byte{} {
			merged.contentHash = contentHash
		} else if item.Outcome != types.OutcomeSettled || merged.contentHash != contentHash {
			merged.isConflicting = true
		}
		merged.isExported = merged.isExported || isExported
		o[digest] = merged
	}
}

func (o laterOutcomes) listConflictingIDs() (digests []types.IDDigest) {
	for digest, merged := range o {
		if merged.isConflicting {
			digests = append(digests, digest)
		}
	}
	return digests
}

// settledItem is a transfer or an operation that a discarded block has settled.
type settledItem struct {
	types.RawItem
	header *types.Header
	source *Source
}

// isKeyRevokedElsewhere reports whether only another branch has revoked the key of item, which a thief may have signed.
func (b *Branches) isKeyRevokedElsewhere(item *settledItem) bool {
	member := string(item.Member)
	return b.revocations.HasKey(member, *item.Key) && !item.source.revocations.HasKey(member, *item.Key)
}

// scanSettledItems yields those of the sources from firstIndex to before endIndex. It ends after an error.
func (b *Branches) scanSettledItems(ctx context.Context, firstIndex, endIndex int) iter.Seq2[settledItem, error] {
	return func(yield func(settledItem, error) bool) {
		for index := firstIndex; index < endIndex; index++ {
			source := b.sources[index]
			for block, err := range source.readBlocks(ctx, b.commonHeights[index]+1, source.GetTipHeight()) {
				if err != nil {
					yield(settledItem{}, err)
					return
				}
				for item := range block.Items() {
					if item.Outcome == types.OutcomeSettled && !yield(settledItem{item.RawItem, &block.Header, source}, nil) {
						return
					}
				}
			}
		}
	}
}

// ItemCounts count the rows of a CSV file.
type ItemCounts struct {
	TransferCount  uint64 `json:"transfer_count"`
	OperationCount uint64 `json:"operation_count"`
}

// WriteLaterItems writes, as CSV, what the source at sourceIndex has settled in its discarded blocks.
func (b *Branches) WriteLaterItems(ctx context.Context, sourceIndex int, output io.Writer) (ItemCounts, error) {
	return b.writeCSV(output, b.scanSettledItems(ctx, sourceIndex, sourceIndex+1), func(*settledItem) bool { return true })
}

// WriteConflicts writes, as CSV, the discarded settlements for which another branch has another
// outcome or has revoked the key. It must follow WriteRepayments.
func (b *Branches) WriteConflicts(ctx context.Context, output io.Writer) (ItemCounts, error) {
	writtenItems := map[[2]string]bool{}
	return b.writeCSV(output, b.scanSettledItems(ctx, 0, len(b.sources)), func(item *settledItem) bool {
		merged := b.outcomes[item.Digest()]
		if !merged.isConflicting && (merged.isExported || merged.isWritten || !b.isKeyRevokedElsewhere(item)) {
			return false
		}
		key := [2]string{string(item.Member), string(item.Bytes)}
		isNew := !writtenItems[key]
		writtenItems[key] = true
		return isNew
	})
}

// WriteRepayments writes each discarded transfer once, unless the successor has it or a branch contradicts it.
// It must be called only once.
func (b *Branches) WriteRepayments(ctx context.Context, output io.Writer) (transferCount uint64, _ error) {
	encoder := json.NewEncoder(output)
	for item, err := range b.scanSettledItems(ctx, 0, len(b.sources)) {
		if err != nil {
			return 0, err
		}
		digest := item.Digest()
		merged := b.outcomes[digest]
		if item.IsOperation || merged.isConflicting || merged.isExported || merged.isWritten || b.isKeyRevokedElsewhere(&item) {
			continue
		}
		if err := encoder.Encode(item.Transfer()); err != nil {
			return 0, err
		}
		merged.isWritten, transferCount = true, transferCount+1
		b.outcomes[digest] = merged
	}
	return transferCount, nil
}

func (b *Branches) writeCSV(
	output io.Writer, items iter.Seq2[settledItem, error], isSelected func(*settledItem) bool,
) (counts ItemCounts, _ error) {
	genesis := b.sources[0].Genesis
	buffer := safetext.AppendCSVRecord(nil, "height", "block_time", "member", "id", "kind", "from", "to", "amount", "memo")
	for item, err := range items {
		if err != nil {
			return counts, err
		} else if !isSelected(&item) {
			continue
		}
		if _, err := output.Write(buffer); err != nil {
			return counts, err
		}
		height, member, id := strconv.FormatUint(item.header.Height, 10), string(item.Member), string(item.ID)
		blockTime := genesis.SlotEnd(item.header.Slot).Format(time.RFC3339Nano)
		if item.IsOperation {
			counts.OperationCount++
			kind := string(item.Operation().Kind)
			buffer = safetext.AppendCSVRecord(buffer[:0], height, blockTime, member, id, kind, "", "", "", "")
			continue
		}
		counts.TransferCount++
		transfer := item.Transfer()
		buffer = safetext.AppendCSVRecord(buffer[:0], height, blockTime, member, id, string(types.EntryTransfer),
			transfer.From.String(), transfer.To.String(), types.FormatAmount(transfer.Amount, genesis.Decimals), transfer.Memo)
	}
	_, err := output.Write(buffer)
	return counts, err
}
