package apitypes

import "marlowe.example/marrow/types"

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
	Kind   types.ProposalKind `json:"kind" enum:"approve-stake,remove-validator,suspend,resume,set-parameter,replace-owner-key"`
	// Member, Validators, OwnerKey, Parameter and Value are set if Kind uses them.
	Member     string          `json:"member,omitzero"`
	Validators []types.NodeID  `json:"validators,omitempty"`
	OwnerKey   types.PublicKey `json:"owner_key,omitzero"`
	Parameter  string          `json:"parameter,omitzero"`
	// Value is the approved stake or the parameter's new value.
	Value  string `json:"value,omitzero"`
	Status string `json:"status" enum:"open,delayed,enacted,expired,canceled,failed"`
	// Reason is why an approved proposal failed.
	Reason string `json:"reason,omitzero"`
	// Creator and ID are the member and the ID of the operation that created it.
	Creator       string `json:"creator"`
	ID            string `json:"id"`
	CreatedHeight uint64 `json:"created_height"`
	// EndHeight is the last height for an approval while the proposal is open, and for
	// an objection while it is delayed. Afterwards it is the height of the decision.
	EndHeight uint64   `json:"end_height"`
	Approvers []string `json:"approvers"`
	// ApprovingStake is the stake that Approvers have now, and ApprovingStakeRatio its share.
	ApprovingStake      string  `json:"approving_stake"`
	ApprovingStakeRatio float64 `json:"approving_stake_ratio"`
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
