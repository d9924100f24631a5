package sim

import (
	"bytes"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/types"
)

// domain is the kind of a BLS signature.
type domain string

const (
	domainVote     domain = "vote"
	domainApproval domain = "approval"
	domainTimeout  domain = "timeout"
)

// subject is a signed message. A timeout has the zero link.
type subject struct {
	domain domain
	view   types.View
	link   types.Link
	// terms and isCandidate belong to an approval.
	terms       types.PermitTerms
	isCandidate bool
}

func newSubject(kind domain, link types.Link) subject {
	return subject{domain: kind, view: link.View(), link: link}
}

func (s subject) buildMessage(genesisHash types.Hash) []byte {
	switch s.domain {
	case domainTimeout:
		return s.view.TimeoutMessage(genesisHash)
	case domainApproval:
		return s.terms.BuildApprovalMessage(genesisHash, s.link, s.isCandidate)
	default:
		return s.link.VoteMessage(genesisHash)
	}
}

func parseSubject(genesisHash types.Hash, message []byte) subject {
	var link types.Link
	var view types.View
	decode := func(domainName string, values ...codec.Value) bool {
		body, hasDomain := bytes.CutPrefix(message, types.EncodeInDomain(domainName, &genesisHash))
		return hasDomain && codec.Decode(body, valueSequence(values)) == nil
	}
	switch terms := new(types.PermitTerms); {
	case decode("vote", &link):
		return newSubject(domainVote, link)
	case decode("timeout", &view):
		return subject{domain: domainTimeout, view: view}
	case decode("approval", &link), decode("registered-approval", &link, terms):
		return newApprovalSubject(link, *terms, false)
	case decode("candidate-approval", &link, terms):
		return newApprovalSubject(link, *terms, true)
	}
	panic(fmt.Sprintf("signed message %q is no vote, approval or timeout", message))
}

// valueSequence has the concatenated layouts of its elements.
type valueSequence []codec.Value

func (s valueSequence) Code(c *codec.Coder) {
	for _, value := range s {
		value.Code(c)
	}
}

// signatureRecord is a vote or an approval, with the disk that accounted for it.
type signatureRecord struct {
	subject
	host         *Host
	restoreCount int
}

// signatureLog holds every signature of the correct keys, sent or not.
type signatureLog struct {
	signers map[subject]types.Bitmap
	byKey   map[types.NodeID][]signatureRecord
	// permitted are the links whose approvals could be aggregated into a permit.
	permitted []types.Link
	proposals []*protocol.Proposal
	// proposers has the sender of the last proposal that a correct host sent for each view.
	proposers          map[types.View]*process
	candidateLists     map[types.Hash]protocol.CandidateList
	linksByIncarnation map[types.IncarnationID][]types.Link
	// lastSignedView is the highest view with an approval or a vote.
	lastSignedView types.View
}

func newSignatureLog() signatureLog {
	return signatureLog{
		signers: map[subject]types.Bitmap{}, byKey: map[types.NodeID][]signatureRecord{},
		proposers:          map[types.View]*process{},
		candidateLists:     map[types.Hash]protocol.CandidateList{},
		linksByIncarnation: map[types.IncarnationID][]types.Link{},
	}
}

type recordingSigner struct {
	bls.Signer
	process *process
}

func (s recordingSigner) Sign(message []byte) bls.Share {
	if p := s.process; !p.isStopped && p.host.isCorrect() {
		p.cluster.recordSignature(p.host, parseSubject(p.cluster.GenesisHash, message))
	}
	return s.Signer.Sign(message)
}

func (c *Cluster) recordSignature(h *Host, signed subject) {
	log := &c.signatures
	log.signers[signed] = log.signers[signed].Union(types.NewBitmap(h.Node))
	if signed.domain == domainTimeout {
		if signed.view > h.View() {
			c.reportViolation(PropertyTimeouts, "%v timed out view %d while in view %d", h, signed.view, h.View())
		}
		return
	}
	log.lastSignedView = max(log.lastSignedView, signed.view)
	h.signedEraCount = max(h.signedEraCount, signed.view.Era()+1)
	c.writeTrace("%v signed %s %v %.6s, %v, candidate %t",
		h, signed.domain, signed.link, signed.link.Target.Hash, signed.terms.Kind, signed.isCandidate)
	record := signatureRecord{subject: signed, host: h, restoreCount: h.restoreCount}
	c.checkKeyConflicts(&record)
	if slices.Contains(c.forgedHashes, signed.link.Target.Hash) {
		c.reportViolation(PropertyValidity, "%v signed %s %v", h, signed.domain, signed.link)
	}
	log.byKey[h.Node] = append(log.byKey[h.Node], record)

	isPermitted := c.recordPermit(signed.link, signed.terms)
	if p := h.process; signed.domain == domainApproval {
		// The signer holds its mutex until it returns.
		c.Schedule(0, func() {
			p.observeIncarnation()
			c.checkApproval(h, signed, p.getIdentity())
		})
	}
	if signed.domain == domainVote && !isPermitted {
		c.reportViolation(PropertyPermitFirst, "%v voted for %v, which has no permit", h, signed.link)
	}
	if signed.domain == domainVote && c.onVote != nil {
		c.onVote(h, signed.link)
	}
}

func (c *Cluster) checkKeyConflicts(record *signatureRecord) {
	records := c.signatures.byKey[record.host.Node]
	for index := range records {
		earlier := &records[index]
		conflict := types.FindConflict(earlier.link, record.link)
		if earlier.domain != record.domain || conflict == types.NoConflict {
			continue
		}
		detail := fmt.Sprintf("%v signed %s %v after %v (%s)", record.host, record.domain, record.link, earlier.link, conflict)
		switch isSameDisk := earlier.host == record.host && earlier.restoreCount == record.restoreCount; {
		case isSameDisk:
			c.reportViolation(PropertyWatermarks, "%s", detail)
		case record.domain == domainVote:
			c.reportViolation(PropertyVotes, "%s", detail)
		case conflict == types.DoubleVote && !record.host.isPaired() && !c.hasIncarnations(record.view):
			c.reportViolation(PropertySingleUse, "%s", detail)
		}
	}
}

// recordProposal takes each proposal from its first sender, which is its leader.
func (c *Cluster) recordProposal(message *Message) {
	proposal := new(protocol.Proposal)
	if codec.Decode(message.Payload, proposal) != nil {
		return
	}
	c.signatures.candidateLists[proposal.ComputeTerms().CandidatesHash] = proposal.Candidates
	if message.From.isByzantine() {
		return
	}
	proposals := c.signatures.proposals
	if slices.ContainsFunc(proposals, func(earlier *protocol.Proposal) bool { return earlier.Signature == proposal.Signature }) {
		return
	}
	if h := message.From; proposal.Leader == h.Node {
		// Only version 4 keeps a leader from using its view again after a restart.
		earlier, isUsed := c.signatures.proposers[proposal.View]
		if isUsed &&
			(earlier == h.process || (earlier.host == h && !h.isPaired() && !c.hasIncarnations(proposal.View))) {
			c.reportViolation(PropertySingleUse, "%v proposed twice in view %d", h, proposal.View)
		}
		c.signatures.proposers[proposal.View] = h.process
	}
	c.signatures.proposals = append(proposals, proposal)
}

// FindProposal returns the first proposal that a correct host sent for view, or nil.
func (c *Cluster) FindProposal(view types.View) *protocol.Proposal {
	for _, proposal := range c.signatures.proposals {
		if proposal.View == view {
			return proposal
		}
	}
	return nil
}

// listSigners returns the validators that signed, the Byzantine ones included, and
// whether they are a quorum of the subject's era.
func (c *Cluster) listSigners(signed subject) (signers []types.NodeID, isQuorum bool) {
	all := c.signatures.signers[signed].Union(c.config.Byzantine)
	// After a fork, each branch can have its own set for one era.
	for _, set := range c.history.sets[signed.view.Era()] {
		if set.IsQuorum(set.SumStake(all)) {
			return slices.DeleteFunc(slices.Collect(all.All()), func(node types.NodeID) bool { return set.Find(node) == nil }), true
		}
	}
	return nil, false
}

// aggregateQuorum returns the aggregate of a quorum's recorded signatures, or nil.
func (c *Cluster) aggregateQuorum(signed subject) *types.Aggregate {
	signers, isQuorum := c.listSigners(signed)
	if !isQuorum {
		return nil
	}
	return &types.Aggregate{Link: signed.link, Multisignature: c.SignMessage(signed.buildMessage(c.GenesisHash), signers...)}
}

// aggregateTimeouts returns the certificate of view's recorded timeouts, or nil.
func (c *Cluster) aggregateTimeouts(view types.View) *protocol.TimeoutCertificate {
	if timeouts := c.aggregateQuorum(subject{domain: domainTimeout, view: view}); timeouts != nil {
		return &protocol.TimeoutCertificate{View: view, Multisignature: timeouts.Multisignature}
	}
	return nil
}

// Step is a leader's announcement after its proposal.
type Step int

// The steps, by the last aggregate that each announces.
const (
	StepPermitJ Step = iota
	StepCertificateJ
	StepPermitF
	StepCertificateF
	stepCount
)

// BuildProof returns the announcement of step for proposal, or nil if the
// signatures that exist so far do not suffice.
func (c *Cluster) BuildProof(proposal *protocol.Proposal, step Step) *protocol.Proof {
	proof, link := &protocol.Proof{Justification: proposal.Justification}, proposal.NextLink(proposal.View)
	for range (step + 1) / 2 {
		certificate := c.aggregateQuorum(newSubject(domainVote, link))
		if certificate == nil {
			return nil
		}
		proof.Certificates, link = append(slices.Clip(proof.Certificates), *certificate), types.NewFinalizingLink(link.Target)
	}
	if step == StepPermitJ || step == StepPermitF {
		if proof.Permit = c.aggregatePermit(link, proposal.ComputeTerms()); proof.Permit == nil {
			return nil
		}
	}
	return proof
}
