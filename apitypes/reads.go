package apitypes

import (
	"cmp"
	"fmt"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// Amounts in this file are decimal strings, as types.FormatAmount writes them.

// Balance is one account's balance.
type Balance struct {
	AtBlock
	Account types.Account `json:"account"`
	// Balance is the sum of the account's entries. Open holds have Reserved a part of it, and the rest is Available.
	// A node omits both for an earlier height.
	Balance   string `json:"balance"`
	Reserved  string `json:"reserved,omitzero"`
	Available string `json:"available,omitzero"`
	// IsProven is set by the Go client if the genesis or a state root proves the amounts.
	IsProven bool `json:"-"`
}

// ComputeAvailable returns balance minus reserved, which must have the same number of decimals.
func ComputeAvailable(balance, reserved string) (string, error) {
	decimals := types.CountDecimals(balance)
	total, totalErr := types.ParseAmount(balance, decimals)
	part, partErr := types.ParseAmount(reserved, decimals)
	if part > total {
		partErr = fmt.Errorf("reserved amount %.48q exceeds the balance %.48q", reserved, balance)
	}
	return types.FormatAmount(total-part, decimals), cmp.Or(totalErr, partErr)
}

// BalancesRequest is the body of POST /v1/balances.
type BalancesRequest struct {
	Accounts []types.Account `json:"accounts"`
	// Height selects a recent block. The default is the latest.
	Height *uint64 `json:"height,omitzero"`
}

// Balances holds many balances at one height.
type Balances struct {
	AtBlock
	// Balances are in the order of the request, with "" for an account that does not exist.
	Balances []string `json:"balances"`
	// Reserved is that of MemberBalances, in the same order.
	Reserved []string `json:"reserved,omitempty"`
	// IsProven is set by the Go client if a state root proves the amounts, with "" taken for zero.
	IsProven bool `json:"-"`
}

// MemberBalances is a page of the balances of one member's consecutive accounts.
type MemberBalances struct {
	AtBlock
	// Balances[n] is that of the account with the number FirstNumber+n.
	FirstNumber uint32   `json:"first_number"`
	Balances    []string `json:"balances"`
	// Reserved has the part of each balance that open holds have reserved. A node omits it for an earlier height.
	Reserved []string `json:"reserved,omitempty"`
	// IsProven is set by the Go client if the genesis or a state root proves the amounts.
	IsProven bool `json:"-"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor,omitzero"`
}

// Member is a firm with accounts 0 to AccountCount-1.
type Member struct {
	Name         string            `json:"name"`
	OwnerKey     types.PublicKey   `json:"owner_key"`
	PaymentKeys  []types.PublicKey `json:"payment_keys"`
	AccountCount uint32            `json:"account_count"`
	KeyLimits    []KeyLimit        `json:"key_limits,omitempty"`
	IsSuspended  bool              `json:"suspended"`
	// IsSponsored means that the member's stake above ApprovedStake counts as the cooperative's.
	IsSponsored   bool   `json:"sponsored"`
	ApprovedStake string `json:"approved_stake"`
	// DecryptionKey is unproven here. A payer takes it from RegistryProof.
	DecryptionKey types.PublicKey `json:"decryption_key,omitzero"`
}

// MemberList is the response of GET /v1/members.
type MemberList struct {
	AtBlock
	Members []Member `json:"members"`
}

// MemberDetail is the response of GET /v1/members/{member}.
type MemberDetail struct {
	AtBlock
	Member
	// KeyHandovers let the owner key recover earlier owner keys. They are in ledger order.
	KeyHandovers []types.Ciphertext `json:"key_handovers,omitempty"`
}

// RegistryProof is the response of GET /v1/registry. The proven header's ParentStateRoot
// commits to Manifest, and Manifest to Registry.
type RegistryProof struct {
	AtBlock
	Finality types.FinalityProof `json:"finality"`
	Manifest []byte              `json:"manifest"`
	Registry []byte              `json:"registry"`
	// IsOutdated is set if the block has admitted a member, or changed an owner key, its holders or a decryption key.
	IsOutdated bool `json:"outdated,omitzero"`
}

// Withdrawal is a part of a deposit that is unbonding.
type Withdrawal struct {
	Amount       string `json:"amount"`
	PayoutHeight uint64 `json:"payout_height"`
}

// Validator is a registered validator.
type Validator struct {
	Index  types.NodeID `json:"index"`
	Member string       `json:"member"`
	Status string       `json:"status" enum:"pending,active,unbonding,withdrawn,slashed,replaced"`
	// Successor is the validator that has replaced this one, or is pending to. Its
	// deposit answers for a replaced key until ReleaseHeight, which is then omitted.
	// A key that was canceled while pending is withdrawn, and has both fields likewise.
	Successor     types.NodeID `json:"successor,omitzero"`
	ReleaseHeight uint64       `json:"release_height,omitzero"`
	// SupportedVersion is the highest protocol version that the validator has signaled.
	SupportedVersion types.ProtocolVersion `json:"supported_version"`
	// Deposit includes the unbonding parts. Stake is the weight in the current era.
	Deposit string `json:"deposit"`
	Stake   string `json:"stake"`
	// PayoutHeight is that of the latest withdrawal, or 0.
	PayoutHeight uint64       `json:"payout_height"`
	Withdrawals  []Withdrawal `json:"withdrawals,omitempty"`
	// IsVoting is false if the latest blocks record no vote of the validator, or if finality waits for it.
	IsVoting bool `json:"voting"`
	// Participation is the share, from 0 to 1, of recent blocks that recorded the validator's vote.
	Participation  float64         `json:"participation"`
	LastVoteHeight uint64          `json:"last_vote_height"`
	Key            bls.PublicKey   `json:"key"`
	TransportKey   types.PublicKey `json:"transport_key"`
	Addresses      []string        `json:"addresses"`
	// Incarnation is the registered one. It is omitted until the first registration.
	Incarnation types.Incarnation `json:"incarnation,omitzero"`
}

// ValidatorList is the response of GET /v1/validators.
type ValidatorList struct {
	AtBlock
	Era        uint64      `json:"era"`
	TotalStake string      `json:"total_stake"`
	Validators []Validator `json:"validators"`
}

// Observer is a registered node without stake.
type Observer struct {
	NodeID       types.NodeID    `json:"node_id"`
	Member       string          `json:"member"`
	TransportKey types.PublicKey `json:"transport_key"`
	Addresses    []string        `json:"addresses"`
}

// ObserverList is the response of GET /v1/observers.
type ObserverList struct {
	AtBlock
	Observers []Observer `json:"observers"`
}

// BlockSummary describes a finalized block.
type BlockSummary struct {
	AtBlock
	Hash   types.Hash   `json:"hash"`
	Era    uint64       `json:"era"`
	Header types.Header `json:"header"`
	// Counts is nil if the node has pruned the block or not indexed it yet.
	Counts *BlockCounts `json:"counts,omitzero"`
}

// BlockCounts counts a block's content.
type BlockCounts struct {
	TransactionCount int `json:"transaction_count"`
	TransactionBytes int `json:"transaction_bytes"`
	TransferCount    int `json:"transfer_count"`
	OperationCount   int `json:"operation_count"`
	SecondaryIDCount int `json:"secondary_id_count,omitzero"`
	// SettledCount counts the payments that have moved money in the block, also those that were open before.
	SettledCount   int `json:"settled_count"`
	RejectedCount  int `json:"rejected_count"`
	DuplicateCount int `json:"duplicate_count"`
	EntryCount     int `json:"entry_count"`
	PenaltyCount   int `json:"penalty_count"`
	// OpenedCount counts the items that are reserved or queued, and ClosedCount the final outcomes of open payments.
	OpenedCount int `json:"opened_count,omitzero"`
	ClosedCount int `json:"closed_count,omitzero"`
}

// BlockList is a page of blocks, newest first.
type BlockList struct {
	Blocks []BlockSummary `json:"blocks"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor,omitzero"`
}

// Block is a finalized block without its transactions and entries.
type Block struct {
	BlockSummary
	Votes types.Votes `json:"votes"`
	// Finality is nil at height 0.
	Finality *types.FinalityProof `json:"finality,omitzero"`
	// HistoryPath leads to the history root of the block that the request names as history_height.
	HistoryPath types.HistoryPath `json:"history_path,omitempty"`
}

// EraList is a page of consecutive era proofs.
type EraList struct {
	// CurrentEra is the era of the next block. It has no proof yet.
	CurrentEra uint64           `json:"current_era"`
	Eras       []types.EraProof `json:"eras"`
}

// Entry is one movement of money. In a list of events it can also be a notice, which moves none.
type Entry struct {
	AtBlock
	Index uint32 `json:"index"`
	// Cursor resumes after this entry on any node.
	Cursor string          `json:"cursor"`
	Kind   types.EntryKind `json:"kind" enum:"transfer,deposit,payout,reward,penalty,notice"`
	From   types.Account   `json:"from"`
	To     types.Account   `json:"to"`
	Amount string          `json:"amount"`
	ID     string          `json:"id,omitzero"`
	Memo   string          `json:"memo,omitzero"`
	// Details are encrypted to payer and payee.
	Details types.Ciphertext `json:"details,omitzero"`
	// Key signed the transfer, or the operation that made the deposit.
	Key types.PublicKey `json:"key,omitzero"`
	// ItemKind, Status and Terms are those of the receipt, unless that is of a plain transfer.
	ItemKind types.ItemKind `json:"item_kind,omitzero" enum:"hold,queued_transfer,recall,recall_refusal"`
	Status   types.Status   `json:"status,omitzero" enum:"settled,reserved,queued,rejected,canceled,timed_out"`
	types.Terms
	// FirstHeight and FirstIndex are set for the final outcome of an open payment, and locate the payment's item.
	FirstHeight uint64 `json:"first_height,omitzero"`
	FirstIndex  uint32 `json:"first_index,omitzero"`
	// IsGrouped marks the entries that gridlock resolution has applied at once in this block.
	IsGrouped bool `json:"grouped,omitzero"`
	// Validator is set for every kind except transfer and notice.
	Validator *types.NodeID `json:"validator,omitzero"`
	// EvidenceIndex is a penalty's index in its block's evidence.
	EvidenceIndex *uint32 `json:"evidence_index,omitzero"`
	// Balance, in a statement, is the account's or the member's balance after the entry.
	Balance string `json:"balance,omitzero"`
	// CountedCursor is set by the Go client in a member's events. It is Cursor with the number of events so
	// far, if that is known. A reader that resumes from it detects a gap, however long it was away.
	CountedCursor string `json:"-"`
}

// HasItem reports whether the entry belongs to an item with the fields of a transfer.
func (e *Entry) HasItem() bool { return e.Kind == types.EntryTransfer || e.Kind == types.EntryNotice }

// GetResumeCursor returns CountedCursor if that is set, and otherwise Cursor.
func (e *Entry) GetResumeCursor() string { return cmp.Or(e.CountedCursor, e.Cursor) }

// EntryList is a page of entries in ledger order.
type EntryList struct {
	AtBlock
	Entries []Entry `json:"entries"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor,omitzero"`
	// ResumeCursor is set by the Go client on the last page of a member's events, if it knows their number.
	// It selects the events after this page's block, and is counted like Entry.CountedCursor.
	ResumeCursor string `json:"-"`
}

// StatementOpening precedes a statement's entries.
type StatementOpening struct {
	// Account is set for one account, and Member for the sum of all accounts of a member.
	Account types.Account `json:"account,omitzero"`
	Member  string        `json:"member,omitzero"`
	// OpeningBalance is the balance after the block at OpeningHeight.
	OpeningHeight  uint64 `json:"opening_height"`
	OpeningBalance string `json:"opening_balance"`
	IsDisputed     bool   `json:"disputed,omitzero"`
	// IsProven is set by the Go client if the genesis or a state root proves OpeningBalance.
	IsProven bool `json:"-"`
}

// StatementClosing follows a statement's entries.
type StatementClosing struct {
	AtBlock
	// ClosingBalance is the balance after the block at ClosingHeight.
	ClosingHeight  uint64 `json:"closing_height"`
	ClosingBalance string `json:"closing_balance"`
	// IsComplete is false until finality has passed the requested end, and for a disputed statement.
	IsComplete bool `json:"complete"`
	// IsProven is set by the Go client if the genesis or a state root proves ClosingBalance.
	IsProven bool `json:"-"`
}

// RewardList is a page of the rewards paid for one validator, newest first.
type RewardList struct {
	EntryList
	// AccruedReward is due in the block at NextRewardHeight.
	AccruedReward    string `json:"accrued_reward"`
	NextRewardHeight uint64 `json:"next_reward_height"`
	// HasEnded says that the validator has left, and gets no further reward.
	HasEnded bool `json:"ended,omitzero"`
}

// RejectionList is a page of the transfers and operations that one block rejected.
type RejectionList struct {
	AtBlock
	// Rejections have no finality proof and no era proofs.
	Rejections []*types.Receipt `json:"rejections"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor,omitzero"`
}

// VoteEvent is one aggregate in a node's vote stream.
type VoteEvent struct {
	// Cursor resumes after this event. On another node it restarts from the first vote.
	Cursor string `json:"cursor"`
	types.Aggregate
}

// Penalty is the confiscation of a validator's deposit.
type Penalty struct {
	AtBlock
	Validator     types.NodeID `json:"validator"`
	Member        string       `json:"member"`
	Amount        string       `json:"amount"`
	EvidenceIndex uint32       `json:"evidence_index"`
}

// PenaltyList is the response of GET /v1/penalties.
type PenaltyList struct {
	AtBlock
	Penalties []Penalty `json:"penalties"`
}

// EvidenceRequest is the body of POST /v1/evidence.
type EvidenceRequest struct {
	Votes    []types.Aggregate `json:"votes,omitempty"`
	Evidence []types.Evidence  `json:"evidence,omitempty"`
}

// EvidenceResult answers one vote or evidence record. Either Status or Error is set.
type EvidenceResult struct {
	// Status is stored (no conflict is known), convicted (the evidence waits for a
	// block) or no_deposit (the keys are already penalized or paid out).
	Status string   `json:"status,omitzero" enum:"stored,convicted,no_deposit"`
	Error  *Problem `json:"error,omitzero"`
	// Validators are those that convicted or no_deposit refers to.
	Validators []types.NodeID `json:"validators,omitempty"`
	// Penalties are the finalized penalties of Validators.
	Penalties []Penalty `json:"penalties,omitempty"`
}

// ForkReportResult answers a valid fork report.
type ForkReportResult struct {
	// IsHalted is false if the fork is so old that its offenders risk less than a third of the stake.
	IsHalted bool `json:"halted"`
}

// EvidenceResponse has one result per element of the request, in order.
type EvidenceResponse struct {
	Votes    []EvidenceResult `json:"votes"`
	Evidence []EvidenceResult `json:"evidence"`
}
