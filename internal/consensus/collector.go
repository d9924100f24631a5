package consensus

import (
	"bytes"
	"maps"
	"slices"

	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// subject is what a leader collects signatures on.
type subject struct {
	link   types.Link
	isVote bool
}

func (s subject) buildMessage(genesisHash types.Hash) []byte {
	if s.isVote {
		return s.link.VoteMessage(genesisHash)
	}
	return s.link.ApprovalMessage(genesisHash)
}

// contribution is one validator's unverified share.
type contribution struct {
	validator *types.Validator
	share     *bls.Share
}

// collector gathers shares on one message until they form a quorum. Shares that
// come after that stay in pending.
type collector struct {
	view    types.View
	set     *types.ValidatorSet
	message []byte
	// onQuorum is nil once it has been called.
	onQuorum func(types.Multisignature)

	contributors types.Bitmap
	pending      []contribution
	pendingStake uint64
	isVerifying  bool
	// hasLateVoteTimer means that scheduleLateVotes will aggregate pending.
	hasLateVoteTimer bool
}

func (e *Engine) newCollector(message []byte, onQuorum func(types.Multisignature)) *collector {
	return &collector{view: e.current.View, set: e.current.Set, message: message, onQuorum: onQuorum}
}

// collect starts gathering votes or approvals for link.
func (e *Engine) collect(target subject, onQuorum func(types.Aggregate)) {
	e.dropCollector(target)
	e.collectors[target] = e.newCollector(target.buildMessage(e.ctx.GenesisHash), func(signature types.Multisignature) {
		onQuorum(types.Aggregate{Link: target.link, Multisignature: signature})
	})
}

func (e *Engine) dropPastCollectors() {
	compareMessages := func(left, right subject) int {
		return bytes.Compare(e.collectors[left].message, e.collectors[right].message)
	}
	for _, target := range slices.SortedFunc(maps.Keys(e.collectors), compareMessages) {
		if !e.current.IsNear(e.collectors[target].view) {
			e.dropCollector(target)
		}
	}
}

// dropCollector passes the votes that formed no certificate to the slasher (rule 15).
func (e *Engine) dropCollector(target subject) {
	c := e.collectors[target]
	delete(e.collectors, target)
	if c != nil && target.isVote && !c.hasLateVoteTimer && len(c.pending) > 0 {
		e.aggregatePending(c, func(valid []contribution, signature types.Multisignature) {
			if len(valid) > 0 {
				e.Enforcer.ObserveVerified(types.Aggregate{Link: target.link, Multisignature: signature})
			}
		})
	}
}

func (e *Engine) handleShares(sender wire.Peer, shares *Shares) {
	if e.ctx.IsBlocked(sender.Node) {
		return
	}
	isDirect := sender.Node == shares.Validator
	isCollected := shares.Vote != nil && e.collectors[subject{link: shares.Vote.Link, isVote: true}] != nil
	if !isCollected {
		if vote, isValid := e.compressVote(shares); isValid {
			e.Enforcer.ObserveUnverified(sender, vote)
		}
		isCollected = shares.Approval != nil && e.collectors[subject{link: shares.Approval.Link}] != nil
	}
	e.admit(sender, 0, func() {
		if isDirect && isCollected {
			e.collectShares(shares)
		} else if isDirect != isCollected {
			e.relayShares(sender, shares)
		}
	})
}

// listSigned returns the subjects that shares signs, each with its share.
func (s *Shares) listSigned(yield func(subject, *bls.Share) bool) {
	if s.Vote != nil && !yield(subject{link: s.Vote.Link, isVote: true}, &s.Vote.Share) {
		return
	}
	if s.Approval != nil {
		yield(subject{link: s.Approval.Link}, &s.Approval.Share)
	}
}

func (e *Engine) collectShares(shares *Shares) {
	for signed, share := range shares.listSigned {
		if c := e.collectors[signed]; c != nil {
			e.addShare(c, shares.Validator, share)
		}
	}
}

// addShare takes a share that came from index itself, or has been verified.
func (e *Engine) addShare(c *collector, index types.NodeID, share *bls.Share) {
	if validator := c.set.Find(index); validator != nil && !c.contributors.Has(index) {
		c.contributors.Add(index)
		e.addContributions(c, contribution{validator: validator, share: share})
	}
}

func (e *Engine) addContributions(c *collector, contributions ...contribution) {
	for _, added := range contributions {
		c.pending = append(c.pending, added)
		c.pendingStake += added.validator.Stake
	}
	if c.onQuorum == nil || c.isVerifying || !c.set.IsQuorum(c.pendingStake) {
		return
	}
	c.isVerifying = true
	e.aggregatePending(c, func(valid []contribution, signature types.Multisignature) {
		c.isVerifying = false
		if !c.set.IsQuorum(c.set.SumStake(signature.Signers)) {
			e.addContributions(c, valid...)
			return
		}
		onQuorum := c.onQuorum
		c.onQuorum = nil
		onQuorum(signature)
	})
}

// aggregatePending removes the pending shares, and passes done the valid ones
// with their verified aggregate.
func (e *Engine) aggregatePending(c *collector, done func(valid []contribution, signature types.Multisignature)) {
	contributions, scheme := c.pending, e.ctx.Scheme
	c.pending, c.pendingStake = nil, 0
	var valid []contribution
	var signature types.Multisignature
	e.ctx.Run(loop.LaneProofs, func() {
		var isValid bool
		if signature, isValid = aggregateShares(scheme, c.message, contributions); isValid {
			valid = contributions
			return
		}
		valid = bisectShares(scheme, c.message, contributions)
		if signature, isValid = aggregateShares(scheme, c.message, valid); !isValid {
			valid, signature = nil, types.Multisignature{}
		}
	}, func() {
		for _, checked := range contributions {
			if !signature.Signers.Has(checked.validator.Index) {
				e.blockSender(checked.validator.Index, types.ErrInvalidSignature)
			}
		}
		done(valid, signature)
	})
}

// aggregateShares verifies only the aggregate, which costs as much as one share.
func aggregateShares(scheme bls.Scheme, message []byte, contributions []contribution) (types.Multisignature, bool) {
	if len(contributions) == 0 {
		return types.Multisignature{}, true
	}
	// Keys in index order make this the check that the finished proof will need,
	// so that the scheme's cache answers that one.
	slices.SortFunc(contributions, func(left, right contribution) int { return int(left.validator.Index) - int(right.validator.Index) })
	var aggregate types.Multisignature
	shares, keys := make([]bls.Share, len(contributions)), make([]bls.PublicKey, len(contributions))
	for index, next := range contributions {
		aggregate.Signers.Add(next.validator.Index)
		shares[index], keys[index] = *next.share, next.validator.Key
	}
	var err error
	aggregate.Signature, err = scheme.Aggregate(shares)
	return aggregate, err == nil && scheme.Verify(bls.Check{Keys: keys, Message: message, Signature: aggregate.Signature})
}

// bisectShares returns the valid ones of contributions, whose aggregate is not.
func bisectShares(scheme bls.Scheme, message []byte, contributions []contribution) []contribution {
	if len(contributions) == 1 {
		return nil
	}
	var valid []contribution
	for half := range slices.Chunk(contributions, (len(contributions)+1)/2) {
		if _, isValid := aggregateShares(scheme, message, half); !isValid {
			half = bisectShares(scheme, message, half)
		}
		valid = append(valid, half...)
	}
	return valid
}
