package types

import (
	"fmt"
	"time"

	"marlowe.example/marrow/internal/base/codec"
)

// ProtocolVersion selects the Rules under which a block is valid.
type ProtocolVersion uint8

// The protocol versions that this build implements.
const (
	// FirstProtocolVersion has headers without a version.
	FirstProtocolVersion ProtocolVersion = 1
	// MinLiveProtocolVersion is the lowest version of a new block. Blocks of lower
	// versions are only replayed.
	MinLiveProtocolVersion ProtocolVersion = 3
	// MinPeerProtocolVersion is the version that a peer's release must support, also on a chain of a lower version.
	MinPeerProtocolVersion ProtocolVersion = 4
)

// Rules are the validity rules of one protocol version. Code reads a field of
// Rules, and never compares version numbers. Released rules never change.
type Rules struct {
	Version ProtocolVersion
	// HasVersionField is set if headers and state manifests encode Version.
	HasVersionField bool
	// ManifestVersion is the lowest version with the same layout of a state's manifest and registry
	// section. The manifest has it instead of Version, so that its clients can verify the members' keys.
	ManifestVersion ProtocolVersion
	// HasHistoryRoot is set if Header.HistoryRoot commits to all earlier blocks,
	// Header.Turnover is set, and the state has what proofs need to skip eras.
	HasHistoryRoot bool
	// HasOutcomeKeys is set if an outcome's leaf names the key that signed the item.
	HasOutcomeKeys bool
	// HasGovernance is set if the state has parameters, proposals, restrictions of
	// members, replaced keys and version signals.
	HasGovernance bool
	// HasProposalContent is set if every operation on a proposal signs its content, a
	// proposal can have a reason, and the state keeps the stake at each decision.
	HasProposalContent bool
	// HasApprovedIDs is set if the state remembers all IDs of used Approvals and not only
	// the first, and an owner key with one holder can sign Approvals too.
	HasApprovedIDs bool
	// HasStakeInvariant is set if the bound on unapproved stake holds for every member
	// after every block, and not only for the largest after a change.
	HasStakeInvariant bool
	// HasDetails is set if a transfer can have Details, and the state has the holders of
	// each owner key and each member's latest MaxKeyHandovers key handovers.
	HasDetails      bool
	MaxKeyHandovers int
	// HasDecryptionKeys is set if the state and a genesis can have a decryption key for each member.
	HasDecryptionKeys bool
	// ApprovesRemainingStake is set if the bound on unapproved stake also holds while no
	// approved stake is active: the stake that would break it is then approved.
	ApprovesRemainingStake bool
	// AnticipatesForcedWithdrawals is set if a deposit and a removal are judged by the
	// stakes after the withdrawals that they force.
	AnticipatesForcedWithdrawals bool
	// KeepsMinDeposit is set if a forced withdrawal leaves a validator nothing or at least Parameters.MinDeposit.
	KeepsMinDeposit bool
	// KeepsPayoutHeights is set if a withdrawal is never merged into a later one.
	KeepsPayoutHeights bool
	// RequiresBondedStake is set if stake that is slashed or withdrawn counts for no proposal,
	// and a block without an active validator has no transfers.
	RequiresBondedStake bool
	// ForfeitsReplacedKeyRewards is set if a penalty also takes the unpaid rewards of the deposit's former keys.
	ForfeitsReplacedKeyRewards bool
	// ChecksForgottenIDs is set if a validator approves a block only once its history shows that the block repeats
	// no ID that execution has forgotten. Approvals then need no later deadline after the state has dropped their IDs.
	ChecksForgottenIDs bool
	// HasKeepers replaces ChecksForgottenIDs. A validator then approves only the transactions whose IDs a keeper
	// has attested, at one of the block's AttestationLifetimeBlocks latest ancestors. The state has their hashes.
	HasKeepers                bool
	AttestationLifetimeBlocks uint64
	// CountsEntries is set if the state counts the debits and credits of each account, so that a list of entries is provably complete.
	CountsEntries bool
	// HasDetailsRoot is set if Results.DetailsRoot commits to the details of the settled transfers.
	HasDetailsRoot bool
	// HasArchiveNodes is set if the state lists the nodes that keep all history, with their attestations.
	// An attestation counts for ArchiveAttestationLifetime.
	HasArchiveNodes            bool
	ArchiveAttestationLifetime time.Duration
	// RelaysLookups is set if envelopes carry lookups of IDs. A relay of an earlier release refuses their responses.
	RelaysLookups bool
	// HasItemKinds is set if each item of a transaction has a kind, so that transfers can have secondary IDs,
	// and the legacy formats are refused. The state then records when that began, and Results have a layout byte.
	HasItemKinds bool
	// MaxSecondaryIDs bounds those of one transfer.
	MaxSecondaryIDs int
	// HasOpenPayments is set if a transaction can have items of the extended kinds.
	HasOpenPayments bool
	// MaxMemberOpenPayments bounds the holds and queued payments that one member has as the payer.
	MaxMemberOpenPayments int
	// Items of the extended kinds cost more than transfers. The limit per member leaves capacity for the other members.
	MaxExtendedItemsPerBlock, MaxMemberExtendedItemsPerBlock int
	// These bound a block's work on open payments. With MaxExtendedItemsPerBlock, they sum to at most MaxLaterOutcomesPerBlock.
	MaxTimeoutsPerBlock, MaxReleasesPerBlock, MaxGridlockPayments int
	// SuspensionEndsOpenPayments is set if the open payments of a suspended payer time out, whatever their deadlines.
	SuspensionEndsOpenPayments bool
	// CountsSpendingAtSettlement is set if an open payment counts for its key's daily limit from its settlement too.
	CountsSpendingAtSettlement bool
	// RequiresFundsForOwnAccount is set if gridlock resolution does not let a payment to its own account cover itself.
	RequiresFundsForOwnAccount bool
	// MaxGridlockChainLength is the number of payees' queues that gridlock resolution adds to a queue that takes its turn.
	MaxGridlockChainLength int
	// ClearsDecryptionKey is set if a proposal that replaces an owner key removes the member's decryption key.
	ClearsDecryptionKey bool
	// RegistersWithoutStake is set if a validator's registration needs no keeper while no validator has stake.
	RegistersWithoutStake bool
	// HasSectionParts is set if the state root commits to the deltas and the page hashes by ranges of pages, so that
	// the proof of a balance stays small. The deltas then have an entry count for each balance, and snapshots pack pages.
	HasSectionParts bool
	// HasIncarnations is set if the state lists the process of each validator that may approve (rules 11 to 14).
	// A request for a registration is valid for IncarnationRequestBlocks, which is below MinIDRetentionBlocks.
	// IncarnationBurst and IncarnationIntervalBlocks are a token bucket on one validator's registrations.
	HasIncarnations                                                       bool
	IncarnationRequestBlocks, IncarnationBurst, IncarnationIntervalBlocks uint64
	// SharedIncarnationIntervalBlocks is the lowest distance of two blocks with registrations that have no token.
	SharedIncarnationIntervalBlocks uint64
	// MaxBlockBytes bounds the parameter max_block_bytes.
	MaxBlockBytes uint64
	// HasGrowingWindows lets busy disseminators and ingress nodes have more bytes in flight, which earlier releases refuse.
	HasGrowingWindows bool
	// HasSparseMesh is set if a node connects only to the peers that it needs, and broadcast trees follow a sparse graph.
	HasSparseMesh bool
	// RelaysPairNotices lets an envelope carry a pair notice, which the relays of earlier releases refuse.
	RelaysPairNotices bool
	// ParameterBounds is nil if a proposal can set any valid Parameters.
	ParameterBounds *ParameterBounds
	// MinClientVersion is the lowest version whose clients can verify the outcomes of their
	// own transactions. Raise it with any change of a header, a leaf or a reason that they get.
	MinClientVersion ProtocolVersion
	// OperationKinds are the kinds that a block may include.
	OperationKinds []OperationKind
	// UpgradeShare is the stake whose signals start a higher version.
	UpgradeShare Fraction
	// ImpliedVersion is the version that a validator supports without a signal.
	ImpliedVersion ProtocolVersion

	// ConcentrationIncludesThird is set if a member needs approval to reach exactly a
	// third of the stake, and not only to exceed it.
	ConcentrationIncludesThird bool
	// MaxSponsoredShare bounds the unapproved stake of all sponsored members.
	MaxSponsoredShare Fraction
	// MaxSponsoredValidatorShare bounds their share of the active validators by
	// count, once they have more than ExemptSponsoredValidators.
	MaxSponsoredValidatorShare Fraction
	ExemptSponsoredValidators  uint64
	// MaxTransactionLifetime bounds how far an expiry is ahead of the block time.
	// IDRetention is the block time for which execution remembers an ID after its
	// latest inclusion. It is longer, so the including transaction expires first.
	MaxTransactionLifetime, IDRetention time.Duration
	// MinIDRetentionBlocks keeps the first blocks after a halt from forgetting
	// IDs that a slightly lagging history index does not have yet.
	MinIDRetentionBlocks uint64
	// ExitGraceBlocks is how long a slashed or withdrawn validator's node may still
	// join the mesh, so that it learns of that block even if it was offline.
	// ReplacedGraceBlocks is the same for a replaced one, whose keys may be stolen.
	ExitGraceBlocks, ReplacedGraceBlocks uint64
	// PayoutDelayBlocks separates the evidence deadline from the payout (rule 23).
	PayoutDelayBlocks uint64
	// StakeChangeBurst and StakeChangeIntervalBlocks are a token bucket on one
	// member's changes to active validators. Each ends an era, which costs a view.
	StakeChangeBurst, StakeChangeIntervalBlocks uint64
	// SignalIntervalBlocks is the least distance between a node's version signals, or its archive attestations.
	SignalIntervalBlocks uint64

	// Operations cost far more than transfers, and a registration costs a pairing
	// check. The limits per member leave capacity for the other members.
	MaxOperationsPerBlock, MaxMemberOperationsPerBlock       int
	MaxRegistrationsPerBlock, MaxMemberRegistrationsPerBlock int
	// MaxValidatorRegistrations and MaxObserverRegistrations bound the indexes that
	// one member ever gets, and MaxObserversPerMember its observers at a time.
	MaxValidatorRegistrations, MaxObserverRegistrations, MaxObserversPerMember int
	// MaxPartialWithdrawals bounds one validator's partial withdrawals in progress.
	MaxPartialWithdrawals int
	// MaxOpenProposals bounds the undecided proposals of the cooperative, of each
	// member with stake, and of all other members together.
	MaxOpenProposals int
	// MaxClosedProposals is the number of decided proposals that the state keeps.
	MaxClosedProposals int
	// OverruleShare is the stake that overrules an objection, and OverruleDelayFactor
	// multiplies Parameters.OwnerKeyDelayBlocks afterwards. Both are zero if objections are final.
	OverruleShare       Fraction
	OverruleDelayFactor uint64
	// MaxRemovedKeys is the number of a member's removed keys with spending in the last
	// day above which it can add no key. If it is 0, a removal discards the spending.
	MaxRemovedKeys int
	// ReservesRemovedKeys keeps a member's latest former owner and payment keys from being registered by another.
	ReservesRemovedKeys bool
	// MaxFormerOwnerKeys is the number of one member's latest owner keys whose Approvals the state
	// ends one by one. If it is 0, they are valid again when the key returns.
	MaxFormerOwnerKeys int
	// A member with OwnerKeyChangeBurst former owner keys can replace another only OwnerKeyChangeInterval
	// after the last. That keeps them below MaxFormerOwnerKeys, with a reserve for proposals, which are exempt.
	OwnerKeyChangeBurst    int
	OwnerKeyChangeInterval time.Duration
	// MinApprovedIDs is the least number of one member's latest approved IDs that the state keeps.
	MinApprovedIDs int
	// MaxUsedApprovals is the number of one member's Approvals that the state keeps.
	MaxUsedApprovals int
}

// CanOverrule reports whether the members can overrule an objection to a proposal.
func (r *Rules) CanOverrule() bool { return r.OverruleDelayFactor > 0 }

// protocolRules[i] are the rules of version i+1.
var protocolRules = buildProtocolRules()

// buildProtocolRules defines each version by its changes to the previous one.
func buildProtocolRules() []Rules {
	commonKinds := []OperationKind{
		OperationAdmitMember, OperationOpenAccounts, OperationRegisterValidator, OperationActivate, OperationDeposit,
		OperationWithdraw, OperationUpdateAddresses, OperationRegisterObserver, OperationRemoveObserver,
	}
	version1 := Rules{
		Version:                        1,
		ManifestVersion:                1,
		OperationKinds:                 append([]OperationKind{OperationSetKeys}, commonKinds...),
		MaxTransactionLifetime:         MaxTransactionLifetime,
		IDRetention:                    MaxTransactionLifetime + 30*time.Second,
		MinIDRetentionBlocks:           128,
		ExitGraceBlocks:                7200,
		PayoutDelayBlocks:              12,
		StakeChangeBurst:               32,
		StakeChangeIntervalBlocks:      7200,
		MaxOperationsPerBlock:          256,
		MaxMemberOperationsPerBlock:    16,
		MaxRegistrationsPerBlock:       8,
		MaxMemberRegistrationsPerBlock: 1,
		MaxValidatorRegistrations:      MaxValidators / MaxMembers,
		MaxObserverRegistrations:       64,
		MaxObserversPerMember:          8,
		MaxPartialWithdrawals:          16,
		MaxBlockBytes:                  128 << 20,
	}

	version2 := version1
	version2.Version = 2
	version2.ManifestVersion = 2
	version2.HasVersionField = true
	version2.HasHistoryRoot = true
	version2.HasOutcomeKeys = true
	version2.HasGovernance = true
	version2.MinClientVersion = 2
	version2.OperationKinds = append([]OperationKind{
		OperationChangeKeys, OperationReplaceVoteKey, OperationReplaceTransportKey, OperationSignalVersion,
		OperationCreateProposal, OperationApproveProposal, OperationObjectToProposal,
	}, commonKinds...)
	version2.UpgradeShare = Fraction{5, 6}
	version2.ImpliedVersion = 2
	version2.ConcentrationIncludesThird = true
	version2.MaxSponsoredShare = Fraction{1, 4}
	version2.MaxSponsoredValidatorShare = Fraction{1, 5}
	version2.ExemptSponsoredValidators = 3
	version2.ReplacedGraceBlocks = 32
	version2.SignalIntervalBlocks = 8
	version2.MaxOpenProposals = 16
	version2.MaxClosedProposals = 256
	version2.MaxUsedApprovals = 128

	version3 := version2
	version3.Version = 3
	version3.ManifestVersion = 3
	version3.HasProposalContent = true
	version3.HasApprovedIDs = true
	version3.HasStakeInvariant = true
	version3.HasDetails = true
	version3.MaxKeyHandovers = 64
	version3.ParameterBounds = &ParameterBounds{
		MaxPeriod: 90 * day, MinProposalPeriod: 3 * day, MinRewardCoverage: 365 * day, MaxUncoveredRewardFactor: 2,
		MinBlockBytes: 64 << 10, MinBlockItems: 256,
	}
	version3.OperationKinds = append(
		[]OperationKind{OperationWithdrawProposal, OperationOverruleObjection}, version2.OperationKinds...)
	version3.OverruleShare = Fraction{3, 4}
	version3.OverruleDelayFactor = 2
	version3.MaxRemovedKeys = 32
	version3.MinApprovedIDs = 32 * MaxTransfersPerTransaction
	version3.ImpliedVersion = 3

	version4 := version3
	version4.Version = 4
	version4.ImpliedVersion = 4
	version4.ApprovesRemainingStake = true
	version4.AnticipatesForcedWithdrawals = true
	version4.KeepsMinDeposit = true
	version4.KeepsPayoutHeights = true
	version4.RequiresBondedStake = true
	version4.ForfeitsReplacedKeyRewards = true
	version4.ChecksForgottenIDs = true
	version4.CountsEntries = true
	version4.HasDetailsRoot = true
	version4.MaxFormerOwnerKeys = 1024
	version4.OwnerKeyChangeBurst = 256
	version4.OwnerKeyChangeInterval = time.Hour

	version5 := version4
	version5.Version = 5
	version5.ManifestVersion = 5
	version5.ImpliedVersion = 5
	version5.MaxBlockBytes = MaxBlockBytesLimit
	version5.HasGrowingWindows = true
	version5.HasItemKinds = true
	version5.MaxSecondaryIDs = 2
	version5.HasOpenPayments = true
	version5.MaxMemberOpenPayments = 1 << 16
	version5.MaxExtendedItemsPerBlock = 1 << 17
	version5.MaxMemberExtendedItemsPerBlock = 1 << 16
	version5.MaxTimeoutsPerBlock = 1 << 15
	version5.MaxReleasesPerBlock = 1 << 14
	version5.MaxGridlockPayments = 1 << 13
	version5.HasSectionParts = true
	version5.MinClientVersion = 5
	version5.ChecksForgottenIDs = false
	version5.HasKeepers = true
	version5.HasDecryptionKeys = true
	version5.OperationKinds = append([]OperationKind{OperationSetDecryptionKey}, version5.OperationKinds...)
	version5.AttestationLifetimeBlocks = 64
	version5.HasArchiveNodes = true
	version5.ArchiveAttestationLifetime = day
	version5.OperationKinds = append([]OperationKind{OperationAttestArchive}, version5.OperationKinds...)
	version5.HasIncarnations = true
	version5.HasSparseMesh = true
	version5.IncarnationRequestBlocks = 32
	version5.IncarnationBurst = 32
	version5.IncarnationIntervalBlocks = 1800
	version5.SharedIncarnationIntervalBlocks = 16
	version5.OperationKinds = append([]OperationKind{OperationRegisterIncarnation}, version5.OperationKinds...)

	version6 := version5
	version6.Version = 6
	version6.MaxSecondaryIDs = 3
	version6.ImpliedVersion = 6
	version6.RelaysLookups = true
	version6.SuspensionEndsOpenPayments = true
	version6.CountsSpendingAtSettlement = true
	version6.RequiresFundsForOwnAccount = true
	version6.MaxGridlockChainLength = 15
	version6.ClearsDecryptionKey = true
	version6.RegistersWithoutStake = true
	version6.RelaysPairNotices = true
	version6.ReservesRemovedKeys = true

	return []Rules{version1, version2, version3, version4, version5, version6}
}

// MaxProtocolVersion returns the highest version that this build implements.
func MaxProtocolVersion() ProtocolVersion { return ProtocolVersion(len(protocolRules)) }

// Rules returns the rules of v, which must not be modified. Zero stands for
// version 1. A version above MaxProtocolVersion gets the newest rules, which are
// sufficient to hash its headers but not to execute its blocks.
func (v ProtocolVersion) Rules() *Rules {
	return &protocolRules[min(max(v, FirstProtocolVersion), MaxProtocolVersion())-1]
}

// CheckSupport returns an *UnsupportedVersionError if v exceeds MaxProtocolVersion.
func (v ProtocolVersion) CheckSupport() error {
	if v > MaxProtocolVersion() {
		return &UnsupportedVersionError{Version: v}
	}
	return nil
}

// Code defines the binary layout.
func (v *ProtocolVersion) Code(c *codec.Coder) { c.Uint8((*uint8)(v)) }

// UnsupportedVersionError reports a protocol version that needs a newer release.
type UnsupportedVersionError struct{ Version ProtocolVersion }

func (e *UnsupportedVersionError) Error() string {
	return fmt.Sprintf("the network uses protocol version %d, but this release supports versions up to %d: install a newer release",
		e.Version, MaxProtocolVersion())
}
