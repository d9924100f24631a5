package apitypes

import (
	"time"

	"marlowe.example/marrow/types"
)

// KeyLimit restricts a payment key. An absent field sets no limit.
type KeyLimit struct {
	Key            types.PublicKey      `json:"key"`
	Accounts       []types.AccountRange `json:"accounts,omitempty"`
	MaxPerTransfer string               `json:"max_per_transfer,omitzero"`
	MaxPerDay      string               `json:"max_per_day,omitzero"`
	// RemainingPerDay is what is left of MaxPerDay at the response's block.
	RemainingPerDay string `json:"remaining_per_day,omitzero"`
}

// DescribeKeyLimits returns limits with their amounts in decimal notation.
func DescribeKeyLimits(limits []types.KeyLimit, decimals uint8) (described []KeyLimit) {
	formatLimit := func(amount uint64) string {
		if amount == 0 {
			return ""
		}
		return types.FormatAmount(amount, decimals)
	}
	for _, limit := range limits {
		described = append(described, KeyLimit{
			Key: limit.Key, Accounts: limit.Accounts, MaxPerTransfer: formatLimit(limit.MaxPerTransfer), MaxPerDay: formatLimit(limit.MaxPerDay),
		})
	}
	return described
}

// Proposal is a decision of the members, with its approvals.
type Proposal struct {
	Number uint64             `json:"proposal"`
	Kind   types.ProposalKind `json:"kind" enum:"approve-stake,remove-validator,suspend,resume,set-parameter,replace-owner-key,set-archive-nodes"`
	// Member, Validators, OwnerKey, Parameter, Value and ArchiveNodes are set if Kind uses them.
	Member     string          `json:"member,omitzero"`
	Validators []types.NodeID  `json:"validators,omitempty"`
	OwnerKey   types.PublicKey `json:"owner_key,omitzero"`
	Parameter  string          `json:"parameter,omitzero"`
	// Value is the approved stake or the parameter's new value.
	Value        string              `json:"value,omitzero"`
	ArchiveNodes []types.ArchiveNode `json:"archive_nodes,omitempty"`
	// CreatorReason is the creator's explanation.
	CreatorReason string `json:"creator_reason,omitzero"`
	// AffectedMembers are those whose keys, payments or stake the proposal changes.
	AffectedMembers []string `json:"affected_members,omitempty"`
	Status          string   `json:"status" enum:"open,delayed,objected,overruled,enacted,expired,canceled,withdrawn,failed"`
	// Reason is why an approved proposal failed.
	Reason string `json:"reason,omitzero"`
	// Creator and ID are the member and the ID of the operation that created it.
	Creator       string `json:"creator"`
	ID            string `json:"id"`
	CreatedHeight uint64 `json:"created_height"`
	// EndHeight is the last height with Status while the proposal is undecided, and EndTime
	// the earliest time of that block. Afterwards they are those of the decision.
	EndHeight uint64    `json:"end_height"`
	EndTime   time.Time `json:"end_time,omitzero"`
	Approvers []string  `json:"approvers"`
	// HasObjection is set once the owner key has objected. From then on, Overrulers count instead of Approvers.
	HasObjection bool     `json:"objection,omitzero"`
	Overrulers   []string `json:"overrulers,omitempty"`
	// ApprovingStake is the stake of the members that count, and ApprovingStakeRatio its share of
	// TotalStake. While the proposal is open or objected, all stakes are the current ones, and afterwards
	// those at the end of the vote. A vote that ended in protocol version 2 has only a current ApprovingStake.
	ApprovingStake      string  `json:"approving_stake"`
	ApprovingStakeRatio float64 `json:"approving_stake_ratio"`
	TotalStake          string  `json:"total_stake,omitzero"`
	RequiredStake       string  `json:"required_stake,omitzero"`
	MissingStake        string  `json:"missing_stake,omitzero"`
}

// DescribeProposal returns a Proposal with only the fields that content determines.
func DescribeProposal(content *types.Proposal, decimals uint8) Proposal {
	proposal := Proposal{
		Kind: content.Kind, Member: content.Member, Validators: content.Validators, OwnerKey: content.OwnerKey,
		Parameter: content.Parameter.TrimUnit(), CreatorReason: content.Reason, ArchiveNodes: content.ArchiveNodes,
	}
	switch content.Kind {
	case types.ProposalApproveStake:
		proposal.Value = types.FormatAmount(content.Value, decimals)
	case types.ProposalSetParameter:
		proposal.Value = content.Parameter.FormatValue(content.Value, decimals)
	}
	return proposal
}

// ParseContent is the inverse of DescribeProposal. Every operation on p signs the result, as Operation.Proposal.
func (p *Proposal) ParseContent(decimals uint8) (content types.Proposal, err error) {
	content = types.Proposal{
		Kind: p.Kind, Member: p.Member, Validators: p.Validators, OwnerKey: p.OwnerKey, Reason: p.CreatorReason,
		Parameter: types.AddParameterUnit(p.Parameter), ArchiveNodes: p.ArchiveNodes,
	}
	if p.Kind == types.ProposalSetParameter {
		content.Value, err = content.Parameter.ParseValue(p.Value, decimals)
	} else if p.Kind == types.ProposalApproveStake || p.Value != "" {
		content.Value, err = types.ParseAmount(p.Value, decimals)
	}
	return content, err
}

// MemberStake is the current stake of a member.
type MemberStake struct {
	Member string `json:"member"`
	Stake  string `json:"stake"`
}

// ProposalDetail is the response of GET /v1/proposals/{proposal}.
type ProposalDetail struct {
	AtBlock
	Proposal
	// MissingMembers have stake that does not count for the proposal. They descend by stake.
	MissingMembers []MemberStake `json:"missing_members"`
}

// ProposalList is the response of GET /v1/proposals: by ascending number, every
// undecided proposal and the latest decided ones.
type ProposalList struct {
	AtBlock
	TotalStake string     `json:"total_stake"`
	Proposals  []Proposal `json:"proposals"`
}

// Parameter is a value that a proposal can change.
type Parameter struct {
	Name  string `json:"name"`
	Value string `json:"value"`
	// Minimum and Maximum bound the value that a proposal can set now.
	Minimum string `json:"minimum"`
	Maximum string `json:"maximum"`
}

// Protocol is the response of GET /v1/protocol: the rules of the next block.
type Protocol struct {
	AtBlock
	Version types.ProtocolVersion `json:"version"`
	// NodeVersion is the highest version that the answering node supports.
	NodeVersion types.ProtocolVersion `json:"node_version"`
	// UpgradeStakeRatio is the share of the stake that supports a higher version than Version.
	UpgradeStakeRatio float64     `json:"upgrade_stake_ratio"`
	Parameters        []Parameter `json:"parameters"`
}
