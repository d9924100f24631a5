package ledger

import (
	"bytes"
	"hash/maphash"

	"marlowe.example/marrow/internal/base/cacheline"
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

// memberLookup is a name to resolve. resolveMembers sets the other fields.
type memberLookup struct {
	name []byte
	key  uint32
	// member is nil if name is unknown.
	member *Member
}

// resolveMembers overlaps the cache misses of s.lookups: first those in the table, then those in Members.
func (s *scratch) resolveMembers(r *Registry) {
	table, lookups, addresses := &r.memberIndexes, s.lookups, s.addresses
	for index := range lookups {
		lookups[index].key = hashMemberName(lookups[index].name)
		addresses = cacheline.Append(addresses, &table.slots[table.getFirstSlot(lookups[index].key)])
	}
	addresses = addresses.Prefetch()
	for index := range lookups {
		member := &r.Members[uint32(*table.findSlot(lookups[index].key, nil))]
		lookups[index].member = member
		addresses = cacheline.Append(cacheline.Append(addresses, member), &member.OwnerKey)
		addresses = cacheline.Append(addresses, &member.firstPaymentKey[len(types.PublicKey{})-1])
	}
	s.addresses = addresses.Prefetch()
	for index := range lookups {
		// The first member with the key has another name if name is unknown or two keys collide.
		if lookup := &lookups[index]; !lookup.member.packedName.equals(lookup.name) {
			lookup.member = r.findHashedMember(lookup.name, lookup.key)
		}
	}
}
