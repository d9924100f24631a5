package consensus

import (
	"slices"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/signer"
)

// storageState groups the callers of afterStore into one fsync.
type storageState struct {
	isStoring bool
	waiting   []func(stored *Status)
}

// maxLostProofs covers the proofs of two starts from damaged disks.
const maxLostProofs = 6

// storedProofs is what the signer keeps with its watermarks.
type storedProofs struct {
	Status
	lost []*Proof
}

// Code omits an empty list of lost proofs.
func (s *storedProofs) Code(c *codec.Coder) {
	s.Status.Code(c)
	if len(s.lost) > 0 || c.HasInput() {
		codec.SliceFunc(c, &s.lost, maxLostProofs, func(proof **Proof) { codec.Optional(c, proof) })
	}
}

// storeAndSign fsyncs the held blocks, then the proofs and watermarks, and only
// then signs (rule 1). done gets the proofs that were stored. LaneDisk is FIFO,
// so signatures and query replies leave in the order in which they were decided.
func (e *Engine) storeAndSign(request signer.Request, done func(response signer.Response, stored *Status)) {
	stored := &storedProofs{Status: e.status, lost: slices.Clone(e.lostProofs)}
	request.ApprovalFloor = e.recovery.approvalFloor
	var response signer.Response
	e.ctx.RunOrFail(loop.LaneDisk, func() (err error) {
		if err := e.SyncBlocks(); err != nil {
			return err
		}
		request.Proofs = codec.Encode(stored)
		response, err = e.Signer.Sign(request)
		return err
	}, func() {
		if e.Peers.Role() != peers.RoleHalted {
			done(response, &stored.Status)
		}
	})
}

// afterStore calls done with proofs that are durable and at least as high as
// the present ones.
func (e *Engine) afterStore(done func(stored *Status)) {
	e.storage.waiting = append(e.storage.waiting, done)
	e.storeForWaiting()
}

func (e *Engine) storeForWaiting() {
	waiting := e.storage.waiting
	if e.storage.isStoring || len(waiting) == 0 {
		return
	}
	e.storage = storageState{isStoring: true}
	e.storeAndSign(signer.Request{}, func(_ signer.Response, stored *Status) {
		e.storage.isStoring = false
		for _, done := range waiting {
			done(stored)
		}
		e.storeForWaiting()
	})
}
