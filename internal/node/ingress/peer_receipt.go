package ingress

import (
	"encoding/json"
	"errors"

	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// peerReceipt is an element of peerReply.receipts.
type peerReceipt struct {
	Receipt types.Receipt `json:"receipt"`
	// HistoryPath leads from the receipt's block to the requester's block at PathHeight.
	HistoryPath types.HistoryPath `json:"history_path,omitempty"`
	PathHeight  uint64            `json:"path_height"`
}

// encodePeerReceipt caches the paths by height. It omits a path that the node lacks the
// headers for, since the requester may have the receipt's header.
func (in *Ingress) encodePeerReceipt(receipt *types.Receipt, pathHeight uint64, paths map[uint64]types.HistoryPath) ([]byte, error) {
	if _, isCached := paths[receipt.Height]; !isCached {
		paths[receipt.Height], _ = in.config.Store.ReadHistoryPath(receipt.Height, pathHeight)
	}
	return json.Marshal(peerReceipt{Receipt: *receipt, HistoryPath: paths[receipt.Height], PathHeight: pathHeight})
}

// verifyPeerReceipt checks that the receipt's block is on the own chain. Its
// certificates do not suffice, because their keys may have been withdrawn.
func (in *Ingress) verifyPeerReceipt(data []byte) (*types.Receipt, error) {
	var decoded peerReceipt
	if err := verify.DecodeStrict(data, &decoded); err != nil {
		return nil, err
	}
	receipt, proof := &decoded.Receipt, decoded.Receipt.Finality
	if proof == nil || len(receipt.Eras)+len(receipt.Steps) > 0 {
		return nil, errors.New("receipt must have a finality proof, and no eras or steps")
	}
	err := errors.Join(receipt.CheckInclusion(in.config.Genesis, proof.ProvenHeader()), proof.CheckAncestors(), in.checkOwnBlock(&decoded))
	if err != nil {
		return nil, err
	}
	if set, _ := in.config.Store.ReadSet(proof.Header.Era()); set != nil {
		return receipt, proof.Verify(in.config.Scheme, in.genesisHash, set)
	}
	// Backfill has yet to supply the set, so the certificates are unverified.
	receipt.Finality = &types.FinalityProof{Justification: types.Justification{Header: *proof.ProvenHeader()}}
	return receipt, nil
}

func (in *Ingress) checkOwnBlock(decoded *peerReceipt) error {
	header := decoded.Receipt.Finality.ProvenHeader()
	if own, err := in.config.Store.ReadHeader(header.Height); err == nil {
		return own.CheckAncestor(header, nil)
	}
	later, err := in.config.Store.ReadHeader(decoded.PathHeight)
	if err != nil {
		return err
	}
	return later.CheckAncestor(header, decoded.HistoryPath)
}
