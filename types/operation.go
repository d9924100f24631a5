package types

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
)

// Limits of an operation's fields.
const (
	MaxPaymentKeys  = 16
	MaxAddresses    = 4
	MaxAddressBytes = 260

	maxOperationKindBytes = 32
	// These prefixes keep a transport key from consuming its member's other IDs.
	activationIDPrefix = "activate:"
	signalIDPrefix     = "signal:"
)

// OperationKind names what an operation does.
type OperationKind string

// The kinds of operations, each with the Operation fields that it uses.
const (
	OperationAdmitMember         OperationKind = "admit_member"          // Name, OwnerKey, PaymentKeys, AccountCount, DecryptionKey
	OperationSetKeys             OperationKind = "set_keys"              // OwnerKey, PaymentKeys; only in protocol version 1
	OperationChangeKeys          OperationKind = "change_keys"           // OwnerKey (zero keeps it), PaymentKeys (added), RemovedKeys, KeyLimits, OwnerPolicy, KeyHandover
	OperationSetDecryptionKey    OperationKind = "set_decryption_key"    // DecryptionKey (zero removes it)
	OperationOpenAccounts        OperationKind = "open_accounts"         // AccountCount
	OperationRegisterValidator   OperationKind = "register_validator"    // ValidatorKey, ProofOfPossession, TransportKey, Addresses, FromNumber, Amount
	OperationActivate            OperationKind = "activate"              // Node
	OperationDeposit             OperationKind = "deposit"               // Node, FromNumber, Amount
	OperationWithdraw            OperationKind = "withdraw"              // Node, Amount (0 for the whole deposit)
	OperationUpdateAddresses     OperationKind = "update_addresses"      // Node, Addresses
	OperationRegisterObserver    OperationKind = "register_observer"     // TransportKey, Addresses
	OperationRemoveObserver      OperationKind = "remove_observer"       // Node
	OperationReplaceVoteKey      OperationKind = "replace_vote_key"      // Node, ValidatorKey, ProofOfPossession, TransportKey, Addresses (empty keeps them)
	OperationReplaceTransportKey OperationKind = "replace_transport_key" // Node, TransportKey
	OperationSignalVersion       OperationKind = "signal_version"        // Node, Version
	OperationCreateProposal      OperationKind = "create_proposal"       // Proposal
	OperationApproveProposal     OperationKind = "approve_proposal"      // ProposalNumber, Proposal
	OperationObjectToProposal    OperationKind = "object_to_proposal"    // ProposalNumber, Proposal
	OperationOverruleObjection   OperationKind = "overrule_objection"    // ProposalNumber, Proposal
	OperationWithdrawProposal    OperationKind = "withdraw_proposal"     // ProposalNumber, Proposal
	OperationAttestArchive       OperationKind = "attest_archive"        // Node, Archive
	OperationRegisterIncarnation OperationKind = "register_incarnation"  // Node, Incarnation, Height
)

// NamesProposal reports whether an operation of kind k acts on an existing proposal.
func (k OperationKind) NamesProposal() bool {
	return k == OperationApproveProposal || k == OperationObjectToProposal ||
		k == OperationOverruleObjection || k == OperationWithdrawProposal
}

// Operation changes members, validators or observers. It has an ID, an outcome
// and a receipt like a transfer. Fields that its kind does not use must be zero.
type Operation struct {
	ID   string        `json:"id"`
	Kind OperationKind `json:"kind"`
	// Name is the name of the member to admit.
	Name        string      `json:"name,omitzero"`
	OwnerKey    PublicKey   `json:"owner_key,omitzero"`
	PaymentKeys []PublicKey `json:"payment_keys,omitempty"`
	RemovedKeys []PublicKey `json:"removed_keys,omitempty"`
	KeyLimits   []KeyLimit  `json:"key_limits,omitempty"`
	// OwnerPolicy names the holders of a threshold OwnerKey, to whom payers then encrypt details.
	OwnerPolicy *ThresholdKey `json:"owner_policy,omitzero"`
	// KeyHandover is the present owner key, encrypted to OwnerKey so that it can read earlier details.
	KeyHandover Ciphertext `json:"key_handover,omitzero"`
	// DecryptionKey is a further reader of the member's details. It signs nothing.
	DecryptionKey PublicKey `json:"decryption_key,omitzero"`
	// AccountCount is the number of accounts to add.
	AccountCount      uint32        `json:"account_count,omitzero"`
	Node              NodeID        `json:"node,omitzero"`
	ValidatorKey      bls.PublicKey `json:"validator_key,omitzero"`
	ProofOfPossession bls.Signature `json:"proof_of_possession,omitzero"`
	TransportKey      PublicKey     `json:"transport_key,omitzero"`
	Addresses         []string      `json:"addresses,omitempty"`
	// FromNumber is the number of the member's account that pays a deposit.
	FromNumber uint32 `json:"from_number,omitzero"`
	Amount     uint64 `json:"amount_minor_units,string,omitzero"`
	// Version is the highest protocol version that the validator's node supports.
	Version        ProtocolVersion    `json:"version,omitzero"`
	Proposal       Proposal           `json:"proposal,omitzero"`
	ProposalNumber uint64             `json:"proposal_number,omitzero"`
	Archive        ArchiveAttestation `json:"archive,omitzero"`
	Incarnation    Incarnation        `json:"incarnation,omitzero"`
	// Height is the finalized height at which the validator's process has requested the registration.
	Height uint64 `json:"height,omitzero"`
}

// NewVersionSignal returns the operation with which a validator's node, at the
// finalized height, states the version that it supports. The transport key signs it.
func NewVersionSignal(validator NodeID, version ProtocolVersion, height uint64) *Operation {
	id := fmt.Sprintf("%s%d:%d", signalIDPrefix, validator, height)
	return &Operation{ID: id, Kind: OperationSignalVersion, Node: validator, Version: version}
}

// NewActivation returns the operation that a pending validator's node signs with
// its transport key. A rejected activation needs another value of attempt, such
// as the finalized height.
func NewActivation(validator NodeID, attempt uint64) *Operation {
	return &Operation{ID: fmt.Sprintf("%s%d:%d", activationIDPrefix, validator, attempt), Kind: OperationActivate, Node: validator}
}

// operationBody is the layout of an operation after its ID.
type operationBody Operation

func (o *operationBody) Code(c *codec.Coder) {
	c.String((*string)(&o.Kind), maxOperationKindBytes)
	switch o.Kind {
	case OperationAdmitMember:
		c.String(&o.Name, MaxMemberNameBytes)
		CodeMemberKeys(c, &o.OwnerKey, &o.PaymentKeys)
		c.Uint32(&o.AccountCount)
		o.codeOptionalDecryptionKey(c)
	case OperationSetKeys:
		CodeMemberKeys(c, &o.OwnerKey, &o.PaymentKeys)
	case OperationSetDecryptionKey:
		c.Fixed(o.DecryptionKey[:])
	case OperationOpenAccounts:
		c.Uint32(&o.AccountCount)
	case OperationRegisterValidator:
		o.codeValidator(c)
		c.Uint32(&o.FromNumber)
		c.Uint64(&o.Amount)
	case OperationActivate, OperationRemoveObserver:
		o.Node.Code(c)
	case OperationDeposit:
		o.Node.Code(c)
		c.Uint32(&o.FromNumber)
		c.Uint64(&o.Amount)
	case OperationWithdraw:
		o.Node.Code(c)
		c.Uint64(&o.Amount)
	case OperationUpdateAddresses:
		o.Node.Code(c)
		CodeAddresses(c, &o.Addresses)
	case OperationRegisterObserver:
		c.Fixed(o.TransportKey[:])
		CodeAddresses(c, &o.Addresses)
	case OperationChangeKeys:
		CodeMemberKeys(c, &o.OwnerKey, &o.PaymentKeys)
		codeKeys(c, &o.RemovedKeys, MaxPaymentKeys)
		codec.Slice(c, &o.KeyLimits, MaxPaymentKeys)
		o.codeReaderFields(c)
	case OperationReplaceVoteKey:
		o.Node.Code(c)
		o.codeValidator(c)
	case OperationReplaceTransportKey:
		o.Node.Code(c)
		c.Fixed(o.TransportKey[:])
	case OperationSignalVersion:
		o.Node.Code(c)
		o.Version.Code(c)
	case OperationAttestArchive:
		o.Node.Code(c)
		o.Archive.Code(c)
	case OperationRegisterIncarnation:
		o.Node.Code(c)
		o.Incarnation.Code(c)
		c.Uint64(&o.Height)
	case OperationCreateProposal:
		o.codeProposal(c)
	case OperationApproveProposal, OperationObjectToProposal, OperationOverruleObjection, OperationWithdrawProposal:
		// An operation of protocol version 2 ends with the number.
		if c.Uint64(&o.ProposalNumber); c.HasInput() || o.Proposal.Kind != "" {
			o.codeProposal(c)
		}
	default:
		c.Fail(fmt.Errorf("operation kind %q is unknown", o.Kind))
	}
}

// codeProposal must be last in the body, because an empty reason has no bytes.
func (o *operationBody) codeProposal(c *codec.Coder) {
	if o.Proposal.CodeEffect(c); c.HasInput() || o.Proposal.Reason != "" {
		if c.String(&o.Proposal.Reason, MaxProposalReasonBytes); o.Proposal.Reason == "" {
			c.Fail(errors.New("an empty proposal reason must be omitted"))
		}
	}
}

func (o *operationBody) codeValidator(c *codec.Coder) {
	c.Fixed(o.ValidatorKey[:])
	c.Fixed(o.ProofOfPossession[:])
	c.Fixed(o.TransportKey[:])
	CodeAddresses(c, &o.Addresses)
}

// Validate makes the checks that need no ledger state.
func (o *Operation) Validate() error {
	if err := errors.Join(
		ValidateID(o.ID),
		ValidateAddresses(o.Addresses),
		checkRange("reason length in bytes", len(o.Proposal.Reason), 0, MaxProposalReasonBytes),
		checkRange("payment key count", len(o.PaymentKeys), 0, MaxPaymentKeys),
	); err != nil {
		return err
	}
	decoded, err := decodeOperation(o.ID, codec.Encode((*operationBody)(o)))
	if err != nil {
		return err
	}
	// The encoding omits unused fields, so no signature or receipt would cover them.
	actual, actualErr := json.Marshal(o)
	covered, coveredErr := json.Marshal(decoded)
	if err = errors.Join(actualErr, coveredErr); err == nil && !bytes.Equal(actual, covered) {
		return fmt.Errorf("operation %q sets a field that kind %s does not use", o.ID, o.Kind)
	}
	return err
}

func decodeOperation(id string, body []byte) (*Operation, error) {
	o := &Operation{ID: id}
	err := codec.Decode(body, (*operationBody)(o))
	if err == nil {
		err = o.validateFields()
	}
	if err != nil {
		return nil, fmt.Errorf("operation %q: %w", id, err)
	}
	return o, nil
}

func (o *Operation) validateFields() error {
	switch {
	case o.AccountCount == 0 && (o.Kind == OperationAdmitMember || o.Kind == OperationOpenAccounts):
		return errors.New("account count must be positive")
	case o.Amount == 0 && (o.Kind == OperationRegisterValidator || o.Kind == OperationDeposit):
		return errZeroAmount
	case o.Kind == OperationAdmitMember:
		return ValidateMemberName(o.Name)
	case o.Kind == OperationActivate && !strings.HasPrefix(o.ID, activationIDPrefix):
		return fmt.Errorf("the ID of an activation must start with %q", activationIDPrefix)
	case o.Kind == OperationSignalVersion && !strings.HasPrefix(o.ID, signalIDPrefix):
		return fmt.Errorf("the ID of a version signal must start with %q", signalIDPrefix)
	case o.Kind == OperationAttestArchive:
		return o.validateArchiveAttestation()
	case o.Kind == OperationRegisterIncarnation:
		return o.validateIncarnation()
	case o.Kind == OperationChangeKeys:
		return errors.Join(o.validateKeyChanges(), o.validateReaderFields())
	case o.Proposal.Kind != "":
		return o.Proposal.validate()
	}
	return ValidateAddresses(o.Addresses)
}

func (o *Operation) validateKeyChanges() error {
	keys := slices.Concat(o.PaymentKeys, o.RemovedKeys)
	for index, key := range keys {
		if slices.Contains(keys[:index], key) {
			return fmt.Errorf("key %v is named twice among the added and removed keys", key)
		}
	}
	return validateKeyLimits(o.KeyLimits)
}

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:%-]+$`)

// ValidateAddresses checks a node's list of "host:port" addresses. A node with
// an empty list can only dial out.
func ValidateAddresses(addresses []string) error {
	if err := checkRange("address count", len(addresses), 0, MaxAddresses); err != nil {
		return err
	}
	for _, address := range addresses {
		host, portDigits, splitErr := net.SplitHostPort(address)
		port, portErr := strconv.ParseUint(portDigits, 10, 16)
		if len(address) > MaxAddressBytes || splitErr != nil || portErr != nil || port == 0 || !hostPattern.MatchString(host) {
			return fmt.Errorf("address %.64q is not host:port with a port from 1 to 65535 and at most %d bytes", address, MaxAddressBytes)
		}
	}
	return nil
}

// CodeAddresses defines the binary layout of a node's addresses.
func CodeAddresses(c *codec.Coder, addresses *[]string) {
	codec.SliceFunc(c, addresses, MaxAddresses, func(address *string) { c.String(address, MaxAddressBytes) })
}

// CodeMemberKeys defines the binary layout of a member's keys.
func CodeMemberKeys(c *codec.Coder, ownerKey *PublicKey, paymentKeys *[]PublicKey) {
	c.Fixed(ownerKey[:])
	codeKeys(c, paymentKeys, MaxPaymentKeys)
}
