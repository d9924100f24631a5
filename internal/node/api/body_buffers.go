package api

import (
	"math/bits"
	"sync"
)

// maxPooledBodyBits covers the requests of the Go client.
const maxPooledBodyBits = 21

// bodyBuffers[n] holds *[]byte values with a capacity of 1<<n. Bodies would otherwise be a sixth of all that a
// busy node allocates.
var bodyBuffers [maxPooledBodyBits + 1]sync.Pool

func findBodyPool(capacity int) *sync.Pool {
	if bits.OnesCount(uint(capacity)) != 1 || capacity < maxUnchargedBytes || capacity > 1<<maxPooledBodyBits {
		return nil
	}
	return &bodyBuffers[bits.TrailingZeros(uint(capacity))]
}

// growBodyBuffer moves body to a buffer of capacity, and releases the previous one.
func growBodyBuffer(body []byte, capacity int) []byte {
	defer releaseBodyBuffer(body)
	if pool := findBodyPool(capacity); pool != nil {
		if buffer, isPooled := pool.Get().(*[]byte); isPooled {
			return append((*buffer)[:0], body...)
		}
	}
	return append(make([]byte, 0, capacity), body...)
}

// releaseBodyBuffer lets another request reuse body. Nothing may refer to it afterwards.
func releaseBodyBuffer(body []byte) {
	if pool := findBodyPool(cap(body)); pool != nil {
		pool.Put(new(body))
	}
}
