package client

import (
	"context"
	"fmt"
	"strconv"

	"marlowe.example/marrow/types"
)

// maxEnvelopeBytes bounds what a transaction with one signature has besides its transfers.
const maxEnvelopeBytes = 256

// detailsLengthBytes follow every transfer of a transaction in which one has details.
const detailsLengthBytes = 2

// kindBytes precede every item.
const kindBytes = 1

// chunkLimits bound a transaction so that it fits in the next block.
type chunkLimits struct{ maxItems, maxBytes int }

func (c *Client) fetchChunkLimits(ctx context.Context, transferCount int) (l chunkLimits, _ error) {
	l = chunkLimits{types.MaxItemsPerBlock, types.MaxTransactionBytes}
	// One transfer fits in every block.
	if transferCount > 1 {
		protocol, err := c.GetProtocol(ctx)
		if err != nil {
			return l, err
		}
		limits := map[string]*int{"max_block_transfers": &l.maxItems, "max_block_bytes": &l.maxBytes}
		for _, parameter := range protocol.Parameters {
			if limit := limits[parameter.Name]; limit != nil {
				value, err := strconv.Atoi(parameter.Value)
				if err != nil {
					return l, fmt.Errorf("%w: parameter %s: %w", ErrInvalidResponse, parameter.Name, err)
				}
				*limit = min(*limit, value)
			}
		}
	}
	return l, nil
}

// splitTransfers divides indexes, which are those of transfers, into chunks within the limits.
func (l chunkLimits) splitTransfers(transfers []types.Transfer, indexes []int) (chunks [][]int) {
	var item []byte
	chunkBytes, chunkItems := 0, 0
	for _, index := range indexes {
		item = transfers[index].AppendItem(item[:0])
		itemBytes := kindBytes + len(item) + transfers[index].Kind.MeasureTerms() + detailsLengthBytes + len(transfers[index].Details)
		for _, id := range transfers[index].SecondaryIDs.List() {
			itemBytes += kindBytes + 1 + len(id)
		}
		itemCount := transfers[index].CountItems()
		if len(chunks) == 0 || len(chunks[len(chunks)-1]) == types.MaxTransfersPerTransaction ||
			chunkItems+itemCount > l.maxItems || chunkBytes+itemBytes > l.maxBytes {
			chunks, chunkBytes, chunkItems = append(chunks, nil), maxEnvelopeBytes, 0
		}
		chunkItems += itemCount
		chunks[len(chunks)-1], chunkBytes = append(chunks[len(chunks)-1], index), chunkBytes+itemBytes
	}
	return chunks
}
