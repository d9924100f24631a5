package client

import (
	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// The API's types, which package apitypes documents.
type (
	AtBlock          = apitypes.AtBlock
	Balance          = apitypes.Balance
	Balances         = apitypes.Balances
	BalancesRequest  = apitypes.BalancesRequest
	Block            = apitypes.Block
	BlockCounts      = apitypes.BlockCounts
	BlockList        = apitypes.BlockList
	BlockProof       = apitypes.BlockProof
	BlockSummary     = apitypes.BlockSummary
	Code             = apitypes.Code
	Entry            = apitypes.Entry
	EntryList        = apitypes.EntryList
	EraList          = apitypes.EraList
	StepList         = apitypes.StepList
	ChainProof       = apitypes.ChainProof
	EvidenceRequest  = apitypes.EvidenceRequest
	EvidenceResponse = apitypes.EvidenceResponse
	EvidenceResult   = apitypes.EvidenceResult
	ForkReportResult = apitypes.ForkReportResult
	FinalizedBlock   = apitypes.FinalizedBlock
	Lookup           = apitypes.Lookup
	LookupRequest    = apitypes.LookupRequest
	LookupResponse   = apitypes.LookupResponse
	MemberBalances   = apitypes.MemberBalances
	MissingValidator = apitypes.MissingValidator
	Member           = apitypes.Member
	MemberDetail     = apitypes.MemberDetail
	MemberList       = apitypes.MemberList
	Observer         = apitypes.Observer
	ObserverList     = apitypes.ObserverList
	OpenPaymentList  = apitypes.OpenPaymentList
	Outcome          = apitypes.Outcome
	Penalty          = apitypes.Penalty
	PenaltyList      = apitypes.PenaltyList
	Problem          = apitypes.Problem
	ReplicaStatus    = apitypes.ReplicaStatus
	RejectionList    = apitypes.RejectionList
	RewardList       = apitypes.RewardList
	Result           = apitypes.Result
	State            = apitypes.State
	StatementClosing = apitypes.StatementClosing
	StatementOpening = apitypes.StatementOpening
	Status           = apitypes.Status
	SubmitRequest    = apitypes.SubmitRequest
	SubmitResponse   = apitypes.SubmitResponse
	Validator        = apitypes.Validator
	ValidatorList    = apitypes.ValidatorList
	VoteEvent        = apitypes.VoteEvent
	Withdrawal       = apitypes.Withdrawal
)

// The API's constants, which package apitypes documents.
const (
	AllowStaleHeader          = apitypes.AllowStaleHeader
	CodeBehind                = apitypes.CodeBehind
	CodeClientTooOld          = apitypes.CodeClientTooOld
	ClientVersionHeader       = apitypes.ClientVersionHeader
	CodeDisputed              = apitypes.CodeDisputed
	CodeExpiryTooFar          = apitypes.CodeExpiryTooFar
	CodeForbiddenOrigin       = apitypes.CodeForbiddenOrigin
	CodeHalted                = apitypes.CodeHalted
	CodeHistoryIncomplete     = apitypes.CodeHistoryIncomplete
	CodeIDConflict            = apitypes.CodeIDConflict
	CodeInternal              = apitypes.CodeInternal
	CodeInvalidEvidence       = apitypes.CodeInvalidEvidence
	CodeInvalidRequest        = apitypes.CodeInvalidRequest
	CodeInvalidSignature      = apitypes.CodeInvalidSignature
	CodeInvalidTransaction    = apitypes.CodeInvalidTransaction
	CodeMalformedTransaction  = apitypes.CodeMalformedTransaction
	CodeMethodNotAllowed      = apitypes.CodeMethodNotAllowed
	CodeNotFound              = apitypes.CodeNotFound
	CodeNotReady              = apitypes.CodeNotReady
	CodeOverloaded            = apitypes.CodeOverloaded
	CodeDuplicatePayment      = apitypes.CodeDuplicatePayment
	CodeWrongFormat           = apitypes.CodeWrongFormat
	CodePartialRepeat         = apitypes.CodePartialRepeat
	CodePruned                = apitypes.CodePruned
	CodeRecovering            = apitypes.CodeRecovering
	CodeTooLarge              = apitypes.CodeTooLarge
	CodeUnauthorized          = apitypes.CodeUnauthorized
	CodeUnauthorizedKey       = apitypes.CodeUnauthorizedKey
	CodeUnknownAccount        = apitypes.CodeUnknownAccount
	CodeUnknownMember         = apitypes.CodeUnknownMember
	CodeVoteQuotaExceeded     = apitypes.CodeVoteQuotaExceeded
	CursorLatest              = apitypes.CursorLatest
	DisputedHeader            = apitypes.DisputedHeader
	EventClosing              = apitypes.EventClosing
	EventEntry                = apitypes.EventEntry
	EventOpening              = apitypes.EventOpening
	EventProblem              = apitypes.EventProblem
	EventProgress             = apitypes.EventProgress
	EventVote                 = apitypes.EventVote
	MaxAccountsPerRequest     = apitypes.MaxAccountsPerRequest
	MaxDocumentsPerRequest    = apitypes.MaxDocumentsPerRequest
	MaxIDsPerLookup           = apitypes.MaxIDsPerLookup
	MaxRequestBytes           = apitypes.MaxRequestBytes
	MaxTransactionsPerRequest = apitypes.MaxTransactionsPerRequest
	MaxTransfersPerRequest    = apitypes.MaxTransfersPerRequest
	MaxWait                   = apitypes.MaxWait
	MinHeightHeader           = apitypes.MinHeightHeader
	RetryHeader               = apitypes.RetryHeader
	RequireReadyHeader        = apitypes.RequireReadyHeader
	StateActive               = apitypes.StateActive
	StateHalted               = apitypes.StateHalted
	StateObserver             = apitypes.StateObserver
	StateRecovering           = apitypes.StateRecovering
	StateStandby              = apitypes.StateStandby
)

// NewProblem returns the problem with code and a formatted detail.
func NewProblem(code Code, format string, arguments ...any) *Problem {
	return apitypes.NewProblem(code, format, arguments...)
}

// GetCode returns the code of the Problem that err wraps, or "" if there is none.
func GetCode(err error) Code { return apitypes.GetCode(err) }

// ParseTransaction checks that encoded is exactly one well-formed transaction.
func ParseTransaction(encoded []byte) (types.RawTransaction, *Problem) {
	return apitypes.ParseTransaction(encoded)
}

// IsLoopbackHost reports whether host, without a port, is localhost or a loopback IP address.
func IsLoopbackHost(host string) bool { return apitypes.IsLoopbackHost(host) }
