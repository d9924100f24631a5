package apitypes

import "marlowe.example/marrow/types"

// MaxExcerptEntries bounds the indexes of GET /v1/blocks/{height}/excerpt.
const MaxExcerptEntries = 256

// MaxProofSelectors bounds the accounts and members of GET /v1/balance-proof.
const MaxProofSelectors = 64

// MaxProofAccounts bounds the accounts of a balance proof that names several members. Each takes up to 24 bytes.
const MaxProofAccounts = 1 << 20

// StepList is the response of GET /v1/steps.
type StepList struct {
	CurrentEra uint64 `json:"current_era"`
	// Steps lead from the set of from_era towards that of CurrentEra.
	Steps []types.ProofStep `json:"steps,omitempty"`
}

// ChainProof is the response of GET /v1/blocks/{height}/proof. Its fields are those
// of the block's receipts.
type ChainProof struct {
	Finality types.FinalityProof `json:"finality"`
	Steps    []types.ProofStep   `json:"steps,omitempty"`
}
