package check

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"strconv"
	"strings"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// layout builds a byte string in the notation of docs/formats.md.
type layout []byte

func newLayout(domain string) layout { return layout("marrow/1/" + domain + "\x00") }

func (l layout) addBytes(data ...byte) layout { return append(l, data...) }

func (l layout) addUint32(values ...uint32) layout {
	for _, value := range values {
		l = binary.BigEndian.AppendUint32(l, value)
	}
	return l
}

func (l layout) addUint64(values ...uint64) layout {
	for _, value := range values {
		l = binary.BigEndian.AppendUint64(l, value)
	}
	return l
}

func (l layout) addHashes(hashes ...types.Hash) layout {
	for _, hash := range hashes {
		l = append(l, hash[:]...)
	}
	return l
}

func (l layout) addCount(count int) layout { return l.addUint32(uint32(count)) }

func (l layout) addText8(text string) layout { return append(append(l, byte(len(text))), text...) }

func (l layout) addText32(text string) layout { return append(l.addCount(len(text)), text...) }

func (l layout) addLink(link types.Link) layout {
	return l.addUint64(link.Source.Round).addHashes(link.Source.Hash).addUint64(link.Target.Round).addHashes(link.Target.Hash)
}

func (l layout) addAggregates(aggregates ...types.Aggregate) layout {
	for _, a := range aggregates {
		l = l.addLink(a.Link).addCount(len(a.Signers)).addBytes(a.Signers...).addBytes(a.Signature[:]...)
	}
	return l
}

func (l layout) computeHash() types.Hash { return sha256.Sum256(l) }

func (l layout) addBool(value bool) layout {
	if value {
		return l.addBytes(1)
	}
	return l.addBytes(0)
}

func (l layout) addRestrictions(r types.Restrictions) layout {
	l = l.addCount(len(r.KeyLimits))
	for _, limit := range r.KeyLimits {
		l = l.addBytes(limit.Key[:]...).addCount(len(limit.Accounts))
		for _, accounts := range limit.Accounts {
			l = l.addUint32(accounts.First, accounts.Last)
		}
		l = l.addUint64(limit.MaxPerTransfer, limit.MaxPerDay)
	}
	return l.addBool(r.IsSuspended).addBool(r.IsSponsored)
}

func (l layout) addKeys(keys []types.PublicKey) layout {
	l = l.addCount(len(keys))
	for _, key := range keys {
		l = l.addBytes(key[:]...)
	}
	return l
}

func (l layout) addAddresses(addresses []string) layout {
	l = l.addCount(len(addresses))
	for _, address := range addresses {
		l = l.addText32(address)
	}
	return l
}

func (l layout) addPredecessor(p *types.Predecessor) layout {
	l = l.addBytes(p.GenesisHash[:]...).addUint64(p.Height).addBytes(p.BlockHash[:]...).addBytes(p.BalancesHash[:]...).addBytes(p.IDsHash[:]...).
		addUint32(p.TreasuryAccountCount).addKeys(p.TreasuryPaymentKeys).addRestrictions(p.TreasuryRestrictions).addCount(len(p.Observers))
	for _, observer := range p.Observers {
		l = l.addText32(observer.Member).addBytes(observer.TransportKey[:]...).addAddresses(observer.Addresses)
	}
	if len(p.RetiredVoteKeys) > 0 {
		l = l.addCount(len(p.RetiredVoteKeys))
	}
	for _, key := range p.RetiredVoteKeys {
		l = l.addBytes(key[:]...)
	}
	return l
}

func hashGenesis(g *types.Genesis) types.Hash {
	l := newLayout("genesis").addUint32(g.Version).addUint64(uint64(g.Time.UnixMilli())).addUint32(g.SlotMilliseconds).addBytes(g.Decimals).
		addText32(g.TransactionScheme).addText32(g.VoteScheme).addUint64(g.UnbondingBlocks).
		addUint32(g.MaxBlockBytes, g.MaxBlockSignatures, g.MaxBlockTransfers, g.MaxOpenedAccounts).
		addUint64(g.MinDeposit, g.MaxDeposit, g.MaxMemberDeposit, g.BlockReward, g.RewardIntervalBlocks).
		addBytes(g.CooperativeKey[:]...).addUint64(g.TreasuryBalance).addCount(len(g.Members))
	for _, member := range g.Members {
		l = l.addText32(member.Name).addBytes(member.OwnerKey[:]...).addKeys(member.PaymentKeys)
		l = l.addUint32(member.AccountCount).addUint64(member.Balance, member.OtherBalance)
		if g.Version != 1 {
			l = l.addRestrictions(member.Restrictions)
		}
	}
	l = l.addCount(len(g.Validators))
	for _, v := range g.Validators {
		l = l.addText32(v.Member).addBytes(v.Key[:]...).addBytes(v.ProofOfPossession[:]...).addBytes(v.TransportKey[:]...)
		l = l.addAddresses(v.Addresses).addUint64(v.Deposit)
	}
	if g.Version != 1 {
		l = l.addText32(g.Currency).addUint64(g.ProposalBlocks, g.OwnerKeyDelayBlocks)
	}
	if g.Version >= 5 {
		l = l.addCount(len(g.ArchiveNodes))
		for _, node := range g.ArchiveNodes {
			l = l.addUint32(uint32(node.Node)).addText32(node.FailureDomain)
		}
		l = l.addUint64(uint64(max(0, g.Version5Time.UnixMilli())))
		l = l.addUint64(*cmp.Or(g.MassRestartPercent, new(uint64(95))))
		for _, v := range g.Validators {
			l = l.addBytes(v.Incarnation[:]...)
		}
	}
	if g.Predecessor != nil {
		l = l.addPredecessor(g.Predecessor)
	}
	return l.computeHash()
}

func hashHeader(h *types.Header) types.Hash {
	l := newLayout("header")
	if h.Version != 0 {
		l = l.addBytes(byte(h.Version))
	}
	l = l.addUint64(h.Height, h.Slot, uint64(h.View)).addHashes(h.ParentHash).addUint64(h.SourceRound).
		addHashes(h.ParentStateRoot, h.VotesHash, h.TransactionsHash, h.ResultsHash, h.OutcomeRoot).
		addUint32(h.OutcomeCount).addBool(h.EndsEra).addHashes(h.NextSetHash, h.KeysHash)
	if h.Version != 0 {
		l = l.addHashes(h.HistoryRoot).addUint64(h.Turnover, h.AnchorHeight)
	}
	return l.computeHash()
}

func hashVotes(v *types.Votes) types.Hash {
	l := newLayout("votes").addCount(len(v.Certificates)).addAggregates(v.Certificates...).addCount(len(v.Evidence))
	for _, evidence := range v.Evidence {
		l = l.addAggregates(evidence.First, evidence.Second)
	}
	return l.addCount(len(v.StrayVotes)).addAggregates(v.StrayVotes...).addCount(len(v.LateVotes)).addAggregates(v.LateVotes...).computeHash()
}

// The outcome codes of a transfer with a receipt. codeInvalid stands for any other.
const (
	codeSettled           = 0
	codeInsufficientFunds = 2
	codeUnknownAccount    = 3
	codeAtomicFailure     = 4
	codeLimitExceeded     = 13
	codeMemberSuspended   = 15
	codeDuplicatePayment  = 23
	codeReserved          = 32
	codeQueued            = 33
	codeRejectedByPayee   = 34
	codeCanceled          = 35
	codeTimedOut          = 36
	codeUnknownPayment    = 37
	codeNotAuthorized     = 38
	codeInvalid           = 255
)

// codeNames has the reason of each rejection, and the status of each other outcome.
var codeNames = map[byte]string{
	codeSettled: "settled", codeInsufficientFunds: "insufficient_funds", codeUnknownAccount: "unknown_account",
	codeAtomicFailure: "atomic_failure", codeLimitExceeded: "limit_exceeded", codeMemberSuspended: "member_suspended",
	codeDuplicatePayment: "duplicate_payment", codeReserved: "reserved", codeQueued: "queued",
	codeRejectedByPayee: "rejected_by_payee", codeCanceled: "canceled", codeTimedOut: "timed_out",
	codeUnknownPayment: "unknown_payment", codeNotAuthorized: "not_authorized",
}

func getOutcomeCode(outcome *record.Outcome) byte {
	if outcome.Status == types.StatusSettled && outcome.Reason == "" {
		return codeSettled
	}
	for code, name := range codeNames {
		status, reason := types.StatusRejected, name
		if code == codeSettled || isOpenCode(code) || code == codeCanceled || code == codeTimedOut {
			status, reason = types.Status(name), ""
		}
		if outcome.Status == status && outcome.Reason == reason {
			return code
		}
	}
	return codeInvalid
}

// hashLeaf returns a leaf of protocol version 2, the lowest under which a load runs.
func hashLeaf(t *record.Transfer, key types.PublicKey, code byte) types.Hash {
	const keyFlag = 0x80
	itemType := keyFlag | byte(cmp.Or(t.Kind, types.ItemTransfer))
	return sha256.Sum256(make(layout, 0, 128).addBytes(itemType, code).addBytes(key[:]...).addText8(t.From.Member).addTransfer(t).addTerms(t))
}

func (l layout) addTerms(t *record.Transfer) layout {
	switch t.Kind {
	case types.ItemHold:
		return l.addUint64(uint64(t.Deadline))
	case types.ItemQueued:
		return l.addUint64(uint64(t.Deadline)).addBytes(t.Priority)
	case types.ItemReject:
		return l.addBytes(t.ReasonCode[:]...)
	}
	return l
}

func (l layout) addTransfer(t *record.Transfer) layout {
	l = l.addText8(t.ID).addUint32(t.From.Number).addText8(t.To.Member).addUint32(t.To.Number).addUint64(t.Amount)
	return append(layout(binary.BigEndian.AppendUint16(l, uint16(len(t.Memo)))), t.Memo...)
}

// computeRoot overwrites nodes, which are the leaves.
func computeRoot(nodes []types.Hash) types.Hash {
	if len(nodes) == 0 {
		return types.Hash{}
	}
	buffer := make(layout, 0, 2*sha256.Size)
	for ; len(nodes) > 1; nodes = nodes[:len(nodes)/2] {
		if len(nodes)%2 == 1 {
			nodes = append(nodes, types.Hash{})
		}
		for index := range len(nodes) / 2 {
			nodes[index] = buffer.addHashes(nodes[2*index], nodes[2*index+1]).computeHash()
		}
	}
	return nodes[0]
}

func hasSigner(signers []byte, validator types.NodeID) bool {
	return int(validator/8) < len(signers) && signers[validator/8]&(1<<(validator%8)) != 0
}

func listSigners(signers []byte) (validators []types.NodeID) {
	for index, bits := range signers {
		for validator := types.NodeID(8 * index); bits != 0; validator, bits = validator+1, bits>>1 {
			if bits&1 != 0 {
				validators = append(validators, validator)
			}
		}
	}
	return validators
}

// parseAmount returns the minor units of an amount that a node served.
func (c *checker) parseAmount(text string) uint64 {
	whole, fraction, _ := strings.Cut(text, ".")
	amount, err := strconv.ParseUint(whole+fraction, 10, 64)
	if err != nil || len(fraction) != int(c.genesis.Decimals) {
		c.reads.addViolation("a node served the amount %q, expected a number with %d decimals", text, c.genesis.Decimals)
	}
	return amount
}
