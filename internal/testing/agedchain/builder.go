package agedchain

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// Builder appends valid blocks to a block store. Its certificates have a bare quorum,
// and the other votes are late votes, as on a running network.
type Builder struct {
	*testchain.Chain
	Store *blockstore.Store
	// Participation is the share of the stake, from 0 to 1, whose votes are recorded.
	Participation float64
	// OnStored, unless nil, is called after each block.
	OnStored func(*ledger.Finalized)
	// Err is the first storage error or rejected item.
	Err error
}

// NewBuilder returns a builder with full participation for an empty store.
func NewBuilder(network *testnet.Network, blocks *blockstore.Store) *Builder {
	b := &Builder{Chain: testchain.New(network), Store: blocks, Participation: 1}
	b.SignBlock = b.signBlock
	return b
}

// NewBuilderInMemory returns a builder for the network of config.
func NewBuilderInMemory(config testnet.Config) *Builder {
	network := testnet.New(config)
	return NewBuilder(network, testnet.Must(blockstore.Open(vfs.NewMem(), "blocks", network.Genesis)))
}

// StoreBlock finalizes and stores a block with batches, all of whose items must settle.
func (b *Builder) StoreBlock(batches ...[]byte) *ledger.Finalized {
	finalized := b.AppendBlock(batches...)
	outcomes := finalized.Block.Results.Outcomes
	if index := slices.IndexFunc(outcomes, func(outcome types.Outcome) bool { return !outcome.IsApplied() }); index >= 0 {
		b.Err = cmp.Or(b.Err, fmt.Errorf("item %d of block %d has outcome %v", index, b.Tip.Header.Height, outcomes[index]))
	}
	var changes []types.Validator
	if finalized.Result.EndsEra {
		changes = b.Eras[0].Changes
	}
	b.Blocks, b.Eras = nil, nil
	b.Err = cmp.Or(b.Err, b.Store.AppendBlock(finalized.Block, nil), b.Store.Finalize(&finalized.Proof.Justification, changes))
	if b.Err == nil && b.Store.IsCheckpointDue() {
		b.Err = b.Store.WriteCheckpoint()
	}
	if b.OnStored != nil {
		b.OnStored(finalized)
	}
	return finalized
}

// StoreTransfer stores a block with one transfer of the first member, and returns its
// receipt without steps.
func (b *Builder) StoreTransfer(id string) *types.Receipt {
	members := b.Genesis.Members
	transfer := types.Transfer{ID: id, From: types.Account{Member: members[0].Name}, To: types.Account{Member: members[1].Name}, Amount: 1}
	finalized := b.StoreBlock(b.signForMember(0, b.MemberKeys[0], types.Transaction{Transfers: []types.Transfer{transfer}}))
	items := slices.Collect(finalized.Block.Items())
	receipt := types.NewReceipt(b.Genesis, &finalized.Block.Header, &items[0], finalized.Result.Outcomes.Path(0))
	receipt.Finality = finalized.Proof
	return receipt
}

func (b *Builder) signForMember(memberIndex int, key *types.PrivateKey, transaction types.Transaction) []byte {
	transaction.Member, transaction.Expiry = b.Genesis.Members[memberIndex].Name, b.ComputeExpiry(b.NextSlot())
	return b.SignTransaction(key, transaction)
}

func (b *Builder) signForOwner(validator types.NodeID, operation types.Operation) []byte {
	name := b.Ledger.Registry().Validators[validator].Member
	memberIndex := slices.IndexFunc(b.Genesis.Members, func(member types.GenesisMember) bool { return member.Name == name })
	operation.ID, operation.Node = fmt.Sprint(operation.Kind, "-", b.NextSlot()), validator
	return b.signForMember(memberIndex, b.MemberKeys[memberIndex], types.Transaction{Operation: &operation})
}

// RaiseStake ends the era with a deposit of 1% of the validator's stake, from its
// member's account 1.
func (b *Builder) RaiseStake(validator types.NodeID) {
	amount := max(b.Ledger.Registry().Validators[validator].Bonded/100, 1)
	b.StoreBlock(b.signForOwner(validator, types.Operation{Kind: types.OperationDeposit, FromNumber: 1, Amount: amount}))
}

// RegisterIncarnation ends the era without turnover, as a reboot of the validator does.
func (b *Builder) RegisterIncarnation(validator types.NodeID) {
	registry := b.Ledger.Registry()
	id := types.IncarnationID(binary.BigEndian.AppendUint64(make([]byte, 8), registry.Height+1))
	operation := types.NewIncarnationRegistration(validator, types.Incarnation{ID: id}, registry.Height)
	transaction := types.Transaction{Member: registry.Validators[validator].Member, Expiry: b.Genesis.Time, Operation: operation}
	b.StoreBlock(b.SignTransaction(b.TransportKeys[validator], transaction))
}

// ReplaceValidator ends two eras: the next validator of Signers joins for the member
// at memberIndex with the stake of leaving, which then withdraws.
func (b *Builder) ReplaceValidator(leaving types.NodeID, memberIndex int, addresses []string) (joined types.NodeID) {
	registry := b.Ledger.Registry()
	joined = types.NodeID(len(registry.Validators))
	if int(joined) == len(b.Signers) {
		b.NewRegistration("", 0) // It derives the next keys.
	}
	signer, transportKey := b.Signers[joined], b.TransportKeys[joined]
	registration := &types.Operation{
		ID: fmt.Sprint("register-", joined), Kind: types.OperationRegisterValidator, FromNumber: 1, Amount: registry.Validators[leaving].Bonded,
		ValidatorKey: signer.PublicKey(), ProofOfPossession: signer.ProvePossession(), TransportKey: transportKey.PublicKey(), Addresses: addresses,
	}
	batches := [][]byte{
		b.signForMember(memberIndex, b.MemberKeys[memberIndex], types.Transaction{Operation: registration}),
		b.signForMember(memberIndex, transportKey, types.Transaction{Operation: types.NewActivation(joined, 0)}),
	}
	// A devnet has provisioned the incarnation of leaving in the home that runs joined.
	if incarnation := registry.Validators[leaving].Incarnation.Incarnation; !incarnation.ID.IsZero() {
		operation := types.NewIncarnationRegistration(joined, incarnation, registry.Height)
		batches = append(batches, b.signForMember(memberIndex, transportKey, types.Transaction{Operation: operation}))
	}
	b.StoreBlock(batches...)
	b.StoreBlock(b.signForOwner(leaving, types.Operation{Kind: types.OperationWithdraw}))
	return joined
}

// NewProver returns a prover of the stored blocks.
func (b *Builder) NewProver() *prover.Prover {
	return prover.New(prover.Config{Genesis: b.Genesis, Scheme: b.Scheme, Blocks: b.Store, GetRegistry: b.Ledger.Registry})
}

// ExportCheckpoint returns the checkpoint of the tip.
func (b *Builder) ExportCheckpoint() *verify.Checkpoint {
	registry := b.Ledger.Registry()
	checkpoint := &verify.Checkpoint{GenesisHash: b.GenesisHash, Era: registry.Set.Era(), Header: new(b.Tip.Header), Validators: registry.Set.Validators()}
	for _, node := range registry.Nodes() {
		if registry.Set.Find(node.ID) != nil {
			checkpoint.Peers = append(checkpoint.Peers, verify.Peer(node))
		}
	}
	return checkpoint
}
