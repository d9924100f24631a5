package main

import (
	"bytes"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

func TestPoolAdmitsOnlyValidAndNewTransfers(t *testing.T) {
	signatureVerifier, err := newVerifier()
	if err != nil {
		t.Fatal(err)
	}
	valid, unsigned := encodeTransfer(transferID{1}, 7, 8, 100, 0), encodeTransfer(transferID{2}, 7, 8, 100, 1)
	copy(valid[messageSize:], ed25519.Sign(deriveMemberKeys()[valid.getMember()], valid[:messageSize]))
	changed := bytes.Clone(valid)
	changed[24]++

	p := newPool(false, signatureVerifier)
	p.enqueueTransfer(valid, true)
	p.enqueueTransfer(unsigned, true)
	if gossiped := p.takeUnsent(); len(gossiped) != 1 || !bytes.Equal(gossiped[0], valid) {
		t.Fatalf("takeUnsent returned %x, expected only the valid transfer", gossiped)
	}
	if !p.verifyProposal([][]byte{valid}) || p.verifyProposal([][]byte{valid, unsigned}) || p.verifyProposal([][]byte{changed}) {
		t.Error("verifyProposal must accept exactly the proposal whose signatures are all valid")
	}
	if added := p.commitTransfers(1, [][]byte{valid, valid}); len(added) != 1 {
		t.Errorf("commitTransfers returned %d transfers for one ID, expected 1", len(added))
	}
	p.enqueueTransfer(valid, false)
	if pending := p.listPending(10); len(pending) != 0 {
		t.Errorf("listPending returned %d transfers after the commit, expected 0", len(pending))
	}
}
