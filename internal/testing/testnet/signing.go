package testnet

import (
	"fmt"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// ComputeExpiry returns the latest expiry that a block in slot accepts.
func (n *Network) ComputeExpiry(slot uint64) time.Time {
	return n.Genesis.SlotEnd(slot).Add(types.MaxTransactionLifetime)
}

// SetFormatVersion selects the format of the transfers that are signed from now on.
func (n *Network) SetFormatVersion(version types.ProtocolVersion) {
	atomic.StoreUint32(&n.formatVersion, uint32(version))
}

// GetFormatVersion returns the version of SetFormatVersion, and at least that of the genesis.
func (n *Network) GetFormatVersion() types.ProtocolVersion {
	return max(types.ProtocolVersion(atomic.LoadUint32(&n.formatVersion)), n.Genesis.ProtocolVersion())
}

// SignTransaction returns the encoding of transaction, signed with key in the format of GetFormatVersion.
func (n *Network) SignTransaction(key *types.PrivateKey, transaction types.Transaction) []byte {
	if !transaction.UsesLegacyFormat {
		transaction.SelectFormat(n.GetFormatVersion())
	}
	return Must(transaction.Sign(n.GenesisHash, key))
}

// SignTransfer returns one transfer between the accounts 0 of two members, given
// by index. It is valid for five minutes from slot.
func (n *Network) SignTransfer(from, to int, id string, amount, slot uint64) []byte {
	return n.SignTransfers(from, slot, types.Transfer{ID: id, From: NewAccount(from, 0), To: NewAccount(to, 0), Amount: amount})
}

// SignTransfers returns a transaction that is valid for five minutes from slot.
func (n *Network) SignTransfers(memberIndex int, slot uint64, transfers ...types.Transfer) []byte {
	return n.SignTransaction(n.MemberKeys[memberIndex], types.Transaction{Member: FormatMemberName(memberIndex), Expiry: n.ComputeExpiry(slot), Transfers: transfers})
}

// SignOperation returns a transaction that is valid for five minutes from slot. It
// signs an activation with the validator's transport key, and anything else with
// the member's owner key.
func (n *Network) SignOperation(memberIndex int, slot uint64, operation *types.Operation) []byte {
	key := n.MemberKeys[memberIndex]
	if operation.Kind == types.OperationActivate {
		key = n.TransportKeys[operation.Node]
	}
	return n.SignTransaction(key, types.Transaction{Member: FormatMemberName(memberIndex), Expiry: n.ComputeExpiry(slot), Operation: operation})
}

// SignMessage returns the aggregated signature of signers on message.
func (n *Network) SignMessage(message []byte, signers ...types.NodeID) types.Multisignature {
	bitmap := types.NewBitmap(signers...)
	var shares []bls.Share
	for signer := range bitmap.All() {
		shares = append(shares, n.Signers[signer].Sign(message))
	}
	return types.Multisignature{Signers: bitmap, Signature: Must(n.Scheme.Aggregate(shares))}
}

// SignVotes returns the aggregated votes of signers for link.
func (n *Network) SignVotes(link types.Link, signers ...types.NodeID) types.Aggregate {
	return types.Aggregate{Link: link, Multisignature: n.SignMessage(link.VoteMessage(n.GenesisHash), signers...)}
}

// SignDoubleVote returns evidence that offenders voted twice in targetRound.
func (n *Network) SignDoubleVote(targetRound uint64, offenders ...types.NodeID) types.Evidence {
	first := types.Link{Target: types.Checkpoint{Round: targetRound, Hash: types.Hash{1}}}
	second := types.Link{Target: types.Checkpoint{Round: targetRound, Hash: types.Hash{2}}}
	return types.Evidence{First: n.SignVotes(first, offenders...), Second: n.SignVotes(second, offenders...)}
}

// SignFinality returns the two certificates with which all of set finalizes header.
func (n *Network) SignFinality(header *types.Header, set *types.ValidatorSet) types.Justification {
	var signers []types.NodeID
	for _, validator := range set.Validators() {
		signers = append(signers, validator.Index)
	}
	finality := types.Justification{Header: *header}
	link := finality.NextLink(header.View)
	finality.Certificates = []types.Aggregate{n.SignVotes(link, signers...), n.SignVotes(types.NewFinalizingLink(link.Target), signers...)}
	return finality
}

// SignProposal returns the transactions with which the first of the members creates
// the proposal that gets number, and the others approve it.
func (n *Network) SignProposal(slot, number uint64, proposal types.Proposal, memberIndexes ...int) (transactions [][]byte) {
	operation := types.Operation{ID: fmt.Sprint("proposal-", number), Kind: types.OperationCreateProposal, Proposal: proposal}
	for _, memberIndex := range memberIndexes {
		transactions = append(transactions, n.SignOperation(memberIndex, slot, &operation))
		operation.Kind, operation.ProposalNumber = types.OperationApproveProposal, number
	}
	return transactions
}

// SignSponsoredValidator returns the transactions with which the holder of the cooperative's
// key admits and funds a new member, and registers and activates the next validator for it.
func (n *Network) SignSponsoredValidator(slot, deposit uint64) [][]byte {
	node := len(n.Signers)
	name, key := fmt.Sprint("admitted-", node), n.DeriveKey("admitted", node)
	signOperation := func(member string, key *types.PrivateKey, operation *types.Operation) []byte {
		return n.SignTransaction(key, types.Transaction{Member: member, Expiry: n.ComputeExpiry(slot), Operation: operation})
	}
	admission := &types.Operation{ID: "admit-" + name, Kind: types.OperationAdmitMember, Name: name, OwnerKey: key.PublicKey(), AccountCount: 1}
	funding := types.Transfer{ID: "fund-" + name, From: types.Account{Member: types.TreasuryMember}, To: types.Account{Member: name}, Amount: deposit}
	registration := n.NewRegistration("register", deposit)
	return [][]byte{
		signOperation(types.TreasuryMember, n.CooperativeKey, admission),
		n.SignTransaction(n.CooperativeKey, types.Transaction{Member: types.TreasuryMember, Expiry: n.ComputeExpiry(slot), Transfers: []types.Transfer{funding}}),
		signOperation(name, key, registration),
		signOperation(name, n.TransportKeys[node], types.NewActivation(types.NodeID(node), 0)),
	}
}

// FindTransportKey returns the public transport key of validator.
func (n *Network) FindTransportKey(validator types.NodeID) types.PublicKey {
	return n.TransportKeys[validator].PublicKey()
}
