package chain

import (
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/types"
)

// Replayer validates consecutive blocks as a validator does, with every
// signature, but with no loop and no store.
type Replayer struct{ chain Chain }

// NewReplayer returns a replayer that commits to state. state is that after
// header, on which set voted.
func NewReplayer(genesis *types.Genesis, scheme bls.Scheme, state *ledger.Ledger, header *types.Header, set *types.ValidatorSet) *Replayer {
	return &Replayer{Chain{
		ctx:          &loop.Context{Genesis: genesis, GenesisHash: genesis.Hash(), Scheme: scheme},
		ledger:       state,
		publishedTip: newBase(header, state.Registry(), set),
	}}
}

// ApplyBlock validates, executes and commits the next block.
func (r *Replayer) ApplyBlock(block *types.Block) error {
	applied, err := r.chain.newAssembly(r.chain.publishedTip, trustNothing).applyBlock(block)
	if err != nil {
		return err
	}
	r.chain.publishedTip = applied
	return r.chain.ledger.Commit(applied.execution)
}
