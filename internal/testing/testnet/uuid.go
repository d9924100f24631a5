package testnet

import (
	"fmt"
	"math/rand/v2"
)

// DrawUUID returns a random ID in the text form of a UUID.
func DrawUUID(random *rand.Rand) string {
	high, low := random.Uint64(), random.Uint64()
	return fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", high>>32, uint16(high>>16), uint16(high), low>>48, low<<16>>16)
}
