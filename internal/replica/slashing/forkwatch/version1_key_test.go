package forkwatch

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const added = 5

// newClusterWithVersion1Key has a fork that a key from a block of protocol version 1 has signed.
func newClusterWithVersion1Key() *cluster {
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
	return c
}

func readPrunedBlock(uint64) (*types.Block, error) { return nil, blockstore.ErrNotFound }

func TestForkWithAVersion1KeyHaltsNodes(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		c := newClusterWithVersion1Key()
		if isPruned {
			c.nodes[0].store = c.Sides[0].Prover.WithBlockReader(readPrunedBlock)
		}
		exchangeFinality(c.nodes[0], c.nodes[1])
		c.runForSlots(4)
		restarted := c.simulatePowerLoss(0)
		if !restarted.IsHalted() || restarted.Report() == nil {
			t.Fatal("the restarted node has no halt or no report")
		}
		switch err := verify.NewWithScheme(c.Genesis, c.Scheme).VerifyForkReport(restarted.Report()); {
		case !isPruned && err != nil:
			t.Errorf("the report does not verify from genesis: %v", err)
		case isPruned && (err == nil || !strings.Contains(err.Error(), "--checkpoint")):
			t.Errorf("error from genesis is %v, expected a request for a checkpoint", err)
		}
	}
}

func verifyEvidenceFromGenesis(t *testing.T, c *cluster, proofs *prover.Prover) {
	record := testnet.Must(proofs.BuildEvidenceRecord(0, c.SignDoubleVote(1000, 1, added)))
	if err := verify.NewWithScheme(c.Genesis, c.Scheme).VerifyEvidence(record); err != nil {
		t.Errorf("the record does not verify from genesis: %v", err)
	}
}

func TestEvidenceWithAVersion1KeyVerifiesFromGenesis(t *testing.T) {
	c := newClusterWithVersion1Key()
	verifyEvidenceFromGenesis(t, c, c.Sides[0].Prover)
}

func TestProofOfAVersion1KeyOutlastsPruningAndARestart(t *testing.T) {
	c := newClusterWithVersion1Key()
	side := c.Sides[0]
	config := prover.Config{Genesis: c.Genesis, Scheme: c.Scheme, Blocks: side.Store, GetRegistry: side.Ledger.Registry, FS: vfs.NewMem(), TreePath: "tree"}
	testnet.Must(0, prover.New(config).UpdateCaches())
	verifyEvidenceFromGenesis(t, c, prover.New(config).WithBlockReader(readPrunedBlock))
}

func TestEvidenceWithAPrunedVersion1KeyVerifiesFromGenesis(t *testing.T) {
	knownissue.ExpectFailure(t, "Evidence with a pruned version 1 key needs a checkpoint", "has no proof of possession", func(t *testing.T) {
		c := newClusterWithVersion1Key()
		verifyEvidenceFromGenesis(t, c, c.Sides[0].Prover.WithBlockReader(readPrunedBlock))
	})
}
