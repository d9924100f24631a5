// Package cacheline overlaps cache and TLB misses. Its loops are short enough for the processor to have many
// misses outstanding. A single prefetch between other work is slower, because it waits for its TLB miss.
package cacheline

import "unsafe"

const lineBytes = 64

// Addresses is a list of cache lines. It keeps no object alive, because a prefetch never faults.
type Addresses []uintptr

// Append appends the cache line of the first byte of *value.
func Append[T any](addresses Addresses, value *T) Addresses {
	return append(addresses, uintptr(unsafe.Pointer(value)))
}

// AppendPair appends the cache lines of values[index] and values[index+distance]. Both may be out of range.
func AppendPair[T any](addresses Addresses, values []T, index, distance int) Addresses {
	first := uintptr(unsafe.Pointer(unsafe.SliceData(values))) + unsafe.Sizeof(values[0])*uintptr(index)
	return append(addresses, first, first+unsafe.Sizeof(values[0])*uintptr(distance))
}

// Prefetch starts to load the cache lines, and returns the emptied list.
func (a Addresses) Prefetch() Addresses {
	prefetchAddresses(a)
	return a[:0]
}

// PrefetchSlice starts to load all of values.
func PrefetchSlice[T any](values []T) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(values)))
	end, addresses := start+uintptr(len(values))*unsafe.Sizeof(values[0]), make(Addresses, 0, 64)
	for address := start &^ (lineBytes - 1); address < end; address += lineBytes {
		if addresses = append(addresses, address); len(addresses) == cap(addresses) {
			addresses = addresses.Prefetch()
		}
	}
	addresses.Prefetch()
}
