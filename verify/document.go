package verify

import (
	"encoding/json"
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
	if err := checkSize(data); err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, &envelope); err != nil {
		return nil, fmt.Errorf("decode document: %w", err)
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
	if err == nil {
		err = v.VerifyParsedDocument(document)
	}
	if err != nil {
		return nil, err
	}
	return document, nil
}

// FindProvenHeader returns the finalized header that a receipt or an evidence record
// relies on, or nil.
func (d *Document) FindProvenHeader() *types.Header {
	switch {
	case d.Receipt != nil && d.Receipt.Finality != nil:
		return &d.Receipt.Finality.Header
	case d.Evidence != nil && d.Evidence.Keys != nil:
		return &d.Evidence.Keys.Finality.Header
	default:
		return nil
	}
}

// VerifyParsedDocument checks a result of ParseDocument.
func (v *Verifier) VerifyParsedDocument(document *Document) error {
	switch {
	case document.Receipt != nil:
		return v.VerifyReceipt(document.Receipt)
	case document.Evidence != nil:
		return v.VerifyEvidence(document.Evidence)
	case document.ForkReport != nil:
		return v.VerifyForkReport(document.ForkReport)
	default:
		return fmt.Errorf("document has type %q, expected a receipt, an evidence record or a fork report", types.VoteDocumentType)
	}
}
