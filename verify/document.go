package verify

import (
	"fmt"

	"marlowe.example/marrow/types"
)

// Document is a decoded file. Exactly one field is set.
type Document struct {
	Receipt    *types.Receipt
	Vote       *types.VoteDocument
	Evidence   *types.EvidenceRecord
	ForkReport *types.ForkReport
}

// ParseDocument decodes data with DecodeStrict, by its type field. It verifies
// nothing.
func ParseDocument(data []byte) (*Document, error) {
	var envelope struct {
		Type string `json:"type"`
	}
	if err := decodeBounded(data, &envelope); err != nil {
		return nil, err
	}
	document := new(Document)
	destination, isKnown := map[string]any{
		types.ReceiptType:        &document.Receipt,
		types.VoteDocumentType:   &document.Vote,
		types.EvidenceRecordType: &document.Evidence,
		types.ForkReportType:     &document.ForkReport,
	}[envelope.Type]
	if !isKnown {
		return nil, fmt.Errorf("document has unknown type %.64q", envelope.Type)
	}
	if err := DecodeStrict(data, destination); err != nil {
		return nil, err
	}
	return document, nil
}

// VerifyDocument decodes and checks a receipt, an evidence record or a fork
// report in JSON.
func (v *Verifier) VerifyDocument(data []byte) (*Document, error) {
	document, err := ParseDocument(data)
	switch {
	case err != nil:
	case document.Receipt != nil:
		err = v.VerifyReceipt(document.Receipt)
	case document.Evidence != nil:
		err = v.VerifyEvidence(document.Evidence)
	case document.ForkReport != nil:
		err = v.VerifyForkReport(document.ForkReport)
	default:
		err = fmt.Errorf("document has type %q, expected a receipt, an evidence record or a fork report", types.VoteDocumentType)
	}
	if err != nil {
		return nil, err
	}
	return document, nil
}
