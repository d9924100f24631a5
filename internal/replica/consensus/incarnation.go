package consensus

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/consensus/fencing"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// nearLeaderCount leaders, from the current one on, prepare for the registrations.
const nearLeaderCount = 3

// incarnation applies rules 11 to 14 to this process, and keeps the notices of the others.
type incarnation struct {
	*core
	durable *durableState
	roster  *fencing.Roster
	pair    *pairState
	// onConnection is called for each new connection.
	onConnection func(wire.Peer)
	catchUp      fencing.CatchUp
	// changeCount requests that change the signer's identity have not returned.
	changeCount int
	// sharedIDSwapCount counts the swaps since another process has shown the own ID.
	sharedIDSwapCount int

	// notice is the own one, and sentNotice its last broadcast encoding.
	notice     fencing.Notice
	sentNotice []byte
	// pairNotice is the last broadcast one, or nil if the key has never been a pair.
	pairNotice *fencing.PairNotice
	// request is the operation of notice.Registration, or nil. The first of the present requests had firstRequestHeight.
	request            *types.Operation
	firstRequestHeight uint64
	// displacedCount counts how often an instance that this one cannot reach has replaced it. The next request
	// waits until requestHeight, so that the two do not end an era in every block.
	registeredID                  types.IncarnationID
	displacedCount, requestHeight uint64
	// requestedIDs has the last incarnations that this process has requested. Their registration is no displacement.
	requestedIDs []types.IncarnationID
	// ableAt is when the process last had what it needs to vote.
	ableAt time.Duration

	// estimate is nil until estimateCensus has extended census.
	census, estimate *fencing.Census
	censusExpiresAt  time.Duration
	searchAt         time.Duration
}

func newIncarnation(shared *core, durable *durableState) *incarnation {
	i := &incarnation{core: shared, durable: durable, roster: fencing.NewRoster(fencing.NewConnections(shared.Peers))}
	i.pair = &pairState{core: shared, durable: durable, roster: i.roster}
	i.notice.StartTime = uint64(shared.ctx.Now().UnixNano())
	shared.Peers.Pairs.SetListener(i)
	return i
}

// isFenced reports whether the next block has Rules.HasIncarnations.
func (c *core) isFenced() bool { return c.tip.NextVersion().Rules().HasIncarnations }

// findOwnValidator returns the validator whose vote key and transport key the process has, or nil.
func (c *core) findOwnValidator() *ledger.Validator {
	self, isListed := c.Peers.Self()
	if validator := c.tip.FindValidator(self); isListed && validator != nil && c.Signer.HasKey(validator.Key) &&
		validator.TransportKey == c.TransportKey.PublicKey() {
		return validator
	}
	return nil
}

// isValidator reports whether the own keys vote in the current era.
func (c *core) isValidator() bool {
	validator := c.findOwnValidator()
	return validator != nil && c.tip.Set.Find(validator.Index) != nil
}

// buildFence returns that of a request without an approval, or nil if the process needs no incarnation.
func (c *core) buildFence() *signer.Fence {
	if validator := c.findOwnValidator(); validator != nil && c.isFenced() {
		return &signer.Fence{Entry: validator.Incarnation.ID}
	}
	return nil
}

// IsRegistered reports whether the process counts as its key's registered incarnation.
func (c *core) IsRegistered() bool {
	validator := c.findOwnValidator()
	return validator != nil && c.isFenced() && c.signerState.IsRegistered(validator.Incarnation.ID)
}

func (c *core) getEntry(node types.NodeID) types.IncarnationID {
	if validator := c.tip.FindValidator(node); validator != nil {
		return validator.Incarnation.ID
	}
	return types.IncarnationID{}
}

// HandleConnection implements peers.Listener.
func (i *incarnation) HandleConnection(peer wire.Peer) {
	if i.pairNotice != nil {
		i.ctx.Send(peer, wire.KindPairNotice, codec.Encode(i.pairNotice))
	}
	if i.sentNotice != nil {
		i.ctx.Send(peer, wire.KindIncarnation, codec.Encode(&i.notice))
	}
	i.onConnection(peer)
}

// RankInstance implements peers.Listener.
func (i *incarnation) RankInstance(peer wire.Peer, role peers.Role, isSlow bool) int {
	if !i.isFenced() {
		return peers.RankByRole(role, isSlow)
	}
	return i.roster.Describe(peers.Instance{Peer: peer, Role: role}).GetRank(i.getEntry(peer.Node))
}

// acceptsNotice ignores the relayed notices of an instance with a working connection, whose later ones they can follow.
func (i *incarnation) acceptsNotice(sender wire.Peer) bool {
	isConnected := i.Peers.IsConnected(sender) && !i.Peers.Probes.IsSilent(sender.Node)
	return sender.Node < types.FirstObserverID && (!isConnected || !i.ctx.IsDispatchRelayed())
}

func (i *incarnation) handleNotice(sender wire.Peer, notice *fencing.Notice) {
	if !i.acceptsNotice(sender) {
		return
	}
	i.roster.AddNotice(sender, notice)
	i.Peers.Pairs.SortInstances(sender.Node)
	if i.checkPair(sender.Node); notice.IsMarkedStandby && len(notice.Registration) > 0 {
		i.probeReplacedInstances()
	}
	i.handleRosterChange(sender)
}

func (i *incarnation) handlePairNotice(sender wire.Peer, notice *fencing.PairNotice) {
	if i.acceptsNotice(sender) {
		i.roster.AddPairNotice(sender, *notice)
		i.handleRosterChange(sender)
	}
}

func (i *incarnation) handleRosterChange(sender wire.Peer) {
	i.censusExpiresAt = min(i.censusExpiresAt, i.ctx.Elapsed()+i.ctx.Tuning().Fencing.CensusLifetime)
	if i.Peers.IsSelf(sender.Node) {
		i.trigger.RunSoon()
	}
}

// checkPair disconnects a silent instance of node that hides one which wants to sign.
func (i *incarnation) checkPair(node types.NodeID) {
	instances := i.Peers.Pairs.ListInstances(node)
	if len(instances) > 1 && slices.ContainsFunc(instances[1:], func(other peers.Instance) bool { return other.Role != peers.RoleStandby }) {
		i.Peers.Pairs.CheckPair(node)
	}
}

// handleTick runs once per slot.
func (i *incarnation) handleTick() {
	for _, node := range i.Peers.Pairs.ListPairs() {
		i.checkPair(node)
	}
	i.Peers.Pairs.ProbePairs()
	i.probeReplacedInstances()
	i.resolveSharedID()
}

// probeReplacedInstances lets the next leaders find the registered instances that are only cut off from them and from
// their standbys. A takeover would end an era, and may give the key to an instance that reaches no quorum.
// Any block can end its era, and the first leaders of the next would then have no time for the answers.
func (i *incarnation) probeReplacedInstances() {
	nextEraView := types.FirstView(i.turn.View.Era()+1) + 1
	for offset := range types.View(nearLeaderCount) {
		if i.Peers.IsSelf(i.turn.FindLeader(i.turn.View+offset)) || i.Peers.IsSelf(i.turn.FindLeader(nextEraView+offset)) {
			for node := range i.roster.ListTakeovers().All() {
				i.Peers.Routes.ProbeActiveInstance(node)
			}
			return
		}
	}
}

// resolveSharedID leaves one of two connected processes that have the same ID. Copies of one disk that share a store
// have it until each has tried a swap, and peers ask only one to sign. Copies of an unused devnet home, and of a
// machine's memory, have a store each, so that both swaps succeed.
func (i *incarnation) resolveSharedID() {
	const swapCountBeforeNewID = 2
	self, instances := i.Peers.SelfPeer(), i.Peers.Pairs.ListInstances(i.Peers.SelfPeer().Node)
	index := slices.IndexFunc(instances, func(instance peers.Instance) bool {
		notice := i.roster.Describe(instance).Notice
		return notice != nil && notice.ID == i.signerState.ID
	})
	if index < 0 {
		i.sharedIDSwapCount = 0
	} else if i.changeCount == 0 {
		other := i.roster.Describe(instances[index])
		startOrder := cmp.Compare(i.notice.StartTime, other.Notice.StartTime)
		isLater := cmp.Or(startOrder, cmp.Compare(self.Instance, other.Peer.Instance)) > 0
		i.changeIdentity(func(fence *signer.Fence) {
			fence.SwapsDigest, fence.EndsIncarnation = true, isLater && i.sharedIDSwapCount >= swapCountBeforeNewID
		})
		i.sharedIDSwapCount++
	}
}

// handleTip runs for each new tip. A registration changes which instance of its key is preferred.
func (i *incarnation) handleTip() {
	i.censusExpiresAt = 0
	i.roster.ExpireNotices(i.getEntry)
	for _, node := range i.Peers.Pairs.ListPairs() {
		i.Peers.Pairs.SortInstances(node)
	}
	// A wait can end without a new era. The operator may then start the other host.
	if i.pair.hasWaiver() && i.estimateCensus().CanComplete(types.PermitMajority) {
		i.pair.waiver = nil
	}
}

// enterView sends the notices to the next leaders that only relays reach.
func (i *incarnation) enterView() {
	if i.probeReplacedInstances(); i.sentNotice != nil && i.request != nil {
		i.relayToNearLeaders(wire.KindIncarnation, &i.notice)
	}
	i.relayPairNotice()
}

func (i *incarnation) relayPairNotice() {
	if i.pairNotice != nil && i.Peers.Role().CanVote() && i.tip.NextVersion().Rules().RelaysPairNotices {
		i.relayToNearLeaders(wire.KindPairNotice, i.pairNotice)
	}
}

func (i *incarnation) relayToNearLeaders(kind wire.Kind, notice codec.Value) {
	for view := i.turn.View; view < i.turn.View+nearLeaderCount; view++ {
		if leader, isReachable := i.Peers.Routes.FindReachable(i.turn.FindLeader(view)); isReachable && !i.Peers.IsConnected(leader) {
			i.Peers.Send(leader, kind, codec.Encode(notice))
		}
	}
}

// changeIdentity passes the signer a fence that edit has changed.
func (i *incarnation) changeIdentity(edit func(*signer.Fence)) {
	fence := i.buildFence()
	if fence == nil {
		return
	}
	edit(fence)
	i.changeCount++
	i.durable.storeAndSign(signer.Request{Fence: fence}, func(signer.Response, *protocol.Status) { i.changeCount-- })
}

// describeSelf has no notice unless the process has a validator's keys and an incarnation.
func (i *incarnation) describeSelf() fencing.Process {
	self := fencing.Process{Instance: peers.Instance{Peer: i.Peers.SelfPeer(), Role: i.Peers.Role()}}
	if i.findOwnValidator() != nil && !i.signerState.ID.IsZero() {
		i.notice.Identity, self.Notice, self.Pair = i.signerState.Identity, &i.notice, i.pair.buildNotice()
	}
	return self
}

// lacksPartner reports whether the own key is a pair that approves no mass restart at present.
func (i *incarnation) lacksPartner() bool {
	return i.describeSelf().LacksPartner(i.getEntry(i.Peers.SelfPeer().Node))
}

// advance returns the role that the process must take. provenHeight is that of fencing.CatchUpInput.
func (i *incarnation) advance(provenHeight uint64) peers.Role {
	role := i.Peers.Role()
	if i.findOwnValidator() != nil && i.signerState.ID.IsZero() {
		if i.changeCount == 0 {
			i.changeIdentity(func(*signer.Fence) {})
		}
		return role
	}
	i.catchUp.Advance(fencing.CatchUpInput{
		Now: i.ctx.Elapsed(), IsRegistered: i.IsRegistered(), ReadClaims: i.readClaims, MayBeReplaced: i.isPairedQuorum(),
		Height: i.status.GetHeight(), StoredHeight: i.durable.getStoredHeight(), ProvenHeight: provenHeight,
		View: i.turn.View, FollowsTimeouts: i.followsTimeouts(),
	}, &i.ctx.Tuning().Fencing)
	mustYield := false
	if self := i.describeSelf(); self.Notice != nil {
		mustYield = i.compareInstances(self, provenHeight)
		i.recordDisplacement(mustYield)
		i.updateRequest(i.catchUp.IsDone && !mustYield && i.tip.Height >= i.requestHeight)
		i.pair.advance()
		i.broadcastPairNotice()
		i.broadcastNotice()
	}
	switch {
	case !i.catchUp.IsDone:
		return peers.RoleSyncing
	case !i.isValidator():
		return peers.RoleObserver
	case i.IsRegistered():
		return peers.RoleActive
	case mustYield:
		return peers.RoleStandby
	}
	return peers.RoleRecovering
}

// isPairedQuorum reports whether the own key is a quorum alone, and has a second address.
func (i *incarnation) isPairedQuorum() bool {
	own := i.findOwnValidator()
	return own != nil && len(own.Addresses) > 1 && i.tip.Set.IsQuorum(i.tip.Set.SumStake(types.NewBitmap(own.Index)))
}

// readClaims implements fencing.CatchUpInput.ReadClaims. Without a quorum, it searches for relays.
func (i *incarnation) readClaims() fencing.Claims {
	var stated, loneStandbys, ahead types.Bitmap
	var unreachable []types.NodeID
	height, set, now := i.status.GetHeight(), i.tip.Set, i.ctx.Elapsed()
	for _, validator := range set.Validators() {
		switch instance, isReachable := i.Peers.Pairs.FindInstance(validator.Index); {
		case isReachable && instance.HasStated && instance.Height <= height, !isReachable && i.Peers.IsSelf(validator.Index),
			isReachable && !instance.HasStated && i.Peers.IsSelf(validator.Index):
			stated.Add(validator.Index)
			if !i.Peers.IsSelf(validator.Index) && i.roster.Describe(instance).IsLoneStandby(i.getEntry(validator.Index)) {
				loneStandbys.Add(validator.Index)
			}
		case isReachable && instance.Height > height+i.ctx.Tuning().Fencing.MaxLagBlocks:
			ahead.Add(validator.Index)
		case !isReachable && i.Peers.Coverage.IsObserved(validator.Index):
			unreachable = append(unreachable, validator.Index)
		}
	}
	// The primaries of lone standbys may have finalized later blocks, unless over a third of the stake denies that.
	// A candidate needs no such evidence, because it becomes active only by a block or a confirmation.
	if others := stated.Subtract(loneStandbys); i.IsRegistered() && !set.ExceedsThird(i.Peers.Coverage.EstimateStake(others)) {
		stated = others
	}
	claims := fencing.Claims{
		Stake: set.SumStake(stated), EstimatedStake: i.Peers.Coverage.EstimateStake(stated), Set: set,
		EstimatedAheadStake: i.Peers.Coverage.EstimateStake(ahead), MaxHeight: i.Peers.Claims.FindMaxHeight(),
	}
	if len(unreachable) > 0 && !claims.IsQuorumLikely() && now >= max(i.searchAt, i.ctx.Slot) {
		i.searchAt = now + i.ctx.Tuning().Fencing.SubscriptionInterval
		i.Peers.Routes.SearchRoutes(unreachable)
	}
	return claims
}

// compareInstances applies rule 14 to the connected instances of the own key, and reports whether another signs.
func (i *incarnation) compareInstances(self fencing.Process, provenHeight uint64) (mustYield bool) {
	now, values := i.ctx.Elapsed(), &i.ctx.Tuning().Fencing
	if !i.IsRegistered() {
		i.Peers.Pairs.ProbeOwnInstances()
	}
	var others []fencing.Process
	for _, instance := range i.Peers.Pairs.ListInstances(self.Peer.Node) {
		others = append(others, i.roster.Describe(instance))
	}
	hasQuorum := len(others) == 0 || i.Peers.Detector.IsQuorumResponsive() || i.Peers.Detector.IsQuorumVoting()
	if len(others) == 0 || (hasQuorum && i.catchUp.IsDone && provenHeight <= i.status.GetHeight()+values.MaxLagBlocks) {
		i.ableAt = now
	}
	// If no permit can register another instance, a slow disk is the only way to finality.
	isHung := i.durable.isHung() && (!i.IsRegistered() || !i.isValidator() || i.estimateCensus().CanReplace(self.Peer.Node))
	i.notice.IsImpaired = now-i.ableAt > values.ImpairmentDelay || isHung
	decision := fencing.Decide(self, others, i.getEntry(self.Peer.Node), hasQuorum)
	if decision.MarksStandby && i.catchUp.IsDone && !i.signerState.IsMarkedStandby && i.changeCount == 0 {
		i.changeIdentity(func(fence *signer.Fence) { fence.MarksStandby = true })
	}
	return decision.MustYield
}

// recordDisplacement delays the next request of an incarnation that has lost its registration to another.
// Hosts that reach each other need no delay, because one of them yields.
func (i *incarnation) recordDisplacement(mustYield bool) {
	const maxDisplacedCount = 2
	_, hasPartner := i.pair.findPartner()
	switch own := i.signerState.ID; {
	case i.IsRegistered():
		if i.registeredID = own; hasPartner {
			i.displacedCount = 0
		}
	case mustYield || hasPartner:
		i.registeredID, i.displacedCount, i.requestHeight = types.IncarnationID{}, 0, 0
	case slices.Contains(i.requestedIDs, i.findOwnValidator().Incarnation.ID):
		i.registeredID = types.IncarnationID{}
	case i.registeredID == own:
		// The first time can be a late registration of an earlier process of this disk.
		if i.displacedCount > 0 {
			i.requestHeight = i.tip.Height + i.ctx.Tuning().Fencing.OmittedBlockCount<<(2*i.displacedCount)
		}
		i.registeredID, i.displacedCount = types.IncarnationID{}, min(i.displacedCount+1, maxDisplacedCount)
	}
}

// updateRequest keeps a valid registration in the notice while the ledger lacks the own incarnation.
func (i *incarnation) updateRequest(mayRequest bool) {
	validator, rules := i.findOwnValidator(), i.tip.NextVersion().Rules()
	own := types.Incarnation{ID: i.signerState.ID, IsPersistent: i.signerState.IsPersistent}
	if current := i.request; mayRequest && current != nil && current.Incarnation == own &&
		i.tip.Height < current.Height+rules.IncarnationRequestBlocks/2 && i.tip.CanRegisterIncarnation(current) {
		return
	}
	if i.request == nil {
		i.firstRequestHeight = i.tip.Height
	}
	if i.request, i.notice.Registration = nil, nil; !mayRequest || own == validator.Incarnation.Incarnation {
		return
	}
	if request := types.NewIncarnationRegistration(validator.Index, own, i.tip.Height); i.tip.CanRegisterIncarnation(request) {
		i.request, i.notice.Registration = request, i.SignOperation(i.tip, request)
		i.recordRequestedID(own.ID)
	}
}

func (i *incarnation) recordRequestedID(id types.IncarnationID) {
	const maxRequestedIDCount = 4
	if !slices.Contains(i.requestedIDs, id) {
		i.requestedIDs = append(i.requestedIDs[max(len(i.requestedIDs)+1-maxRequestedIDCount, 0):], id)
	}
}

// broadcastNotice sends a changed notice to all peers. They ignore a registration that a block has included by themselves.
func (i *incarnation) broadcastNotice() {
	encoded := codec.Encode(&i.notice)
	if bytes.Equal(encoded, i.sentNotice) {
		return
	}
	var sent fencing.Notice
	isImplied := codec.Decode(i.sentNotice, &sent) == nil && i.notice.ID == i.getEntry(i.Peers.SelfPeer().Node) &&
		sent.ID == i.notice.ID && sent.IsImpaired == i.notice.IsImpaired && i.request == nil && !sent.IsMarkedStandby
	if i.sentNotice, i.censusExpiresAt = encoded, 0; isImplied {
		return
	}
	for _, peer := range i.Peers.ListConnected() {
		i.ctx.Send(peer, wire.KindIncarnation, encoded)
	}
	i.enterView()
}

// broadcastPairNotice sends a changed pair notice to all peers.
func (i *incarnation) broadcastPairNotice() {
	notice := i.pair.buildNotice()
	if notice == *cmp.Or(i.pairNotice, &fencing.PairNotice{}) {
		return
	}
	i.pairNotice, i.censusExpiresAt = &notice, 0
	encoded := codec.Encode(&notice)
	for _, peer := range i.Peers.ListConnected() {
		i.ctx.Send(peer, wire.KindPairNotice, encoded)
	}
	i.relayPairNotice()
}

// isOmitted reports whether leaders keep omitting the registration of a candidate.
func (i *incarnation) isOmitted() bool {
	isOverdue := i.request != nil && i.tip.Height >=
		max(i.firstRequestHeight, i.tip.GetRegistrationHeight(i.request.Node))+i.ctx.Tuning().Fencing.OmittedBlockCount
	return !i.IsRegistered() && (isOverdue || i.tip.Height < i.requestHeight)
}

// estimateCensus extends a recent census to the validators that the process does not observe.
func (i *incarnation) estimateCensus() *fencing.Census {
	if census := i.getCensus(); i.estimate == nil {
		i.estimate = census.Extrapolate(i.Peers.Coverage)
	}
	return i.estimate
}

// getCensus returns a recent census of the validators.
func (i *incarnation) getCensus() *fencing.Census {
	if i.census == nil || i.ctx.Elapsed() >= i.censusExpiresAt {
		return i.takeCensus()
	}
	return i.census
}

func (i *incarnation) takeCensus() *fencing.Census {
	values := &i.ctx.Tuning().Fencing
	i.census, i.censusExpiresAt = i.roster.TakeCensus(i.tip, i.describeSelf()), i.ctx.Elapsed()+values.IdleCensusLifetime
	if i.estimate = nil; len(i.census.List) > 0 {
		i.censusExpiresAt = i.ctx.Elapsed() + values.CensusLifetime
	}
	return i.census
}

// mayLackPermit reports whether a correct leader may be waiting for validators that complete a permit.
func (i *incarnation) mayLackPermit() bool {
	return i.isFenced() && i.getCensus().HasCandidates() && !i.estimateCensus().CanComplete(types.PermitMajority)
}
