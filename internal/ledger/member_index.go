package ledger

import (
	"bytes"
	"hash/maphash"

	"marlowe.example/marrow/types"
)

var memberNameSeed = maphash.MakeSeed()

// hashMemberName returns the table key of name, which is never zero.
func hashMemberName(name []byte) uint32 { return uint32(maphash.Bytes(memberNameSeed, name)) | 1 }

// packedName is a member's name stored inline, so that comparing it follows no pointer.
type packedName struct {
	length uint8
	bytes  [types.MaxMemberNameBytes]byte
}

func (n *packedName) set(name []byte) { n.length = uint8(copy(n.bytes[:], name)) }

func (n *packedName) equals(name []byte) bool { return bytes.Equal(n.bytes[:n.length], name) }

// findMemberIndex requires key to be hashMemberName(name).
func (r *Registry) findMemberIndex(name []byte, key uint32) (uint32, bool) {
	return r.memberIndexes.findValue(key, func(index uint32) bool { return r.Members[index].packedName.equals(name) })
}

func (r *Registry) findHashedMember(name []byte, key uint32) *Member {
	if index, exists := r.findMemberIndex(name, key); exists {
		return &r.Members[index]
	}
	return nil
}

// FindMember returns the member with name, or nil.
func (r *Registry) FindMember(name string) *Member {
	encoded := []byte(name)
	return r.findHashedMember(encoded, hashMemberName(encoded))
}

// memberLookup is a name to resolve, with its hashMemberName.
type memberLookup struct {
	name []byte
	key  uint32
}

// prefetchMembers overlaps the cache misses of lookups: first those in the
// table, then those in Members. The caller must keep the result.
func (r *Registry) prefetchMembers(lookups []memberLookup) (sink uint64) {
	table := &r.memberIndexes
	for index := range lookups {
		sink += table.slots[table.getFirstSlot(lookups[index].key)]
	}
	for index := range lookups {
		memberIndex, _ := table.findValue(lookups[index].key, nil)
		member := &r.Members[memberIndex]
		sink += uint64(member.packedName.length + member.OwnerKey[0] + member.firstPaymentKey[len(types.PublicKey{})-1])
	}
	return sink
}
