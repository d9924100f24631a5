package ledger

import (
	"encoding/binary"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// accountKey has the index of a member in the registry, and then an account's number in 32 bits.
type accountKey uint64

func newAccountKey(memberIndex, number uint32) accountKey {
	return accountKey(memberIndex)<<32 | accountKey(number)
}

func (k accountKey) getMemberIndex() uint32 { return uint32(k >> 32) }

func (k accountKey) getNumber() uint32 { return uint32(k) }

func (r *Registry) getAccount(key accountKey) types.Account {
	return types.Account{Member: r.Members[key.getMemberIndex()].Name, Number: key.getNumber()}
}

// getBalanceIndex requires that the account exists.
func (r *Registry) getBalanceIndex(key accountKey) uint32 {
	index, _ := r.Members[key.getMemberIndex()].findBalanceIndex(key.getNumber())
	return index
}

// arrivalIndexBits holds the index of any item in its block.
const arrivalIndexBits = 24

// encodeArrival returns a number that ascends with the position of an item in the chain.
func encodeArrival(height uint64, index uint32) uint64 {
	return height<<arrivalIndexBits | uint64(index)
}

// openRecord is the state of one open payment.
type openRecord struct {
	digest       types.IDDigest
	leaf         types.Hash
	arrival      uint64
	amount       uint64
	payer, payee accountKey
	deadline     types.Deadline
	// keyPrefix starts the key whose daily limit has counted amount, hourCount clock hours before the deadline.
	// Both are zero if no limit has.
	keyPrefix uint64
	hourCount uint8
	priority  uint8
	kind      types.ItemKind
	// slot is the record's position in the state's array, and is not among its values.
	slot uint32
}

// recordValues is the encoding of an openRecord. That of a free slot is zero.
type recordValues [stateproof.ValuesPerRecord]uint64

func (r *openRecord) encode() recordValues {
	readWord := binary.BigEndian.Uint64
	return recordValues{
		readWord(r.digest[:]), readWord(r.digest[8:]),
		readWord(r.leaf[:]), readWord(r.leaf[8:]), readWord(r.leaf[16:]), readWord(r.leaf[24:]),
		r.arrival, r.amount, uint64(r.kind)<<56 | uint64(r.payer), uint64(r.payee),
		uint64(r.deadline)<<16 | uint64(r.priority)<<8 | uint64(r.hourCount), r.keyPrefix,
	}
}

func (v *recordValues) decode(slot uint32) openRecord {
	r := openRecord{
		arrival: v[6], amount: v[7], kind: types.ItemKind(v[8] >> 56), payer: accountKey(v[8] << 8 >> 8), payee: accountKey(v[9]),
		deadline: types.Deadline(v[10] >> 16), priority: uint8(v[10] >> 8), hourCount: uint8(v[10]), keyPrefix: v[11], slot: slot,
	}
	for position, value := range v[:2] {
		binary.BigEndian.PutUint64(r.digest[8*position:], value)
	}
	for position, value := range v[2:6] {
		binary.BigEndian.PutUint64(r.leaf[8*position:], value)
	}
	return r
}

// describePayment returns the record with the names of its members.
func (r *openRecord) describePayment(registry *Registry) types.OpenPayment {
	return types.OpenPayment{
		Digest: r.digest, FirstHeight: r.arrival >> arrivalIndexBits, FirstIndex: uint32(r.arrival % (1 << arrivalIndexBits)),
		FirstLeaf: r.leaf, Kind: r.kind, From: registry.getAccount(r.payer), To: registry.getAccount(r.payee), Amount: r.amount,
	}
}

func getRecordIndex(slot uint32) uint32 {
	return stateproof.FirstRecordIndex + slot*stateproof.ValuesPerRecord
}

// stateView reads the values of one state: those of a table, plus the deltas of layers.
type stateView struct {
	table  *balanceTable
	layers []*overlay
}

func (s *stateView) getValue(index uint32) uint64 {
	value := s.table.getBalance(index)
	for _, layer := range s.layers {
		value += layer.getDelta(index)
	}
	return value
}

// appendAddresses appends the memory that getValue or readRecord reads first for index.
func (s *stateView) appendAddresses(addresses cacheline.Addresses, index uint32) cacheline.Addresses {
	addresses = cacheline.Append(addresses, s.table.locateBalance(index))
	for _, layer := range s.layers {
		addresses = layer.deltaOffsets.appendSlotAddresses(addresses, hashBalanceIndex(index))
	}
	return addresses
}

func (s *stateView) readRecord(slot uint32) openRecord {
	var values recordValues
	index := getRecordIndex(slot)
	for position := range values {
		values[position] = s.table.getBalance(index + uint32(position))
	}
	for _, layer := range s.layers {
		if offset, exists := layer.deltaOffsets.findValue(hashBalanceIndex(index), nil); exists {
			for position := range values {
				values[position] += binary.BigEndian.Uint64(layer.deltas[int(offset)+position*deltaBytes:])
			}
		}
	}
	return values.decode(slot)
}

// addRecordDelta adds the values of record multiplied by sign, which is 1 or -1. The deltas of one slot are
// consecutive, and only the first is in deltaOffsets.
func (o *overlay) addRecordDelta(record *openRecord, sign int64) {
	index, sizeBytes := getRecordIndex(record.slot), len(o.deltas)
	offset := o.locateDelta(index)
	if len(o.deltas) > sizeBytes {
		for position := uint32(1); position < stateproof.ValuesPerRecord; position++ {
			o.appendRecord(index + position)
		}
	}
	for position, value := range record.encode() {
		o.addAtOffset(offset+uint32(position*deltaBytes), value*uint64(sign))
	}
}
