package inject

import (
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// SignVote signs link as validator with none of the protections of a node.
func SignVote(scheme bls.Scheme, key bls.Signer, validator types.NodeID, genesisHash types.Hash, link types.Link) (types.Aggregate, error) {
	signature, err := scheme.Aggregate([]bls.Share{key.Sign(link.VoteMessage(genesisHash))})
	return types.Aggregate{Link: link, Multisignature: types.Multisignature{Signers: types.NewBitmap(validator), Signature: signature}}, err
}
