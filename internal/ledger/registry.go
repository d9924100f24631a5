package ledger

import (
	"cmp"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// ValidatorStatus is a stage of the deposit life cycle.
type ValidatorStatus string

// The statuses of a validator.
const (
	StatusPending   ValidatorStatus = "pending"
	StatusActive    ValidatorStatus = "active"
	StatusUnbonding ValidatorStatus = "unbonding"
	StatusWithdrawn ValidatorStatus = "withdrawn"
	StatusSlashed   ValidatorStatus = "slashed"
	// StatusReplaced means that the deposit has moved to Validator.Successor.
	StatusReplaced ValidatorStatus = "replaced"
)

// Member is a firm, or the cooperative, with accounts 0 to AccountCount-1.
type Member struct {
	// The fields through firstPaymentKey are adjacent because every transfer reads them.
	packedName packedName
	// isRestricted is set if the member is suspended or has KeyLimits.
	isRestricted bool
	AccountCount uint32
	// The first genesisAccounts accounts have balance indexes from genesisIndex
	// on, and the others from openedIndex on.
	genesisAccounts, genesisIndex, openedIndex uint32
	OwnerKey                                   types.PublicKey
	// firstPaymentKey copies PaymentKeys[0], or OwnerKey if there is none.
	firstPaymentKey types.PublicKey

	Name        string
	PaymentKeys []types.PublicKey
	types.Restrictions
	// ApprovedStake is the stake that genesis or the latest approve-stake proposal
	// allows, and approvedThirds the countThirds of that proposal when it passed.
	ApprovedStake  uint64
	approvedThirds uint8
	// usedApprovals ascend by deadline. Under Rules.HasApprovedIDs, only approvedIDs grow.
	usedApprovals   []usedApproval
	approvedIDs     approvedIDs
	formerOwnerKeys formerOwnerKeys
	// OwnerHolders are those of a threshold OwnerKey, if the member has published them.
	OwnerHolders []types.PublicKey
	// DecryptionKey is zero, or a further reader of details. It authorizes nothing.
	DecryptionKey types.PublicKey
	// KeyHandovers are those of the member's latest key changes, in ledger order.
	KeyHandovers []types.Ciphertext
	// removedKeys are the former payment keys whose spending the registry keeps, and the reserved former keys.
	removedKeys []types.PublicKey
	// stakeLimitHeight is the state of the rate limit on stake changes: the
	// height at which the member's whole burst is available again.
	stakeLimitHeight uint64
	// validators and observers list every node that the member ever registered.
	validators, observers []types.NodeID
}

// findBalanceIndex returns the index of an account in the balance table. m may be nil.
func (m *Member) findBalanceIndex(number uint32) (uint32, bool) {
	return m.getAccountLayout().FindBalanceIndex(number)
}

// getAccountLayout returns a layout without accounts if m is nil.
func (m *Member) getAccountLayout() stateproof.AccountLayout {
	if m == nil {
		return stateproof.AccountLayout{}
	}
	return stateproof.AccountLayout{AccountCount: m.AccountCount, GenesisAccounts: m.genesisAccounts, GenesisIndex: m.genesisIndex, OpenedIndex: m.openedIndex}
}

// Withdrawal is a part of a deposit that is unbonding.
type Withdrawal struct {
	Amount uint64
	// PayoutHeight is the first height at which the amount can be paid.
	PayoutHeight uint64
}

// Penalty locates the entry that took a deposit, and the evidence in that block.
type Penalty struct {
	Height        uint64
	Slot          uint64
	Amount        uint64
	EntryIndex    uint32
	EvidenceIndex uint32
}

// Validator is a registered validator. Its vote key never changes.
type Validator struct {
	Index        types.NodeID
	Member       string
	Key          bls.PublicKey
	TransportKey types.PublicKey
	Addresses    []string
	Status       ValidatorStatus
	// ProofOfPossession is zero for a key that was registered without Rules.HasHistoryRoot, or in genesis.
	ProofOfPossession bls.Signature
	// Bonded is the part of the deposit that is not being withdrawn. It is an
	// active validator's stake.
	Bonded    uint64
	Unbonding []Withdrawal
	// PayoutHeight is that of the latest withdrawal: 0 if there was none or the
	// validator is slashed.
	PayoutHeight uint64
	// ExitHeight is the height at which it became withdrawn, slashed or replaced, or 0.
	ExitHeight uint64
	// Penalty is nil unless the validator is slashed.
	Penalty *Penalty
	// Successor is the validator that has replaced this one, or is pending to, or 0.
	// For a key that was canceled while pending, it is the validator that kept the deposit.
	Successor types.NodeID
	// ReleaseHeight is the first height at which the deposit can cease to answer for
	// a replaced or canceled key. It is 0 once it has.
	ReleaseHeight uint64
	// SignaledVersion is that of the signal at signalHeight, or 0.
	SignaledVersion types.ProtocolVersion
	signalHeight    uint64
	Incarnation     IncarnationEntry
}

// getDisconnectHeight returns the end of the grace period after ExitHeight.
func (v *Validator) getDisconnectHeight(rules *types.Rules) uint64 {
	if v.Status == StatusReplaced {
		return v.ExitHeight + rules.ReplacedGraceBlocks
	}
	return v.ExitHeight + rules.ExitGraceBlocks
}

// Deposit returns the whole slashable deposit, bonded and unbonding.
func (v *Validator) Deposit() uint64 {
	deposit := v.Bonded
	for _, withdrawal := range v.Unbonding {
		deposit += withdrawal.Amount
	}
	return deposit
}

func (v *Validator) getStake() uint64 {
	if v.Status != StatusActive {
		return 0
	}
	return v.Bonded
}

// Observer is a registered node that follows the chain without voting.
type Observer struct {
	Node
	Member    string
	IsRemoved bool
}

// Node is a validator or an observer that may join the mesh.
type Node struct {
	ID           types.NodeID
	TransportKey types.PublicKey
	Addresses    []string
}

// Participation is a validator's record of votes and unpaid rewards.
type Participation struct {
	// VoteCount counts the blocks that record a vote by the validator, and
	// LastVoteHeight is the height of the latest.
	VoteCount      uint64
	LastVoteHeight uint64
	AccruedReward  uint64
	// accruedFraction is in units of 2^-64 minor units.
	accruedFraction uint64
}

// Registry is the members, validators and observers after one block. It and all
// that it refers to are immutable, and safe to read on any goroutine.
type Registry struct {
	// Version5Time is the time of the first block with Rules.HasItemKinds, on this network or a predecessor.
	// It is zero before that block, and if no earlier version has ever applied.
	Version5Time time.Time
	// Version is the protocol version of the block at Height.
	Version types.ProtocolVersion
	Height  uint64
	Slot    uint64
	// Revision is the height of the last block that changed anything other than
	// Height, Slot, ProofState, Participation and archive attestations.
	Revision uint64
	// Set votes on the next block. It holds the active validators, except that it
	// stays unchanged while penalties leave no validator active.
	Set      *types.ValidatorSet
	Keys     types.RegisteredKeys
	KeysHash types.Hash
	ProofState
	// Members are in order of admission. The first is the cooperative.
	Members []Member
	// Validators and Participation are indexed by validator index.
	Validators    []Validator
	Participation []Participation
	// Observers are indexed by ID minus types.FirstObserverID.
	Observers []Observer
	// Parameters apply to the next block.
	Parameters types.Parameters
	// Proposals ascend by number: all undecided ones, and the latest decided ones.
	Proposals []ProposalRecord
	ArchiveState

	proposalCount uint64
	// upgradeVersion is the latest version that signals have selected, or 0.
	upgradeVersion types.ProtocolVersion
	// sharedRegistrationHeight is the last block with a registration of an incarnation that had no token, or 0.
	sharedRegistrationHeight uint64
	// spending changes without a new Revision.
	spending spendingTable
	// balanceCount is the number of balance indexes reserved for accounts.
	balanceCount uint32
	// The remaining fields are derived from those above.
	activeStake uint64
	// memberIndexes maps hashMemberName to an index in Members.
	memberIndexes hashTable
	keyOwners     map[types.PublicKey]keyOwner
	nodes         []Node
}

// keyOwner is a member's index, or a node's ID.
type keyOwner struct {
	isNode bool
	index  uint32
}

// FindMemberByKey returns the member whose owner or payment key is key, or nil.
func (r *Registry) FindMemberByKey(key types.PublicKey) *Member {
	if owner, exists := r.keyOwners[key]; exists && !owner.isNode {
		return &r.Members[owner.index]
	}
	return nil
}

// FindValidator returns the validator with index, whatever its status, or nil.
func (r *Registry) FindValidator(index types.NodeID) *Validator {
	if uint64(index) >= uint64(len(r.Validators)) {
		return nil
	}
	return &r.Validators[index]
}

// HasDeposit reports whether evidence against the validator is valid (rule 19).
func (r *Registry) HasDeposit(index types.NodeID) bool {
	validator := r.FindValidator(index)
	isLiable := validator != nil && (validator.Status != StatusReplaced || validator.ReleaseHeight != 0)
	return isLiable && r.FindDepositHolder(index).Deposit() > 0
}

// Nodes returns the nodes that may join the mesh, by ascending ID.
func (r *Registry) Nodes() []Node { return r.nodes }

// FindNode returns the element of Nodes with id.
func (r *Registry) FindNode(id types.NodeID) (Node, bool) {
	index, exists := slices.BinarySearchFunc(r.nodes, id, func(node Node, id types.NodeID) int { return cmp.Compare(node.ID, id) })
	if !exists {
		return Node{}, false
	}
	return r.nodes[index], true
}

// FindNodeMember returns the name of the member that has registered the node with id, or "".
func (r *Registry) FindNodeMember(id types.NodeID) string {
	if validator := r.FindValidator(id); validator != nil {
		return validator.Member
	}
	if index := id - types.FirstObserverID; uint64(index) < uint64(len(r.Observers)) {
		return r.Observers[index].Member
	}
	return ""
}

// FindNodeByKey returns the element of Nodes with transportKey.
func (r *Registry) FindNodeByKey(transportKey types.PublicKey) (Node, bool) {
	if owner := r.keyOwners[transportKey]; owner.isNode {
		return r.FindNode(types.NodeID(owner.index))
	}
	return Node{}, false
}
