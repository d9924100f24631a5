package verify_test

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/bls/blstest"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// fixture has one valid document of each kind, all of one network and with era proofs.
type fixture struct {
	*forktest.Fork
	chain        *testchain.Chain
	lateEvidence *types.EvidenceRecord
	documents    map[string][]byte
}

func newFixture(config testnet.Config) *fixture {
	fork := forktest.New(config, forktest.Scenario{
		Common: []forktest.Step{{EndsEra: true}},
		First:  []forktest.Step{{}},
		Second: []forktest.Step{{IsOnlyJustified: true}, {}},
	})
	side, chain := fork.Sides[0], testchain.New(fork.Network)
	report := testnet.Must(voteindex.BuildForkReport(fork.Genesis, fork.Scheme, side.Prover, testnet.Must(voteindex.ReadBranch(fork.Sides[1].Store, fork.Height))))
	registration := fork.SignOperation(4, 1, fork.NewRegistration("join", 5_00))
	side.AppendSteps(forktest.Step{Batches: [][]byte{registration}})
	exportEvidence := func(offenders ...types.NodeID) *types.EvidenceRecord {
		return testnet.Must(side.Prover.BuildEvidenceRecord(0, fork.SignDoubleVote(7, offenders...)))
	}
	chain.AppendBlockAt(1, []types.Evidence{fork.SignDoubleVote(7, 4)}, chain.SignTransfer(0, 1, "early", 1, 1))
	chain.AppendBlockAt(2, []types.Evidence{fork.SignDoubleVote(7, 3)})
	settled := types.Transfer{ID: "invoice-1", From: testnet.NewAccount(0, 1), To: testnet.NewAccount(1, 2), Amount: 12_50, Memo: "<rent> für März"}
	chain.AppendBlock(chain.SignTransfers(0, 3, settled), chain.SignTransfer(0, 1, "overdraft", 1<<60, 3), registration)

	f := &fixture{Fork: fork, chain: chain, lateEvidence: exportEvidence(2, 5), documents: map[string][]byte{}}
	for name, document := range map[string]any{
		"settled": chain.BuildReceipt(3, 0), "rejected": chain.BuildReceipt(3, 1), "operation": chain.BuildReceipt(3, 2),
		"evidence": exportEvidence(1, 2), "evidence against a later validator": f.lateEvidence, "fork report": report,
	} {
		f.documents[name] = testnet.Must(json.Marshal(document))
	}
	return f
}

func (f *fixture) newVerifier() *verify.Verifier { return verify.NewWithScheme(f.Genesis, f.Scheme) }

func TestDocumentsVerifyConcurrentlyWithOnlyGenesis(t *testing.T) {
	f := newFixture(testnet.Config{UseRealBLS: true})
	shared, foreign := map[bool]*verify.Verifier{false: verify.New(f.Genesis), true: verify.New(f.Genesis)}, *f.Genesis
	foreign.UnbondingBlocks++
	var group sync.WaitGroup
	for name, document := range f.documents {
		// The receipts are from another branch than the other documents.
		verifier := shared[testnet.Must(verify.ParseDocument(document)).Receipt != nil]
		group.Go(func() {
			if _, err := verifier.VerifyDocument(document); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			if _, err := verify.New(&foreign).VerifyDocument(document); err == nil {
				t.Errorf("%s verifies on another network with the same keys", name)
			}
		})
	}
	group.Wait()
}

func TestErasAreSeparable(t *testing.T) {
	f := newFixture(testnet.Config{})
	verifier, receipt := f.newVerifier(), f.chain.BuildReceipt(3, 0)
	receipt.Eras = nil
	if err := verifier.VerifyReceipt(receipt); !errors.Is(err, verify.ErrUnknownEra) {
		t.Fatalf("receipt without eras returned %v, expected ErrUnknownEra", err)
	}
	if err := errors.Join(verifier.AddEras(f.chain.Eras), verifier.VerifyReceipt(receipt), verifier.VerifyReceipt(f.chain.BuildReceipt(1, 0))); err != nil {
		t.Fatal(err)
	}
	if err := verifier.AddSteps(0, f.lateEvidence.Keys.Steps); err == nil {
		t.Fatal("era proofs of another branch were accepted")
	}
}

func TestCacheDoesNotAliasTheCallersProof(t *testing.T) {
	f := newFixture(testnet.Config{})
	verifier, receipt := f.newVerifier(), f.chain.BuildReceipt(3, 0)
	receipt.Eras = nil
	if err := errors.Join(verifier.AddEras(f.chain.Eras), verifier.VerifyReceipt(receipt)); err != nil {
		t.Fatal(err)
	}
	receipt.Finality.Certificates[0].Signers[0] ^= 1
	if verifier.VerifyReceipt(receipt) == nil {
		t.Fatal("proof that was modified in place still verifies")
	}
}

func TestCheckpointReplacesEarlierEras(t *testing.T) {
	f := newFixture(testnet.Config{UseRealBLS: true})
	source, complete, shortened := f.newVerifier(), f.chain.BuildReceipt(3, 0), f.chain.BuildReceipt(3, 0)
	testnet.Must(source, source.AddEras(f.chain.Eras))
	verifier := testnet.Must(verify.NewFromCheckpoint(f.Genesis, testnet.Must(source.ExportCheckpoint(1))))
	shortened.Eras = shortened.Eras[1:]
	if err := errors.Join(verifier.VerifyReceipt(shortened), verifier.VerifyReceipt(complete)); err != nil {
		t.Fatal(err)
	}
	if verifier.VerifyReceipt(f.chain.BuildReceipt(1, 0)) == nil || verifier.VerifyEvidence(f.lateEvidence) == nil {
		t.Fatal("a proof from before the checkpoint, or from another branch, was accepted")
	}
}

func TestNonConflictingSignaturesAreNoEvidence(t *testing.T) {
	f := newFixture(testnet.Config{UseRealBLS: true})
	offense := f.SignDoubleVote(7, 1)
	second, sameSource := offense.Second.Link, offense.Second.Link
	sameSource.Target.Round++
	forged := f.SignVotes(second, 2)
	forged.Signers = types.NewBitmap(1, 2)
	for name, half := range map[string]types.Aggregate{
		"identical vote":    offense.First,
		"same source":       f.SignVotes(sameSource, 1),
		"approval":          {Link: second, Multisignature: f.SignMessage(second.ApprovalMessage(f.GenesisHash), 1)},
		"another network":   {Link: second, Multisignature: f.SignMessage(second.VoteMessage(types.Hash{9}), 1)},
		"bad signature":     {Link: second, Multisignature: offense.First.Multisignature},
		"different key":     f.SignVotes(second, 2),
		"forged signer set": forged,
	} {
		if f.newVerifier().VerifyEvidence(types.NewEvidenceRecord(f.GenesisHash, types.Evidence{First: offense.First, Second: half})) == nil {
			t.Errorf("%s was accepted as evidence", name)
		}
	}
}

func TestRogueKeyConvictsNobody(t *testing.T) {
	f := newFixture(testnet.Config{})
	record, attacker := f.lateEvidence, blstest.NewSigner(99)
	// A fake key is a big-endian scalar, so the rogue key cancels validator 2's.
	rogue, victim := attacker.PublicKey(), f.Signers[2].PublicKey()
	binary.BigEndian.PutUint64(rogue[:], binary.BigEndian.Uint64(rogue[:])-binary.BigEndian.Uint64(victim[:]))
	record.Keys.AddedKeys = []bls.PublicKey{rogue}
	for _, half := range []*types.Aggregate{&record.Evidence.First, &record.Evidence.Second} {
		half.Signature = testnet.Must(f.Scheme.Aggregate([]bls.Share{attacker.Sign(half.Link.VoteMessage(f.GenesisHash))}))
	}
	if !f.Scheme.Verify(testnet.Must(record.Evidence.BuildChecks(f.GenesisHash, slices.Concat(f.Genesis.RegisteredKeys(), record.Keys.AddedKeys)))...) {
		t.Fatal("the forged signatures do not verify under the rogue key")
	}
	if f.newVerifier().VerifyEvidence(record) == nil {
		t.Fatal("evidence under an unregistered key was accepted")
	}
}

func BenchmarkVerifyReceipt(b *testing.B) {
	chain := testchain.New(testnet.New(testnet.Config{Stakes: slices.Repeat([]uint64{1000_00}, 640)}))
	var batches [][]byte
	for batchIndex := range 120 {
		transfers := make([]types.Transfer, 1000)
		for index := range transfers {
			transfers[index] = types.Transfer{ID: fmt.Sprint(batchIndex, "-", index), From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: 1}
		}
		batches = append(batches, chain.SignTransfers(0, 1, transfers...))
	}
	chain.AppendBlock(batches...)
	verifier, receipt := verify.NewWithScheme(chain.Genesis, chain.Scheme), chain.BuildReceipt(1, 77_777)
	for name, verifyReceipt := range map[string]func() error{
		"cached_finality": func() error { return verifier.VerifyReceipt(receipt) },
		"inclusion_only":  func() error { return receipt.CheckInclusion(chain.Genesis, &chain.Tip.Header) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := verifyReceipt(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
