package types

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
)

// The values of the type field of the documents.
const (
	VoteDocumentType   = "vote"
	EvidenceRecordType = "evidence"
	ForkReportType     = "fork_report"
)

// DocumentVersion is the format version of votes, evidence records and fork reports.
const DocumentVersion = 1

// DocumentHeader names a document's format and network.
type DocumentHeader struct {
	Type        string `json:"type"`
	Version     uint32 `json:"version"`
	GenesisHash Hash   `json:"genesis_hash"`
}

// CheckHeader reports a document of another type, version or network.
func (h *DocumentHeader) CheckHeader(expectedType string, genesisHash Hash) error {
	if h.Type != expectedType || h.Version != DocumentVersion {
		return fmt.Errorf("document has type %q and version %d, expected %q and %d", h.Type, h.Version, expectedType, DocumentVersion)
	}
	if h.GenesisHash != genesisHash {
		return fmt.Errorf("document is for another network: genesis_hash is %v, expected %v", h.GenesisHash, genesisHash)
	}
	return nil
}

// VoteDocument is the file form of one vote, or of an aggregate of votes.
type VoteDocument struct {
	DocumentHeader
	Aggregate
}

// NewVoteDocument returns the document for votes.
func NewVoteDocument(genesisHash Hash, votes Aggregate) *VoteDocument {
	return &VoteDocument{DocumentHeader{VoteDocumentType, DocumentVersion, genesisHash}, votes}
}

// KeysProof proves the keys of the validators registered after genesis.
type KeysProof struct {
	// AddedKeys follow the genesis keys. Together they hash to the KeysHash of
	// the block that Finality finalizes.
	AddedKeys []bls.PublicKey `json:"added_keys"`
	// ProofsOfPossession are those of the signers among AddedKeys, unless one was
	// registered without Rules.HasHistoryRoot.
	ProofsOfPossession []bls.Signature `json:"proofs_of_possession,omitempty"`
	Finality           Justification   `json:"finality"`
	// Eras and Steps are as in a Receipt.
	Eras  []EraProof  `json:"eras,omitempty"`
	Steps []ProofStep `json:"steps,omitempty"`
}

// ListAddedValidators returns those of validators that were registered after genesis.
func (g *Genesis) ListAddedValidators(validators Bitmap) []NodeID {
	return slices.DeleteFunc(slices.Collect(validators.All()), func(index NodeID) bool { return int(index) < len(g.Validators) })
}

// EvidenceRecord is evidence with all that a verifier needs besides genesis.
type EvidenceRecord struct {
	DocumentHeader
	Conflict  Conflict `json:"conflict"`
	Offenders []NodeID `json:"offenders"`
	Evidence  Evidence `json:"evidence"`
	// Keys is present exactly if a signer was registered after genesis.
	Keys *KeysProof `json:"keys,omitempty"`
}

// NewEvidenceRecord returns the record for evidence, without a KeysProof.
func NewEvidenceRecord(genesisHash Hash, evidence Evidence) *EvidenceRecord {
	return &EvidenceRecord{
		DocumentHeader: DocumentHeader{EvidenceRecordType, DocumentVersion, genesisHash},
		Conflict:       FindConflict(evidence.First.Link, evidence.Second.Link),
		Offenders:      slices.Collect(evidence.Offenders().All()),
		Evidence:       evidence,
	}
}
