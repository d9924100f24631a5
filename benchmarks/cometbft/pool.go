package main

import (
	"bytes"
	"slices"
	"sync"
)

// generationBlockCount is the number of blocks in each of the two generations of committed IDs.
const generationBlockCount = 32

// pool is the application's mempool. It verifies each transfer once, whether it arrives by gossip or in a proposal.
type pool struct {
	// isRelay is true for the center of the star, which gossips all transfers. The others gossip their clients'.
	isRelay bool

	arrivalMutex sync.Mutex
	fromClients  []transfer
	fromPeers    []transfer

	mutex sync.Mutex
	// verifier is nil in the unsigned form.
	verifier  *verifier
	pending   map[transferID]transfer
	order     []transfer
	unsent    [][]byte
	committed [2]map[transferID]struct{}
}

func newPool(isRelay bool, v *verifier) *pool {
	return &pool{isRelay: isRelay, verifier: v, pending: map[transferID]transfer{}, committed: [2]map[transferID]struct{}{{}, {}}}
}

func (p *pool) enqueueTransfer(t transfer, isFromClient bool) {
	p.arrivalMutex.Lock()
	defer p.arrivalMutex.Unlock()
	if isFromClient {
		p.fromClients = append(p.fromClients, t)
	} else {
		p.fromPeers = append(p.fromPeers, t)
	}
}

func (p *pool) isCommitted(id transferID) bool {
	if _, ok := p.committed[0][id]; ok {
		return true
	}
	_, ok := p.committed[1][id]
	return ok
}

// admitArrivals verifies and adds the enqueued transfers. The caller holds p.mutex.
func (p *pool) admitArrivals() {
	p.arrivalMutex.Lock()
	arrivals := slices.Concat(p.fromClients, p.fromPeers)
	gossipIDs := make(map[transferID]bool, len(p.fromClients))
	for _, t := range p.fromClients {
		gossipIDs[t.getID()] = true
	}
	p.fromClients, p.fromPeers = p.fromClients[:0], p.fromPeers[:0]
	p.arrivalMutex.Unlock()

	arrivals = slices.DeleteFunc(arrivals, func(t transfer) bool { return p.pending[t.getID()] != nil || p.isCommitted(t.getID()) })
	if p.verifier != nil {
		arrivals = p.verifier.selectValid(arrivals)
	}
	for _, t := range arrivals {
		p.pending[t.getID()] = t
		p.order = append(p.order, t)
		if p.isRelay || gossipIDs[t.getID()] {
			p.unsent = append(p.unsent, t)
		}
	}
}

// takeUnsent returns the transfers to gossip.
func (p *pool) takeUnsent() [][]byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.admitArrivals()
	unsent := p.unsent
	p.unsent = nil
	return unsent
}

// listPending returns the oldest maxCount transfers that are not committed.
func (p *pool) listPending(maxCount int) [][]byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.admitArrivals()
	transfers := make([][]byte, min(maxCount, len(p.order)))
	for index := range transfers {
		transfers[index] = p.order[index]
	}
	return transfers
}

// verifyProposal reports whether all transfers are valid. It verifies only those that the pool lacks.
func (p *pool) verifyProposal(transfers [][]byte) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var unknown []transfer
	for _, t := range transfers {
		if len(t) != transferSize {
			return false
		}
		if p.verifier != nil && !bytes.Equal(p.pending[transfer(t).getID()], t) {
			unknown = append(unknown, t)
		}
	}
	if len(unknown) > 0 && len(p.verifier.selectValid(unknown)) != len(unknown) {
		return false
	}
	for _, t := range unknown {
		p.pending[t.getID()] = t
		p.order = append(p.order, t)
	}
	return true
}

// commitTransfers removes a block's transfers, and returns those whose IDs are new.
func (p *pool) commitTransfers(height int64, transfers [][]byte) []transfer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if height%generationBlockCount == 0 {
		clear(p.committed[1])
		p.committed[0], p.committed[1] = p.committed[1], p.committed[0]
	}
	added := make([]transfer, 0, len(transfers))
	for _, t := range transfers {
		id := transfer(t).getID()
		delete(p.pending, id)
		if !p.isCommitted(id) {
			p.committed[0][id] = struct{}{}
			added = append(added, t)
		}
	}
	p.order = slices.DeleteFunc(p.order, func(t transfer) bool { return p.pending[t.getID()] == nil })
	return added
}
