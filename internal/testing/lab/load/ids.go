package load

import (
	"crypto/sha256"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/google/uuid"
)

// idSource draws IDs that differ from those of other shards, and of other runs on the same network.
type idSource struct {
	prefix string
	count  uint64
	// random is nil if the IDs are counters.
	random *rand.ChaCha8
}

func newIDSource(start time.Time, shardIndex int, hasCounterIDs bool) *idSource {
	source := &idSource{prefix: strconv.FormatInt(start.UnixMilli(), 36) + "-" + strconv.Itoa(shardIndex) + "-"}
	if !hasCounterIDs {
		source.random = rand.NewChaCha8(sha256.Sum256([]byte(source.prefix)))
	}
	return source
}

func (s *idSource) drawID() string {
	if s.random != nil {
		return uuid.Must(uuid.NewRandomFromReader(s.random)).String()
	}
	s.count++
	return s.prefix + strconv.FormatUint(s.count, 36)
}
