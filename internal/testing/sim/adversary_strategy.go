package sim

import (
	"bytes"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// maxMessagesPerRule bounds the cost of a run. It exceeds the number of batches that fill a window.
const maxMessagesPerRule = 2200

// strategy is drawn once, and repeated in each view. Independent random messages rarely fill a
// window or a queue, and never keep it full.
type strategy struct {
	rules []*sendRule
	// The replica receives no message of ignoredKinds, and sends those of delayedKinds late.
	ignoredKinds, delayedKinds kindSet
	// The delay is delayRatio of the time since startedAt, so that adaptive timeouts can follow it.
	startedAt  time.Duration
	delayRatio float64
	// batchKeys are those of the last batches that the rules have sent.
	batchKeys []broadcast.Key
}

func (s *strategy) getDelay(now time.Duration) time.Duration {
	return time.Duration(s.delayRatio * float64(now-s.startedAt))
}

// audience selects recipients by their roles in the current view.
type audience string

const (
	audienceAll        audience = "all"
	audienceLeader     audience = "the leader"
	audienceNonLeaders audience = "all but this leader and the next"
	audienceFixed      audience = "a fixed subset"
)

// sendRule sends messageCount messages of kind to audience, delay after the start of each view.
type sendRule struct {
	kind       wire.Kind
	audience   audience
	fixedNodes types.Bitmap
	// isPrivate gives each recipient different messages.
	isPrivate               bool
	delay                   time.Duration
	messageCount, sentCount int

	// A batch has copyCount copies of one transaction, and is heightOffset blocks from the tip.
	copyCount, heightOffset int
	shape                   broadcast.Shape
	relays                  types.Bitmap
}

func (a *adversary) drawStrategy() strategy {
	c := a.cluster
	drawn := strategy{
		ignoredKinds: drawKinds(a.random, 0.02), delayedKinds: drawKinds(a.random, 0.02),
		startedAt: c.Elapsed(), delayRatio: drawElement(a.random, 0.02, 0.1, 0.3),
	}
	drawn.ignoredKinds[wire.KindTransactions], drawn.delayedKinds[wire.KindPresence] = c.drawBool(0.75), c.drawBool(0.15)
	drawn.ignoredKinds[wire.KindRepairRequest] = c.drawBool(0.75)
	for range 3 + a.random.IntN(3) {
		rule := a.drawRule()
		c.recordEvent("rule_"+rule.kind.String(), a.host, rule.audience)
		c.writeTrace("%+v", *rule)
		drawn.rules = append(drawn.rules, rule)
	}
	c.writeTrace("%v has behavior %b, ignores %v, and delays %v by a ratio of %v",
		a.host, a.host.Behavior, drawn.ignoredKinds.listKinds(), drawn.delayedKinds.listKinds(), drawn.delayRatio)
	return drawn
}

// drawRule prefers the kinds that make the recipients hold, relay or fetch data.
func (a *adversary) drawRule() *sendRule {
	kinds := []wire.Kind{
		wire.KindBatchReminder, wire.KindBatchReminder, wire.KindProposal, wire.KindPresence, drawKind(a.random),
	}
	rule := &sendRule{
		kind:       drawElement(a.random, kinds...),
		audience:   drawElement(a.random, audienceAll, audienceLeader, audienceFixed),
		fixedNodes: a.cluster.drawNodes(0.4), isPrivate: a.cluster.drawBool(0.25),
		delay:        a.cluster.drawDuration(drawElement(a.random, Slot/100, Slot/8, Slot)),
		messageCount: drawElement(a.random, 1, 8, 32),
	}
	if a.cluster.drawBool(0.5) {
		return rule
	}
	rule.kind, rule.heightOffset = wire.KindBatch, drawElement(a.random, 0, 0, 1, -4)
	rule.audience = drawElement(a.random, rule.audience, audienceNonLeaders)
	rule.shape = drawElement(a.random, broadcast.ShapeDirect, broadcast.ShapeBulk)
	oneRelay := types.NewBitmap(a.drawNode())
	rule.relays = drawElement(a.random, a.cluster.drawNodes(1), oneRelay, oneRelay)
	if rule.messageCount = drawElement(a.random, 1, 1, 1, 32, 32, 600, maxMessagesPerRule); rule.messageCount == 1 {
		rule.copyCount = drawElement(a.random, 0, 1, 32, 32)
	}
	return rule
}

func (a *adversary) scheduleRules() {
	for _, rule := range a.strategy.rules {
		a.After(rule.delay, func() { a.applyRule(rule) })
	}
}

func (a *adversary) applyRule(rule *sendRule) {
	var payloads [][]byte
	for _, local := range a.listRecipients(rule) {
		if payloads == nil || rule.isPrivate {
			payloads = a.buildRulePayloads(rule)
		}
		for _, payload := range payloads {
			local.sendVariant(rule.kind, payload)
		}
	}
}

func (a *adversary) listRecipients(rule *sendRule) []*endpoint {
	nodes := a.cluster.drawNodes(1)
	switch rule.audience {
	case audienceLeader:
		nodes = types.NewBitmap(a.turn.Leader)
	case audienceNonLeaders:
		nodes = nodes.Subtract(types.NewBitmap(a.turn.Leader, a.turn.FindLeader(a.turn.View+1)))
	case audienceFixed:
		nodes = rule.fixedNodes
	}
	return slices.DeleteFunc(slices.Clone(a.endpoints), func(local *endpoint) bool {
		return !nodes.Has(local.remote.owner.peer.Node) || local.remote.owner.host.isByzantine()
	})
}

func (a *adversary) buildRulePayloads(rule *sendRule) (payloads [][]byte) {
	for index := 0; index < rule.messageCount && rule.sentCount < maxMessagesPerRule; index++ {
		if payload := a.buildRulePayload(rule, index == rule.messageCount-1); payload != nil {
			payloads = append(payloads, payload)
			rule.sentCount++
		}
	}
	return payloads
}

// buildRulePayload returns nil if it has no sample of the rule's kind.
func (a *adversary) buildRulePayload(rule *sendRule, isLast bool) []byte {
	switch rule.kind {
	case wire.KindBatch:
		return a.buildRuleBatch(rule)
	case wire.KindProposal:
		// The seal names segments that do not exist.
		view := a.findOwnView(a.turn.View + 1)
		return codec.Encode(a.host.SignProposal(view, types.Justification{Header: types.Header{View: view}}, 2*maxListedKeys))
	case wire.KindBatchReminder, wire.KindRepairInquiry, wire.KindRepairOffer:
		// Keys of real batches follow those that do not exist.
		keys := a.drawUnknownKeys(maxListedKeys)
		if isLast {
			copy(keys[maxListedKeys-len(a.strategy.batchKeys):], a.strategy.batchKeys)
		}
		return encodeKeys(keys)
	}
	if sample := a.drawSample(rule.kind); sample != nil {
		return a.drawVariant(rule.kind, sample)
	}
	return nil
}

func (a *adversary) buildRuleBatch(rule *sendRule) []byte {
	c, keys := a.cluster, a.strategy.batchKeys
	header := &batchHeader{
		signer: a.peer.Node, leader: a.turn.Leader, shape: rule.shape, relays: rule.relays, era: a.turn.View.Era(),
		height: uint64(max(int(c.Height())+rule.heightOffset, 0)), checkedHeight: a.random.Uint64(),
	}
	// One site has one root, so that small networks relay too.
	header.sites = []types.Bitmap{c.drawNodes(1)}
	var transactions []byte
	if rule.copyCount > 0 {
		header.checkedHeight, transactions = c.Height(), bytes.Repeat(c.signRandomTransfers(1, true), rule.copyCount)
	}
	digest := hashBatch(header, transactions)
	a.strategy.batchKeys = append(keys[max(len(keys)+1-maxListedKeys, 0):], broadcast.Key(digest[:]))
	return c.signBatch(header, transactions)
}
