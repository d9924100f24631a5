package broadcast

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/compression"
)

// Compressed transactions are the ID of their dictionary and one frame.
const dictionaryIDBytes = len(compression.DictionaryID{})

var errUnknownDictionary = errors.New("batch is compressed with an unknown dictionary")

// dictionaries has those of the last finalized blocks, newest first. Nodes finalize a block at
// different times, so they compress with the second, and accept all.
type dictionaries struct {
	recent [4]*compression.Dictionary
	cache  compression.Cache
}

func (d *dictionaries) addRegistry(registry *ledger.Registry) {
	newest := d.cache.GetDictionary(registry)
	copy(d.recent[1:], d.recent[:])
	d.recent[0] = newest
	if d.recent[1] == nil {
		d.recent[1] = newest
	}
}

// getCurrent returns nil before the first registry.
func (d *dictionaries) getCurrent() *compression.Dictionary { return d.recent[1] }

func (d *dictionaries) decompressTransactions(compressed []byte) ([]byte, error) {
	if len(compressed) < dictionaryIDBytes {
		return nil, fmt.Errorf("compressed batch has %d bytes, expected at least %d", len(compressed), dictionaryIDBytes)
	}
	index := slices.IndexFunc(d.recent[:], func(known *compression.Dictionary) bool {
		return known != nil && known.ID == compression.DictionaryID(compressed)
	})
	if index < 0 {
		return nil, errUnknownDictionary
	}
	transactions, err := d.recent[index].DecompressFrame(compressed[dictionaryIDBytes:])
	// Windows count the transactions, so padding would be held and relayed free of charge.
	if err == nil && len(compressed) > len(transactions) {
		return nil, fmt.Errorf("batch of %d bytes is compressed to %d", len(transactions), len(compressed))
	}
	return transactions, err
}
