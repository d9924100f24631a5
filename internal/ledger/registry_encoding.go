package ledger

import (
	"cmp"
	"math"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

const maxStatusBytes = 16

// registryRecord is the layout of the part of a Registry that changes rarely.
type registryRecord Registry

func (r *registryRecord) Code(c *codec.Coder) {
	c.Uint64(&r.Revision)
	if r.Version.Rules().HasItemKinds {
		// It precedes the lists, because clients decode only a prefix.
		types.CodeOptionalTime(c, &r.Version5Time)
	}
	c.Uint32(&r.balanceCount)
	codec.Optional(c, &r.Set)
	codec.SliceFunc(c, &r.Members, types.MaxMembers, func(member *Member) { member.code(c) })
	codec.SliceFunc(c, &r.Validators, types.MaxValidators, func(validator *Validator) { validator.code(c) })
	codec.SliceFunc(c, &r.Observers, types.MaxMembers*r.Version.Rules().MaxObserverRegistrations, func(observer *Observer) {
		codeNode(c, &observer.Member, &observer.TransportKey, &observer.Addresses)
		c.Bool(&observer.IsRemoved)
	})
	if r.Version.Rules().HasGovernance {
		r.codeGovernance(c)
	}
	if r.Version.Rules().HasHistoryRoot {
		for index := range r.Validators {
			c.Fixed(r.Validators[index].ProofOfPossession[:])
		}
	}
	if r.Version.Rules().HasDetails {
		r.codeReaders(c)
	}
	if r.Version.Rules().HasArchiveNodes {
		r.codeArchiveNodes(c)
	}
	if r.Version.Rules().HasIncarnations {
		r.codeIncarnations(c)
	}
	// Add new fields above: this one has no bytes while it is empty.
	if r.Version.Rules().HasDecryptionKeys {
		r.codeDecryptionKeys(c)
	}
}

func (m *Member) code(c *codec.Coder) {
	c.String(&m.Name, types.MaxMemberNameBytes)
	types.CodeMemberKeys(c, &m.OwnerKey, &m.PaymentKeys)
	for _, field := range []*uint32{&m.AccountCount, &m.genesisAccounts, &m.genesisIndex, &m.openedIndex} {
		c.Uint32(field)
	}
	c.Uint64(&m.stakeLimitHeight)
}

func (v *Validator) code(c *codec.Coder) {
	codeNode(c, &v.Member, &v.TransportKey, &v.Addresses)
	c.Fixed(v.Key[:])
	c.String((*string)(&v.Status), maxStatusBytes)
	codeIntegers(c, &v.Bonded, &v.PayoutHeight, &v.ExitHeight)
	// Each withdrawal beyond Rules.MaxPartialWithdrawals needs a block in which other stake leaves.
	codec.SliceFunc(c, &v.Unbonding, math.MaxInt32, func(withdrawal *Withdrawal) {
		codeIntegers(c, &withdrawal.Amount, &withdrawal.PayoutHeight)
	})
	codec.Optional(c, &v.Penalty)
}

// Code defines the binary layout.
func (p *Penalty) Code(c *codec.Coder) {
	codeIntegers(c, &p.Height, &p.Slot, &p.Amount)
	c.Uint32(&p.EntryIndex)
	c.Uint32(&p.EvidenceIndex)
}

func codeNode(c *codec.Coder, member *string, transportKey *types.PublicKey, addresses *[]string) {
	c.String(member, types.MaxMemberNameBytes)
	c.Fixed(transportKey[:])
	types.CodeAddresses(c, addresses)
}

func codeIntegers(c *codec.Coder, fields ...*uint64) {
	for _, field := range fields {
		c.Uint64(field)
	}
}

// participationRecord is the layout of the part that every block changes.
type participationRecord Registry

func (p *participationRecord) Code(c *codec.Coder) {
	codec.SliceFunc(c, &p.Participation, types.MaxValidators, func(record *Participation) {
		codeIntegers(c, &record.VoteCount, &record.LastVoteHeight, &record.AccruedReward, &record.accruedFraction)
	})
	if p.Version.Rules().HasGovernance {
		p.spending.code(c, p.Version.Rules())
	}
	if p.Version.Rules().HasHistoryRoot {
		p.code(c)
	}
	// Decoding starts with the manifest's version, which is 3 in a state of version 4.
	if c.HasInput() || p.Version.Rules().MaxFormerOwnerKeys > 0 {
		p.Version.Code(c)
		codeFormerOwnerKeys(c, p.Members, p.Version.Rules())
	}
	if p.Version.Rules().HasArchiveNodes {
		p.codeArchiveRecords(c)
	}
	if p.Version.Rules().HasKeepers {
		p.codeRecentHashes(c)
	}
}

// decodeRegistry rebuilds the registry of a state whose sections are verified.
func decodeRegistry(s *state) (*Registry, error) {
	if err := s.version.CheckSupport(); err != nil {
		return nil, err
	}
	record := registryRecord{Version: s.version}
	if err := codec.Decode(s.registrySection.data, &record); err != nil {
		return nil, err
	}
	registry := newRegistry()
	registry.Version = s.version
	for _, member := range record.Members {
		registry.addMember(member)
	}
	for _, validator := range record.Validators {
		registry.addValidator(validator)
	}
	for _, observer := range record.Observers {
		registry.addObserver(observer)
	}
	registry.Height, registry.Slot, registry.Revision = s.height, s.slot, record.Revision
	registry.Set, registry.balanceCount = record.Set, record.balanceCount
	registry.Version5Time = record.Version5Time
	registry.Turnover = registry.Set.Era() * types.FullTurnover
	registry.Parameters, registry.upgradeVersion = record.Parameters, record.upgradeVersion
	registry.Proposals, registry.proposalCount = record.Proposals, record.proposalCount
	registry.ArchiveState, registry.sharedRegistrationHeight = record.ArchiveState, record.sharedRegistrationHeight
	err := codec.Decode(s.participationSection.data, (*participationRecord)(registry))
	registry.finishEdit()
	return registry, cmp.Or(registry.Version.CheckSupport(), err)
}
