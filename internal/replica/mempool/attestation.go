package mempool

import (
	"slices"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/keeper"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/types"
)

// isolation is with which others a transaction may share a bundle. It rises when a bundle gets no
// attestation, so that neither a member without a keeper nor a used ID delays other transactions again.
type isolation uint8

const (
	isolationNone isolation = iota
	// isolationArchive still shares bundles, because its member has no other keeper than the archive nodes.
	isolationArchive
	isolationMember
	isolationTransaction
)

func (i isolation) canMixMembers() bool { return i == isolationNone || i == isolationArchive }

// bundleKey is equal for the transactions that one attestation can cover.
type bundleKey struct {
	needsKeeper bool
	// member is "" if the transactions may be those of several members.
	member string
}

// attesting is the stage between the queue of unsent transactions and a disseminator.
type attesting struct {
	keepers *keeper.Keeper
	// unsentBundles wait for their attestations, or for the other bundles of their message. They are oldest first.
	unsentBundles []*bundle
	// unattested are the entries that wait for retryTimer.
	unattested []*entry
	// retryCount counts the retries since no entry lacked a keeper.
	retryCount             int
	flushTimer, retryTimer *loop.Trigger
}

// buildBundles divides entries, and keeps the order of each member's.
func (p *Pool) buildBundles(entries []*entry) (bundles []*bundle) {
	getKey, open, maxBytes := p.selectBundleKeys(entries), map[bundleKey]*bundle{}, p.selectBundleBytes(entries)
	for _, next := range entries {
		key, sizeBytes, itemCount := getKey(next), len(next.transaction.Bytes), next.transaction.ItemCount
		last := open[key]
		isFull := last == nil || last.sizeBytes+sizeBytes > maxBytes ||
			last.itemCount+itemCount > keeper.MaxIDsPerRequest
		if isFull || next.isolation == isolationTransaction {
			last = &bundle{bundleKey: key, changedAt: p.ctx.Elapsed()}
			if bundles = append(bundles, last); next.isolation != isolationTransaction {
				open[key] = last
			}
		}
		last.entries, last.sizeBytes = append(last.entries, next), last.sizeBytes+sizeBytes
		last.itemCount += itemCount
	}
	return bundles
}

// selectBundleBytes gives many entries larger bundles, because each costs a request to a keeper and a signature.
// A batch still holds one with its attestations.
func (p *Pool) selectBundleBytes(entries []*entry) int {
	totalBytes, batchBytes := 0, p.tuning.LocalBatchBytes
	for _, next := range entries {
		totalBytes += len(next.transaction.Bytes)
	}
	if p.peers.Sites.IsWideArea() {
		batchBytes = p.tuning.WideAreaBatchBytes
	}
	return max(min(totalBytes/maxUrgentBundles, batchBytes*15/16), p.tuning.BundleBytes)
}

func (p *Pool) selectBundleKeys(entries []*entry) (getKey func(*entry) bundleKey) {
	registry := p.keepers.Chain.Registry()
	if !registry.NextVersion().Rules().HasKeepers {
		return func(*entry) bundleKey { return bundleKey{} }
	}
	isMixed := p.selectMixedMembers(entries)
	return func(next *entry) bundleKey {
		switch {
		case !registry.NeedsKeeper(&next.transaction.RawTransaction):
			return bundleKey{}
		case next.isolation.canMixMembers() && isMixed[next.transaction.MemberName]:
			return bundleKey{needsKeeper: true}
		}
		return bundleKey{needsKeeper: true, member: next.transaction.MemberName}
	}
}

// selectMixedMembers says for each member of entries whether it shares bundles for the archive nodes. Members
// without a node do so even while those are late, because a bundle for each would multiply their requests.
func (p *Pool) selectMixedMembers(entries []*entry) map[string]bool {
	isMixed := map[string]bool{}
	var remoteMembers []string
	for _, next := range entries {
		member := next.transaction.MemberName
		if _, isKnown := isMixed[member]; !isKnown {
			if isMixed[member] = false; !p.keepers.CanAttestLocally(member) {
				remoteMembers = append(remoteMembers, member)
			}
		}
	}
	if len(remoteMembers) > 1 {
		mixesAll := p.keepers.PrefersArchiveNodes(remoteMembers)
		for _, member := range remoteMembers {
			isMixed[member] = mixesAll || !p.hasNode(member)
		}
	}
	return isMixed
}

func (p *Pool) hasNode(member string) bool {
	return len(p.keepers.Chain.Registry().ListMemberNodes(member)) > 0
}

// attestBundles sends bundles once they have their attestations.
func (p *Pool) attestBundles(bundles []*bundle) {
	p.unsentBundles = append(p.unsentBundles, bundles...)
	for _, added := range bundles {
		if !added.needsKeeper {
			continue
		}
		ids := make([]types.IDDigest, 0, added.itemCount)
		for _, pending := range added.entries {
			ids = append(ids, pending.transaction.IDs...)
		}
		p.keepers.Collect(added.member, ids, func(result keeper.Result) { p.handleCollection(added, result) })
	}
	p.scheduleFlush()
}

func (b *bundle) isAttesting() bool { return b.needsKeeper && len(b.attested.Attestations) == 0 }

func (p *Pool) handleCollection(collected *bundle, result keeper.Result) {
	if len(result.Attestations) == 0 {
		p.unsentBundles = slices.DeleteFunc(p.unsentBundles, func(other *bundle) bool { return other == collected })
		p.requeueUnattested(collected, result.UsedIDs)
	} else {
		collected.attested = ledger.Bundle{BlockHash: result.BlockHash, Attestations: result.Attestations}
		for _, pending := range collected.entries {
			p.setLacksKeeper(pending, false)
		}
	}
	p.scheduleFlush()
}

// scheduleFlush lets the bundles of one turn share a message, unless a keeper delays some of them.
func (p *Pool) scheduleFlush() {
	if slices.ContainsFunc(p.unsentBundles, (*bundle).isAttesting) {
		p.flushTimer.RunBy(p.ctx.Elapsed() + p.tuning.PublishMargin/8)
	} else {
		p.flushBundles()
	}
}

func (p *Pool) flushBundles() {
	var ready []*bundle
	p.unsentBundles = slices.DeleteFunc(p.unsentBundles, func(unsent *bundle) bool {
		if !unsent.isAttesting() {
			ready = append(ready, unsent)
		}
		return !unsent.isAttesting()
	})
	for len(ready) > 0 {
		count := 0
		for sizeBytes := 0; count < min(len(ready), maxBundlesPerMessage) && sizeBytes < fullMessageBytes; count++ {
			sizeBytes += ready[count].sizeBytes
		}
		p.sendBundles(ready[:count])
		ready = ready[count:]
	}
}

// countUnsentBundleBytes returns the size of unsentBundles, and of those that are not late. Only the latter
// count for the congestion window, so that one member's keepers delay no other member.
func (p *Pool) countUnsentBundleBytes() (totalBytes, timelyBytes int) {
	if len(p.unsentBundles) == 0 {
		return 0, 0
	}
	lateBefore := p.ctx.Elapsed() - p.keepers.GetHedgeDelay()
	for _, unsent := range p.unsentBundles {
		if totalBytes += unsent.sizeBytes; unsent.changedAt > lateBefore {
			timelyBytes += unsent.sizeBytes
		}
	}
	return totalBytes, timelyBytes
}

func (p *Pool) selectIsolation(failed *entry, usedIDs map[types.IDDigest]bool) isolation {
	switch {
	case slices.ContainsFunc(failed.transaction.IDs, func(id types.IDDigest) bool { return usedIDs[id] }):
		return isolationTransaction
	case len(usedIDs) > 0 || p.hasNode(failed.transaction.MemberName):
		return isolationMember
	}
	return isolationArchive
}

// requeueUnattested repeats at once what a smaller bundle may help, and the rest after a delay.
func (p *Pool) requeueUnattested(failed *bundle, usedIDs map[types.IDDigest]bool) {
	for _, pending := range failed.entries {
		if !pending.isUnresolved() {
			continue
		}
		previous := pending.isolation
		pending.isolation = max(previous, p.selectIsolation(pending, usedIDs))
		if (failed.member == "" && pending.isolation > previous) || (len(usedIDs) > 0 && len(failed.entries) > 1) {
			pending.isSent = false
			p.queueEntry(pending)
			continue
		}
		p.unattested = append(p.unattested, pending)
		p.setLacksKeeper(pending, true)
	}
	if len(p.unsent) > 0 {
		p.sendTimer.RunSoon()
	}
	if len(p.unattested) > 0 {
		policy := backoff.Policy{Initial: p.tuning.CollectionDelay / 2, Max: p.ctx.Slot}
		p.retryTimer.RunBy(p.ctx.Elapsed() + policy.GetDelay(p.retryCount))
	}
}

func (p *Pool) retryUnattested() {
	for _, pending := range p.unattested {
		if pending.isUnresolved() {
			pending.isSent = false
			p.queueEntry(pending)
		}
	}
	if p.unattested = nil; p.Keeperless.getTotalBytes() > 0 {
		p.retryCount++
	}
	p.sendTimer.RunSoon()
}

// FindMemberWithoutKeeper returns the member of the oldest transaction without a keeper, once
// retries have failed for about a slot, or else "".
func (p *Pool) FindMemberWithoutKeeper() string {
	const minRetryCount = 4
	if p.retryCount >= minRetryCount {
		if index := slices.IndexFunc(p.entries, func(pending *entry) bool { return pending.lacksKeeper }); index >= 0 {
			return p.entries[index].transaction.MemberName
		}
	}
	return ""
}

func (p *Pool) setLacksKeeper(pending *entry, lacksKeeper bool) {
	if pending.lacksKeeper == lacksKeeper {
		return
	}
	sizeBytes := len(pending.transaction.Bytes)
	if pending.lacksKeeper = lacksKeeper; !lacksKeeper {
		sizeBytes = -sizeBytes
	}
	if p.Keeperless.addBytes(pending.transaction.MemberName, sizeBytes); p.Keeperless.getTotalBytes() == 0 {
		p.retryCount = 0
	}
}

// listBundleRecords returns nil unless a bundle has attestations, which only Rules.HasKeepers allows.
func listBundleRecords(bundles []*bundle) (records []ledger.Bundle) {
	if !slices.ContainsFunc(bundles, func(sent *bundle) bool { return sent.needsKeeper }) {
		return nil
	}
	for _, sent := range bundles {
		record := sent.attested
		record.TransactionCount = uint16(len(sent.entries))
		records = append(records, record)
	}
	return records
}
