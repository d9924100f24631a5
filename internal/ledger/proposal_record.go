package ledger

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// ProposalStatus is a stage of a proposal's life cycle.
type ProposalStatus string

// The statuses of a proposal. All after ProposalOverruled are final.
const (
	ProposalOpen ProposalStatus = "open"
	// ProposalDelayed is approved, and waits for an objection.
	ProposalDelayed ProposalStatus = "delayed"
	// ProposalObjected waits for the members to overrule an objection.
	ProposalObjected ProposalStatus = "objected"
	// ProposalOverruled waits for the end of the further delay, and takes no objection.
	ProposalOverruled ProposalStatus = "overruled"
	ProposalEnacted   ProposalStatus = "enacted"
	ProposalExpired   ProposalStatus = "expired"
	// ProposalCanceled was ended by an objection, or by another replacement of the same key.
	ProposalCanceled ProposalStatus = "canceled"
	// ProposalWithdrawn was ended by its creator.
	ProposalWithdrawn ProposalStatus = "withdrawn"
	// ProposalFailed was approved, but the state no longer allowed its effect.
	ProposalFailed ProposalStatus = "failed"
)

// ProposalRecord is a proposal with its approvals.
type ProposalRecord struct {
	types.Proposal
	// Number counts from 1.
	Number uint64
	// Creator and ID are the member and the ID of the operation that created it.
	Creator, ID string
	Status      ProposalStatus
	// Failure is the cause of ProposalFailed.
	Failure       types.Outcome
	CreatedHeight uint64
	// EndHeight is the last height with Status while the proposal is undecided. Afterwards
	// it is the height of the decision.
	EndHeight uint64
	// StatusSlot is the slot of the latest change of Status under Rules.HasProposalContent, or 0.
	StatusSlot uint64
	// Approvers has the indexes in Registry.Members of the members that approve, and
	// Overrulers those of the members that overrule the objection.
	Approvers, Overrulers types.Bitmap
	HasObjection          bool
	// decision is the tally with which the latest vote ended.
	decision Tally
}

func (p *ProposalRecord) code(c *codec.Coder, rules *types.Rules) {
	p.CodeEffect(c)
	codeIntegers(c, &p.Number, &p.CreatedHeight, &p.EndHeight)
	c.String(&p.Creator, types.MaxMemberNameBytes)
	c.String(&p.ID, types.MaxIDBytes)
	c.String((*string)(&p.Status), maxStatusBytes)
	c.Uint8((*uint8)(&p.Failure))
	p.Approvers.Code(c)
	if rules.HasProposalContent {
		c.String(&p.Reason, types.MaxProposalReasonBytes)
		codeIntegers(c, &p.StatusSlot, &p.decision.Stake, &p.decision.RequiredStake, &p.decision.TotalStake)
	}
	if rules.CanOverrule() {
		c.Bool(&p.HasObjection)
		p.Overrulers.Code(c)
	}
}

// NeedsVotes reports whether the proposal waits for approvals, or for an objection to be overruled.
func (p *ProposalRecord) NeedsVotes() bool {
	return p.Status == ProposalOpen || p.Status == ProposalObjected
}

// IsUndecided reports whether the proposal can still take effect.
func (p *ProposalRecord) IsUndecided() bool {
	return p.NeedsVotes() || p.Status == ProposalDelayed || p.Status == ProposalOverruled
}

// GetVoters returns the members whose stake counts in the current or last vote.
func (p *ProposalRecord) GetVoters() types.Bitmap {
	if p.HasObjection {
		return p.Overrulers
	}
	return p.Approvers
}

func (p *ProposalRecord) replacesOwnerKeyOf(member string) bool {
	return p.Kind == types.ProposalReplaceOwnerKey && p.Member == member
}

// FindProposal returns the proposal with number, or nil if the state does not keep it.
func (r *Registry) FindProposal(number uint64) *ProposalRecord {
	compareNumber := func(p ProposalRecord, number uint64) int { return cmp.Compare(p.Number, number) }
	index, exists := slices.BinarySearchFunc(r.Proposals, number, compareNumber)
	if !exists {
		return nil
	}
	return &r.Proposals[index]
}

// ListAffectedMembers returns the sorted names of the members whose keys, payments, stake or duties proposal changes.
func (r *Registry) ListAffectedMembers(proposal *ProposalRecord) (names []string) {
	if proposal.Member != "" {
		return []string{proposal.Member}
	}
	for _, index := range proposal.Validators {
		names = append(names, r.Validators[index].Member)
	}
	for _, node := range proposal.ArchiveNodes {
		names = append(names, r.FindNodeMember(node.Node))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Tally is the count of one vote on a proposal.
type Tally struct{ Stake, RequiredStake, TotalStake uint64 }

// GetMissingStake returns the further stake with which the vote passes.
func (t Tally) GetMissingStake() uint64 { return t.RequiredStake - min(t.Stake, t.RequiredStake) }

// TallyProposal counts the vote that proposal needs, with the stake in Set. If it needs none, it returns
// the count with which its last vote ended: zero if that was without Rules.HasProposalContent.
func (r *Registry) TallyProposal(proposal *ProposalRecord) Tally {
	if !proposal.NeedsVotes() {
		return proposal.decision
	}
	total := r.Set.TotalStake()
	required := computeLeastPart(total, twoThirds)
	if proposal.HasObjection {
		// The objecting key controls its member's stake, which alone must not defeat the vote.
		otherStake := total - r.SumVotingStake(r.FindMember(proposal.Member))
		required = max(required, min(computeLeastPart(total, r.Rules().OverruleShare), otherStake))
	}
	return Tally{Stake: r.SumMemberStakes(proposal.GetVoters()), RequiredStake: required, TotalStake: total}
}

// computeLeastPart returns the least amount that reaches share of whole.
func computeLeastPart(whole uint64, share types.Fraction) uint64 {
	quotient, remainder := multiplyRatio(whole, share.Part, share.Whole)
	return quotient + min(remainder, 1)
}

// SumMemberStakes returns the stake in Set of the members with memberIndexes.
func (r *Registry) SumMemberStakes(memberIndexes types.Bitmap) (stake uint64) {
	for index := range memberIndexes.All() {
		stake += r.SumVotingStake(&r.Members[index])
	}
	return stake
}

// SumVotingStake returns the stake that member has in Set. Under Rules.RequiresBondedStake it omits
// what has been slashed or withdrawn since Set was formed.
func (r *Registry) SumVotingStake(member *Member) (stake uint64) {
	for _, index := range member.validators {
		switch validator := r.Set.Find(index); {
		case validator == nil:
		case r.Rules().RequiresBondedStake:
			stake += min(validator.Stake, r.FindDepositHolder(index).getStake())
		default:
			stake += validator.Stake
		}
	}
	return stake
}
