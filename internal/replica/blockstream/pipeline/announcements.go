package pipeline

import (
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/types"
)

// announcements are the batches that one stream has announced.
type announcements struct {
	// keys is in the order of the stream.
	keys []broadcast.Key
	// Until the stream orders it, a batch is in missing or in heldSizes, whose sum is heldBytes.
	missing   map[broadcast.Key]bool
	heldSizes map[broadcast.Key]int
	heldBytes int
}

func newAnnouncements() announcements {
	return announcements{missing: map[broadcast.Key]bool{}, heldSizes: map[broadcast.Key]int{}}
}

func (a *announcements) addPart(next *Part) {
	a.keys = append(a.keys, next.Announced...)
	for _, key := range next.Announced {
		if a.heldSizes[key] == 0 {
			a.missing[key] = true
		}
	}
	for _, key := range next.Batches {
		a.heldBytes -= a.heldSizes[key]
		delete(a.heldSizes, key)
		delete(a.missing, key)
	}
}

// countHeldBytes returns the size of the unordered ones that have arrived in batches.
func (a *announcements) countHeldBytes(batches *batchpool.Pool) int {
	for key := range a.missing {
		if batch := batches.Find(key); batch != nil {
			a.heldSizes[key] = batch.GetChargedBytes()
			a.heldBytes += batch.GetChargedBytes()
			delete(a.missing, key)
		}
	}
	return a.heldBytes
}

func (a *announcements) computeHash() types.Hash {
	return types.HashInDomain("announcements", &Part{Announced: a.keys})
}
