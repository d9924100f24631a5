package successor

import (
	"context"
	"io"
	"strconv"
	"time"

	"marlowe.example/marrow/internal/base/safetext"
	"marlowe.example/marrow/internal/cli/audit"
	"marlowe.example/marrow/types"
)

// ItemCounts count the rows that WriteLaterItems wrote.
type ItemCounts struct {
	TransferCount  uint64 `json:"transfer_count"`
	OperationCount uint64 `json:"operation_count"`
}

// FindCommonHeight returns the highest height, up to maxHeight, below every block in
// which the sources differ.
func (s *Source) FindCommonHeight(other *Source, maxHeight uint64) (uint64, error) {
	forkHeight, err := audit.FindForkHeight(s.store, other.store)
	if forkHeight == 0 {
		return maxHeight, err
	}
	return min(forkHeight-1, maxHeight), nil
}

// WriteLaterItems writes, as CSV, the transfers and operations that the source settled
// above height. A successor from that height has none of them.
func (s *Source) WriteLaterItems(ctx context.Context, height uint64, output io.Writer) (counts ItemCounts, _ error) {
	buffer := safetext.AppendCSVRecord(nil, "height", "block_time", "member", "id", "kind", "from", "to", "amount", "memo")
	for block, err := range s.readBlocks(ctx, height+1, s.store.Tip().Header.Height) {
		if err != nil {
			return counts, err
		}
		if _, err := output.Write(buffer); err != nil {
			return counts, err
		}
		buffer = s.appendSettledItems(buffer[:0], block, &counts)
	}
	_, err := output.Write(buffer)
	return counts, err
}

func (s *Source) appendSettledItems(output []byte, block *types.Block, counts *ItemCounts) []byte {
	height, blockTime := strconv.FormatUint(block.Header.Height, 10), s.Genesis.SlotEnd(block.Header.Slot).Format(time.RFC3339Nano)
	for item := range block.Items() {
		switch member, id := string(item.Member), string(item.ID); {
		case item.Outcome != types.OutcomeSettled:
		case item.IsOperation:
			counts.OperationCount++
			output = safetext.AppendCSVRecord(output, height, blockTime, member, id, string(item.Operation().Kind), "", "", "", "")
		default:
			counts.TransferCount++
			transfer := item.Transfer()
			output = safetext.AppendCSVRecord(output, height, blockTime, member, id, string(types.EntryTransfer),
				transfer.From.String(), transfer.To.String(), types.FormatAmount(transfer.Amount, s.Genesis.Decimals), transfer.Memo)
		}
	}
	return output
}
