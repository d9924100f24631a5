package types

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/crypto/bls"
)

// The values of the type field of the documents in this file.
const (
	VoteDocumentType   = "vote"
	EvidenceRecordType = "evidence"
	ForkReportType     = "fork_report"
)

// DocumentVersion is the format version of the documents in this file.
const DocumentVersion = 1

// MaxForkReportEvidence bounds a fork report's evidence: one record for each of
// the two finalizing certificates of each branch.
const MaxForkReportEvidence = 4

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
	Finality  Justification   `json:"finality"`
	// Eras lead from genesis to the era of Finality.
	Eras []EraProof `json:"eras,omitempty"`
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

// ForkReport proves that two children of one block are final, and names the
// validators that made it possible.
type ForkReport struct {
	DocumentHeader
	Era    uint64 `json:"era"`
	Height uint64 `json:"height"`
	// Offenders signed both halves of a record in Evidence.
	Offenders []NodeID `json:"offenders"`
	// OffenderStake and TotalStake are decimal amounts, by the weights of Era.
	OffenderStake string     `json:"offender_stake"`
	TotalStake    string     `json:"total_stake"`
	Evidence      []Evidence `json:"evidence"`
	// Branches are the finality proofs of the two blocks at Height.
	Branches []FinalityProof `json:"branches"`
	// Eras lead from genesis to Era.
	Eras []EraProof `json:"eras,omitempty"`
}

// Summarize sets the fields from Era to TotalStake from Branches and Evidence,
// by the weights of set, and drops evidence that adds no offender. It checks no
// signature, and fails if the branches are no fork or the offenders hold less
// than a third of the stake.
func (r *ForkReport) Summarize(genesis *Genesis, set *ValidatorSet) error {
	if len(r.Branches) != 2 || len(r.Evidence) > MaxForkReportEvidence {
		return fmt.Errorf("fork report has %d branches and %d evidence records, expected 2 and at most %d", len(r.Branches), len(r.Evidence), MaxForkReportEvidence)
	}
	first, second := r.Branches[0].ProvenHeader(), r.Branches[1].ProvenHeader()
	if first.Height != second.Height || first.ParentHash != second.ParentHash || *first == *second {
		return errors.New("branches do not prove two different children of one block")
	}
	offenders := uniteOffenders(r.Evidence)
	for index := len(r.Evidence) - 1; index >= 0; index-- {
		if others := slices.Concat(r.Evidence[:index], r.Evidence[index+1:]); slices.Equal(uniteOffenders(others), offenders) {
			r.Evidence = others
		}
	}
	stake := set.SumStake(offenders)
	if !set.ReachesThird(stake) {
		return fmt.Errorf("offenders hold stake %d of %d, which is less than one third", stake, set.TotalStake())
	}
	r.Era, r.Height, r.Offenders = set.Era(), first.Height, slices.Collect(offenders.All())
	r.OffenderStake, r.TotalStake = FormatAmount(stake, genesis.Decimals), FormatAmount(set.TotalStake(), genesis.Decimals)
	return nil
}

func uniteOffenders(evidence []Evidence) (offenders Bitmap) {
	for index := range evidence {
		offenders = offenders.Union(evidence[index].Offenders())
	}
	return offenders
}
