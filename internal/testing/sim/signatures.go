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
}

func newSubject(kind domain, link types.Link) subject {
	return subject{domain: kind, view: link.View(), link: link}
}

func (s subject) buildMessage(genesisHash types.Hash) []byte {
	if s.domain == domainTimeout {
		return s.view.TimeoutMessage(genesisHash)
	}
	return types.EncodeInDomain(string(s.domain), &genesisHash, &s.link)
}

func parseSubject(genesisHash types.Hash, message []byte) subject {
	for _, kind := range []domain{domainVote, domainApproval, domainTimeout} {
		var link types.Link
		var view types.View
		switch body, hasDomain := bytes.CutPrefix(message, types.EncodeInDomain(string(kind), &genesisHash)); {
		case !hasDomain:
		case codec.Decode(body, &link) == nil:
			return newSubject(kind, link)
		case codec.Decode(body, &view) == nil:
			return subject{domain: kind, view: view}
		}
	}
	panic(fmt.Sprintf("signed message %q is no vote, approval or timeout", message))
}

// signatureRecord is a vote or an approval, with the disk that accounted for it.
type signatureRecord struct {
	subject
	host         *Host
	restoreCount int
	instance     uint64
}

// signatureLog holds every signature of the correct keys, sent or not.
type signatureLog struct {
	signers map[subject]types.Bitmap
	byKey   map[types.NodeID][]signatureRecord
	// permitted are the links whose approvals could be aggregated into a permit.
	permitted []types.Link
	proposals []*protocol.Proposal
	// lastSignedView is the highest view with an approval or a vote.
	lastSignedView types.View
}

func newSignatureLog() signatureLog {
	return signatureLog{signers: map[subject]types.Bitmap{}, byKey: map[types.NodeID][]signatureRecord{}}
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
	c.writeTrace("%v signed %s %v %.6s", h, signed.domain, signed.link, signed.link.Target.Hash)
	record := signatureRecord{subject: signed, host: h, restoreCount: h.restoreCount, instance: h.Peer().Instance}
	c.checkKeyConflicts(&record)
	if slices.Contains(c.forgedHashes, signed.link.Target.Hash) {
		c.reportViolation(PropertyValidity, "%v signed %s %v", h, signed.domain, signed.link)
	}
	log.byKey[h.Node] = append(log.byKey[h.Node], record)

	_, isPermitted := c.listSigners(newSubject(domainApproval, signed.link))
	if isPermitted && !slices.Contains(log.permitted, signed.link) {
		for _, earlier := range log.permitted {
			if conflict := types.FindConflict(earlier, signed.link); conflict != types.NoConflict {
				c.reportViolation(PropertyPermits, "quorums approved %v and %v (%s)", earlier, signed.link, conflict)
			}
		}
		log.permitted = append(log.permitted, signed.link)
	}
	if signed.domain == domainVote && !isPermitted {
		c.reportViolation(PropertyPermitFirst, "%v voted for %v, which no quorum approved", h, signed.link)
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
		case isSameDisk && conflict == types.SurroundVote && c.isDisplacedApproval(earlier, record):
			c.reportViolation(PropertyPermits, "%s", detail)
		case isSameDisk:
			c.reportViolation(PropertyWatermarks, "%s", detail)
		case record.domain == domainVote:
			c.reportViolation(PropertyVotes, "%s", detail)
		case conflict == types.DoubleVote && !record.host.isPaired():
			c.reportViolation(PropertySingleUse, "%s", detail)
		}
	}
}

// isDisplacedApproval reports whether rule 13.4 lets later surround earlier, which is from the same disk.
// That takes an approval of F, a restart, and a block that the host has finalized in conflict with the
// permits that earlier rests on. The source of later is not below that finality, or below a vote's source.
func (c *Cluster) isDisplacedApproval(earlier, later *signatureRecord) bool {
	h, log, sourceRound := later.host, &c.signatures, later.link.Source.Round
	if earlier.domain != domainApproval || !earlier.link.IsFinalizing() || earlier.instance == later.instance ||
		sourceRound >= earlier.link.Source.Round || h.Replica().Chain.HasExecutedBlock(earlier.link.Target.Hash) {
		return false
	}
	hasHigherVote := slices.ContainsFunc(log.byKey[h.Node], func(other signatureRecord) bool {
		return other.domain == domainVote && other.host == h && other.restoreCount == later.restoreCount &&
			other.link.Source.Round > sourceRound
	})
	return !hasHigherVote && slices.ContainsFunc(log.permitted, func(link types.Link) bool {
		_, isCertified := c.listSigners(newSubject(domainVote, link))
		return isCertified && link.IsFinalizing() && link.Target.Round <= sourceRound &&
			log.bypassesCheckpoint(earlier.link.Source, link.Source) && h.hasFinalizedBlock(link.Target.Hash)
	})
}

// bypassesCheckpoint reports whether a chain of permitted links to target omits finalized. One of its
// links then conflicts with the J or the F of finalized.
func (l *signatureLog) bypassesCheckpoint(target, finalized types.Checkpoint) bool {
	if target.Round <= finalized.Round {
		return target != finalized
	}
	return slices.ContainsFunc(l.permitted, func(link types.Link) bool {
		return link.Target == target && l.bypassesCheckpoint(link.Source, finalized)
	})
}

func (h *Host) hasFinalizedBlock(hash types.Hash) bool {
	for height := range h.Height() + 1 {
		if header, err := h.Replica().Store.ReadHeader(height); err == nil && header.Hash() == hash {
			return true
		}
	}
	return false
}

// recordProposal takes each proposal from its first sender, which is its leader.
func (c *Cluster) recordProposal(message *Message) {
	proposal := new(protocol.Proposal)
	if message.From.isByzantine() || codec.Decode(message.Payload, proposal) != nil {
		return
	}
	proposals := c.signatures.proposals
	if slices.ContainsFunc(proposals, func(earlier *protocol.Proposal) bool { return earlier.Signature == proposal.Signature }) {
		return
	}
	isSameTurn := func(earlier *protocol.Proposal) bool {
		return earlier.View == proposal.View && earlier.Leader == proposal.Leader
	}
	if !message.From.isPaired() && proposal.Leader == message.From.Node && slices.ContainsFunc(proposals, isSameTurn) {
		c.reportViolation(PropertySingleUse, "%v proposed twice in view %d", message.From, proposal.View)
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
		approvals := c.aggregateQuorum(newSubject(domainApproval, link))
		if approvals == nil {
			return nil
		}
		proof.Permit = &protocol.Permit{Aggregate: *approvals}
	}
	return proof
}
