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

// splitTransfers returns the indexes of transfers in chunks that each fit in a transaction and in the next block.
func (c *Client) splitTransfers(ctx context.Context, transfers []types.Transfer) (chunks [][]int, err error) {
	maxItems, maxBytes := types.MaxItemsPerBlock, types.MaxTransactionBytes
	// One transfer fits in every block.
	if len(transfers) > 1 {
		protocol, err := c.GetProtocol(ctx)
		if err != nil {
			return nil, err
		}
		limits := map[string]*int{"max_block_transfers": &maxItems, "max_block_bytes": &maxBytes}
		for _, parameter := range protocol.Parameters {
			if limit := limits[parameter.Name]; limit != nil {
				value, err := strconv.Atoi(parameter.Value)
				if err != nil {
					return nil, fmt.Errorf("%w: parameter %s: %w", ErrInvalidResponse, parameter.Name, err)
				}
				*limit = min(*limit, value)
			}
		}
	}
	var item []byte
	chunkBytes, chunkItems := 0, 0
	for index := range transfers {
		item = transfers[index].AppendItem(item[:0])
		itemBytes := kindBytes + len(item) + transfers[index].Kind.MeasureTerms() + detailsLengthBytes + len(transfers[index].Details)
		for _, id := range transfers[index].SecondaryIDs.List() {
			itemBytes += kindBytes + 1 + len(id)
		}
		itemCount := transfers[index].CountItems()
		if index == 0 || len(chunks[len(chunks)-1]) == types.MaxTransfersPerTransaction ||
			chunkItems+itemCount > maxItems || chunkBytes+itemBytes > maxBytes {
			chunks, chunkBytes, chunkItems = append(chunks, nil), maxEnvelopeBytes, 0
		}
		chunkItems += itemCount
		chunks[len(chunks)-1], chunkBytes = append(chunks[len(chunks)-1], index), chunkBytes+itemBytes
	}
	return chunks, nil
}
