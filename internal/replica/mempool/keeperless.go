package mempool

import (
	"sync"

	"marlowe.example/marrow/internal/base/fairshare"
)

// KeeperlessMembers counts, by member, the pending bytes whose last collection of attestations has failed.
// It is safe on any goroutine, so that ingress can refuse a request before it reads it.
type KeeperlessMembers struct {
	// Beyond maxBytes, a further transaction of such a member would only take other members' capacity.
	maxBytes int

	mutex       sync.RWMutex
	memberBytes fairshare.Counter
}

// IsFull reports whether IsRefused holds for any member.
func (k *KeeperlessMembers) IsFull() bool { return k.getTotalBytes() > k.maxBytes }

// IsRefused reports whether the pool refuses the transactions of member that need a keeper.
func (k *KeeperlessMembers) IsRefused(member string) bool {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	return k.memberBytes.GetTotal() > k.maxBytes && k.memberBytes.GetAmount(member) > 0
}

func (k *KeeperlessMembers) getTotalBytes() int {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	return k.memberBytes.GetTotal()
}

func (k *KeeperlessMembers) addBytes(member string, sizeBytes int) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.memberBytes.AddAmount(member, sizeBytes)
}
