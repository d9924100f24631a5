package broadcast

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/compression"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/types"
)

// The content of a compressed batch is the ID of its dictionary, its bundles if it has any, and one frame.
const dictionaryIDBytes = len(compression.DictionaryID{})

// literalKeyIndex precedes a key that the dictionary lacks.
const literalKeyIndex = math.MaxUint16

var errUnknownDictionary = errors.New("batch is compressed with an unknown dictionary")

// dictionary adds the nodes' transport keys, which are a third of an attestation.
type dictionary struct {
	*compression.Dictionary
	// idWithKeys replaces ID in a batch with bundles.
	idWithKeys compression.DictionaryID
	keys       []types.PublicKey
	keyIndexes map[types.PublicKey]uint16
}

func newDictionary(transactions *compression.Dictionary, nodes []ledger.Node) *dictionary {
	d := &dictionary{Dictionary: transactions, keyIndexes: map[types.PublicKey]uint16{}}
	content := resolver.Encoded(slices.Clone(transactions.ID[:]))
	for index, node := range nodes[:min(len(nodes), literalKeyIndex)] {
		d.keys, d.keyIndexes[node.TransportKey] = append(d.keys, node.TransportKey), uint16(index)
		content = append(content, node.TransportKey[:]...)
	}
	digest := types.HashInDomain("dictionary", &content)
	d.idWithKeys = compression.DictionaryID(digest[:])
	return d
}

func (d *dictionary) selectID(hasBundles bool) compression.DictionaryID {
	if hasBundles {
		return d.idWithKeys
	}
	return d.ID
}

// codeKey is a ledger.BundleList.CodeKey.
func (d *dictionary) codeKey(c *codec.Coder, key *types.PublicKey) {
	index, isListed := d.keyIndexes[*key]
	if !isListed {
		index = literalKeyIndex
	}
	switch c.Uint16(&index); {
	case index == literalKeyIndex:
		c.Fixed(key[:])
	case int(index) >= len(d.keys):
		c.Fail(fmt.Errorf("attestation has key index %d, and the dictionary %d keys", index, len(d.keys)))
	case c.IsDecoding():
		*key = d.keys[index]
	}
}

// compressContent returns the compressed form of message's bundles and transactions, or nil if it is no smaller.
// It overwrites buffer, which may be nil.
func (d *dictionary) compressContent(buffer []byte, message *batchMessage) []byte {
	hasBundles, sizeBytes := len(message.bundles) > 0, message.countContentBytes()
	id := d.selectID(hasBundles)
	compressed := append(slices.Grow(buffer[:0], sizeBytes), id[:]...)
	if hasBundles {
		compressed = codec.Append(compressed, &ledger.BundleList{Bundles: message.bundles, CodeKey: d.codeKey})
	}
	if compressed = d.AppendFrame(compressed, message.transactions); len(compressed) >= sizeBytes {
		return nil
	}
	return compressed
}

func (m *batchMessage) countContentBytes() int {
	return (&ledger.Batch{Bytes: m.transactions, Bundles: m.bundles}).CountBytes()
}

// splitBundles moves the bundles at the start of m.transactions to m.bundles. codeKey may be nil.
func (m *batchMessage) splitBundles(codeKey func(*codec.Coder, *types.PublicKey)) error {
	list := ledger.BundleList{CodeKey: codeKey}
	if err := codec.Decode(m.transactions, &list, (*resolver.Encoded)(&m.transactions)); err != nil {
		return err
	}
	if m.bundles = list.Bundles; len(m.bundles) == 0 {
		return errors.New("batch has an empty list of bundles")
	}
	return nil
}

// dictionaries has those of the last finalized blocks, newest first. Nodes finalize a block at
// different times, so they compress with the second, and accept all.
type dictionaries struct {
	recent [4]*dictionary
	cache  compression.Cache
	// buffer is reused for the compression of each own batch.
	buffer []byte
}

func (d *dictionaries) addRegistry(registry *ledger.Registry) {
	newest := d.recent[0]
	// The cache returns another dictionary after each revision of the registry.
	if transactions := d.cache.GetDictionary(registry); newest == nil || newest.Dictionary != transactions {
		newest = newDictionary(transactions, registry.Nodes())
	}
	copy(d.recent[1:], d.recent[:])
	d.recent[0] = newest
	if d.recent[1] == nil {
		d.recent[1] = newest
	}
}

// getCurrent returns nil before the first registry.
func (d *dictionaries) getCurrent() *dictionary { return d.recent[1] }

// decompressContent replaces the compressed content in message.transactions.
func (d *dictionaries) decompressContent(message *batchMessage, hasBundles bool) (err error) {
	compressed := message.transactions
	if len(compressed) < dictionaryIDBytes {
		return fmt.Errorf("compressed batch has %d bytes, expected at least %d", len(compressed), dictionaryIDBytes)
	}
	index := slices.IndexFunc(d.recent[:], func(known *dictionary) bool {
		return known != nil && known.selectID(hasBundles) == compression.DictionaryID(compressed)
	})
	if index < 0 {
		return errUnknownDictionary
	}
	if message.transactions = compressed[dictionaryIDBytes:]; hasBundles {
		if err := message.splitBundles(d.recent[index].codeKey); err != nil {
			return err
		}
	}
	message.transactions, err = d.recent[index].DecompressFrame(message.transactions)
	// Windows count the uncompressed form, so padding would be held and relayed free of charge.
	if sizeBytes := message.countContentBytes(); err == nil && len(compressed) > sizeBytes {
		return fmt.Errorf("batch of %d bytes is compressed to %d", sizeBytes, len(compressed))
	}
	return err
}
