package forkwatch

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func TestForkWithAVersion1KeyHaltsNodes(t *testing.T) {
	const added = 5
	c := newCluster(testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Version, genesis.Currency = 1, "" }}, forktest.Scenario{}, 0)
	registration := c.SignOperation(4, 1, c.NewRegistration("join", 5_00))
	activation := c.SignTransaction(c.TransportKeys[added], types.Transaction{
		Member: testnet.FormatMemberName(4), Expiry: c.ComputeExpiry(2), Operation: types.NewActivation(added, 0),
	})
	for index, side := range c.Sides {
		side.AppendCommonSteps(forktest.Step{Batches: [][]byte{registration}}, forktest.Step{Batches: [][]byte{activation}}, forktest.Step{})
		side.AddVoter(added)
		side.AppendSteps(forktest.Step{})
		side.Ledger.Registry().FindValidator(added).ProofOfPossession = bls.Signature{} // Version 1 does not keep it.
		c.nodes = append(c.nodes, c.startNode(types.NodeID(index), vfs.NewCrashableMem()))
	}
	exchangeFinality(c.nodes[0], c.nodes[1])
	c.runForSlots(4)
	restarted := c.simulatePowerLoss(0)
	if !restarted.IsHalted() || restarted.Report() == nil {
		t.Fatal("the restarted node has no halt or no report")
	}
	if err := verify.NewWithScheme(c.Genesis, c.Scheme).VerifyForkReport(restarted.Report()); err == nil || !strings.Contains(err.Error(), "--checkpoint") {
		t.Errorf("error from genesis is %v, expected a request for a checkpoint", err)
	}
}
