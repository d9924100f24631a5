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

func (r *Registry) findNamedIndex(name []byte) (uint32, bool) {
	return r.findMemberIndex(name, hashMemberName(name))
}

// FindMember returns the member with name, or nil.
func (r *Registry) FindMember(name string) *Member {
	if index, exists := r.findNamedIndex([]byte(name)); exists {
		return &r.Members[index]
	}
	return nil
}

// memberLookup is a name to resolve. resolveMembers sets the other fields.
type memberLookup struct {
	name []byte
	key  uint32
	// index is that of member, which is nil if name is unknown. index is then unknownMember.
	index  int32
	member *Member
}

// resolveMembers overlaps the cache misses of lookups: first those in the table, then those in Members.
// It returns the buffer addresses.
func (r *Registry) resolveMembers(lookups []memberLookup, addresses cacheline.Addresses) cacheline.Addresses {
	table := &r.memberIndexes
	for index := range lookups {
		lookups[index].key = hashMemberName(lookups[index].name)
		addresses = cacheline.Append(addresses, &table.slots[table.getFirstSlot(lookups[index].key)])
	}
	addresses = addresses.Prefetch()
	for index := range lookups {
		lookup := &lookups[index]
		lookup.index = int32(*table.findSlot(lookup.key, nil))
		lookup.member = &r.Members[lookup.index]
		addresses = cacheline.Append(cacheline.Append(addresses, lookup.member), &lookup.member.OwnerKey)
		addresses = cacheline.Append(addresses, &lookup.member.firstPaymentKey[len(types.PublicKey{})-1])
	}
	addresses = addresses.Prefetch()
	for index := range lookups {
		// The first member with the key has another name if name is unknown or two keys collide.
		if lookup := &lookups[index]; !lookup.member.packedName.equals(lookup.name) {
			lookup.index, lookup.member = unknownMember, nil
			if found, exists := r.findMemberIndex(lookup.name, lookup.key); exists {
				lookup.index, lookup.member = int32(found), &r.Members[found]
			}
		}
	}
	return addresses
}
