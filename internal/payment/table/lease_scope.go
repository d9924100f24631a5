package table

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/payment/iso20022"
)

// keyFilterHashCount is the number of bits that a key sets in a KeyFilter.
const keyFilterHashCount = 4

// KeyFilter is a Bloom filter of the keys by which a row can match a file's transfers. It fits in a memo.
// Runs of other releases read it, so its derivation must never change.
type KeyFilter [81]byte

// keyBits has the indexes of the bits that a key sets.
type keyBits [keyFilterHashCount]uint16

func (k *KeyFilter) computeBits(key string) (bits keyBits) {
	digest := sha256.Sum256([]byte(key))
	for index := range bits {
		bits[index] = uint16(binary.BigEndian.Uint32(digest[4*index:]) % uint32(8*len(k)))
	}
	return bits
}

func (k *KeyFilter) addKey(key string) {
	for _, bit := range k.computeBits(key) {
		k[bit/8] |= 1 << (bit % 8)
	}
}

func (k *KeyFilter) hasBits(bits keyBits) bool {
	return !slices.ContainsFunc(bits[:], func(bit uint16) bool { return k[bit/8]>>(bit%8)&1 == 0 })
}

// NewFullKeyFilter returns the filter that has every key.
func NewFullKeyFilter() KeyFilter { return KeyFilter(slices.Repeat([]byte{0xff}, len(KeyFilter{}))) }

// listFilterKeys returns keys of which a row shares one with each transfer that it may repeat. They cover both IDs of a payment.
func (f *File) listFilterKeys(index int, isPaid bool) []string {
	transfer := &f.Transfers[index]
	scope, ids := formatScope(transfer), []string{transfer.ID}
	if f.Message != nil && f.identities[index].hasTwoIDs() {
		ids = []string{f.identities[index].getPreferredID(), f.identities[index].fallbackID}
	}
	keys := slices.Clone(ids)
	if !isPaid {
		keys = append(keys, f.listImported(index, aliasReference)...)
		keys = append(keys, f.listReferenceIDs(index)...)
	}
	for _, id := range ids {
		for _, key := range listIDKeys(id, isPaid) {
			keys = append(keys, scope+key.text)
		}
	}
	if e := f.getExport(index); e != nil && e.fingerprint != (fingerprint{}) {
		exportKeys := e.listPaidKeys()
		if !isPaid {
			exportKeys = f.listExportKeys(index, e)
		}
		for _, key := range exportKeys {
			keys = append(keys, scope+string(key))
		}
	}
	return keys
}

// NeedsLease reports whether the transfer at index and one of another file can be one payment under two IDs.
// That excludes a row of CSV or of a workbook whose ID is a payment's reference, unless that is a UETR.
func (f *File) NeedsLease(index int) bool {
	return iso20022.IsUETR(f.Transfers[index].ID) || f.MayHaveOtherID(index)
}

// BuildKeyFilter returns the filter of the transfers at indexes.
func (f *File) BuildKeyFilter(indexes []int) (filter KeyFilter) {
	for position, full := 0, NewFullKeyFilter(); position < len(indexes) && filter != full; position++ {
		for _, key := range f.listFilterKeys(indexes[position], true) {
			filter.addKey(key)
		}
	}
	return filter
}

// NewKeyFilterTest returns a function that reports whether a row at indexes may repeat one of the transfers of filter.
// It hashes each row at most once, because a member can have thousands of leases.
func (f *File) NewKeyFilterTest(indexes []int) func(filter *KeyFilter) bool {
	var hashedKeys []keyBits
	return func(filter *KeyFilter) bool {
		for index := 0; ; index++ {
			for ; index == len(hashedKeys) && len(indexes) > 0; indexes = indexes[1:] {
				for _, key := range f.listFilterKeys(indexes[0], false) {
					hashedKeys = append(hashedKeys, filter.computeBits(key))
				}
			}
			if index == len(hashedKeys) || filter.hasBits(hashedKeys[index]) {
				return index < len(hashedKeys)
			}
		}
	}
}

// ComputeDigest returns the same value for two files only if concurrent runs give each of their payments the same ID.
func (f *File) ComputeDigest() uint64 {
	hasher := sha256.New()
	for index, transfer := range f.Transfers {
		if f.Message != nil {
			transfer.ID = fmt.Sprintf("%q %q", f.identities[index].references, f.identities[index].fallbackID)
		}
		_, _ = fmt.Fprintf(hasher, "%q %s %q\n", transfer.ID, formatScope(&transfer), transfer.Memo) // A hasher never fails.
	}
	return binary.BigEndian.Uint64(hasher.Sum(nil))
}
