package agedchain

import (
	"math/rand/v2"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (b *Builder) signBlock(header *types.Header, set *types.ValidatorSet) (finality types.Justification, lateVotes []types.Aggregate) {
	quorum, late := b.drawVoters(header.Height, set)
	finality.Header = *header
	justifying := finality.NextLink(header.View)
	finalizing := types.NewFinalizingLink(justifying.Target)
	finality.Certificates = make([]types.Aggregate, 2)
	var group sync.WaitGroup
	group.Go(func() { finality.Certificates[0] = b.signAggregate(justifying, quorum) })
	group.Go(func() { finality.Certificates[1] = b.signAggregate(finalizing, quorum) })
	if len(late) > 0 {
		lateVotes = []types.Aggregate{b.signAggregate(finalizing, late)}
	}
	group.Wait()
	return finality, lateVotes
}

// drawVoters takes validators in a random order until their stake reaches Participation.
func (b *Builder) drawVoters(height uint64, set *types.ValidatorSet) (quorum, late []types.NodeID) {
	var stake uint64
	for _, position := range rand.New(rand.NewPCG(height, 0)).Perm(len(set.Validators())) {
		validator := set.Validators()[position]
		if !set.IsQuorum(stake) {
			quorum = append(quorum, validator.Index)
		} else if float64(stake) < b.Participation*float64(set.TotalStake()) {
			late = append(late, validator.Index)
		}
		stake += validator.Stake
	}
	return quorum, late
}

// signAggregate signs once, with the sum of the signers' secret keys.
func (b *Builder) signAggregate(link types.Link, signers []types.NodeID) types.Aggregate {
	var sum fr.Element
	for _, index := range signers {
		key, isRealKey := b.Signers[index].(*bls.SecretKey)
		if !isRealKey {
			return b.SignVotes(link, signers...)
		}
		sum.Add(&sum, new(fr.Element).SetBytes(new(key.Bytes())[:]))
	}
	share := testnet.Must(bls.ParseSecretKey(sum.Bytes())).Sign(link.VoteMessage(b.GenesisHash))
	signature := testnet.Must(b.Scheme.Aggregate([]bls.Share{share}))
	return types.Aggregate{Link: link, Multisignature: types.Multisignature{Signers: types.NewBitmap(signers...), Signature: signature}}
}
