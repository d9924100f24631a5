package verify_test

import (
	"runtime"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/bls/blstest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func TestArrayOfScalarsOfAnotherTypeIsRefusedInLittleMemory(t *testing.T) {
	const elementCount = 500_000
	report := &types.ForkReport{DocumentHeader: types.DocumentHeader{Type: types.ForkReportType}}
	data := []byte(`{"proofs_of_possession":[` + strings.Repeat("0,", elementCount) + "0]," + string(encodeJSON(report)[1:]))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := verify.ParseDocument(data)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err == nil || allocatedBytes > 2*uint64(len(data)) {
		t.Errorf("allocated %d bytes for %d, and the error is %v", allocatedBytes, len(data), err)
	}
}

func TestBlockFromTheFutureProvesNoAncestor(t *testing.T) {
	network := testnet.New(testnet.Config{})
	target := forgeStep(network, 0, func(header *types.Header) { header.Height = 1 << 40 }, 0).Header
	step := forgeStep(network, 0, func(header *types.Header) {
		header.Height, header.Slot, header.ParentHash = target.Height+1, 1<<34, target.Hash()
	}, 0, 1, 2)
	proof := &types.FinalityProof{Ancestors: []types.Header{target}, Justification: types.Justification{Header: step.Header}}
	requireError(t, verify.NewWithScheme(network.Genesis, network.Scheme).VerifyBlock(0, proof, []types.ProofStep{step}), "ahead of the local clock")
}

func TestStepsWithAHighIndexRetainMemoryInProportionToTheirSize(t *testing.T) {
	const stepCount, highIndex = 200, types.MaxValidators - 1
	network := testnet.New(testnet.Config{})
	validators := append(network.Genesis.ValidatorSet().Validators(), types.Validator{Index: highIndex, Key: blstest.NewSigner(99).PublicKey(), Stake: 1})
	var steps []types.ProofStep
	for era := range uint64(stepCount) {
		next := testnet.Must(types.NewValidatorSet(era+1, validators))
		step := forgeStep(network, types.FullTurnover/100, func(header *types.Header) {
			header.Height, header.Slot, header.AnchorHeight, header.View = era+1, era+1, era, types.FirstView(era)+1
			header.EndsEra, header.NextSetHash = true, next.Hash()
		}, 0, 1, 2, 3)
		step.Stakes = next.ListStakes()
		steps = append(steps, step)
	}
	steps[0].Keys = []types.AddedKey{{Index: highIndex, Key: validators[4].Key}}
	verifier, sizeBytes := verify.NewWithScheme(network.Genesis, network.Scheme), len(encodeJSON(steps))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := verifier.AddSteps(0, steps)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 64*uint64(sizeBytes) {
		t.Errorf("allocated %d bytes for steps of %d, and the error is %v", allocatedBytes, sizeBytes, err)
	}
}
