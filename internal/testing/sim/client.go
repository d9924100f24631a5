package sim

import (
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// request is a transaction of one item that has no outcome yet.
type request struct {
	// lackedKeepersAt is the block time of the last attempt at which hasLostKeepers has held for its member.
	lackedKeepersAt time.Time
	transaction     types.RawTransaction
	id              types.IDDigest
	// sign returns the transaction with an expiry that follows from slot.
	sign func(slot uint64) []byte
}

// SubmitTransfer sends a random transfer, which may overdraw its account, to random
// hosts until it has an outcome.
func (c *Cluster) SubmitTransfer() {
	from, to := c.random.IntN(len(c.MemberKeys)), c.random.IntN(len(c.MemberKeys))
	transfer := types.Transfer{
		ID: c.generateID(), From: testnet.NewAccount(from, 1), To: testnet.NewAccount(to, 0), Amount: 1 + c.random.Uint64N(testnet.DefaultBalance/3),
	}
	secondaryIDs := c.drawSecondaryIDs()
	c.submitTransaction(func(slot uint64) []byte {
		if c.GetFormatVersion().Rules().HasItemKinds {
			transfer.SecondaryIDs = secondaryIDs
		}
		return c.SignTransfers(from, slot, transfer)
	})
}

// drawSecondaryIDs returns none for half of the calls under Config.HasSecondaryIDs. They are few, so that most repeat.
func (c *Cluster) drawSecondaryIDs() (ids types.SecondaryIDs) {
	const valueCount, maxIDCount = 3, 2 // Protocol version 5 allows two.
	if c.config.HasSecondaryIDs {
		for index := range drawElement(c.random, 0, 0, 1, maxIDCount) {
			ids[index] = fmt.Sprintf("reference-%d-%d", index, c.random.IntN(valueCount))
		}
	}
	return ids
}

// hasUsedSecondaryID reports whether a transfer on any branch has used a secondary ID of submitted.
func (c *Cluster) hasUsedSecondaryID(submitted *request) bool {
	for _, item := range submitted.transaction.Items() {
		if item.Kind == types.ItemSecondaryID && c.history.usedIDs[item.Digest()] {
			return true
		}
	}
	return false
}

// signRandomTransfers returns one member's transaction of transferCount transfers of one minor unit.
func (c *Cluster) signRandomTransfers(transferCount int, hasLargestMemos bool) []byte {
	return c.signMemberTransfers(c.random.IntN(len(c.MemberKeys)), transferCount, hasLargestMemos)
}

// signMemberTransfers is signRandomTransfers for the member at index from.
func (c *Cluster) signMemberTransfers(from, transferCount int, hasLargestMemos bool) []byte {
	transfers := make([]types.Transfer, transferCount)
	for index := range transfers {
		to := testnet.NewAccount(c.random.IntN(len(c.MemberKeys)), 0)
		transfers[index] = types.Transfer{ID: c.generateID(), From: testnet.NewAccount(from, 0), To: to, Amount: 1}
		if hasLargestMemos {
			transfers[index].Memo = c.drawLargestMemo()
		}
	}
	return c.SignTransfers(from, c.Registry().Slot, transfers...)
}

// drawLargestMemo returns characters of CJK Extension B, which take four bytes each. Only some are
// random, so that the transaction compresses about as well as ordinary ones.
func (c *Cluster) drawLargestMemo() string {
	const firstCharacter, characterCount, randomCount = 0x20000, 0xa000, 79
	memo := slices.Repeat([]rune{firstCharacter}, types.MaxMemoCharacters)
	for index := range randomCount {
		memo[index] += c.random.Int32N(characterCount)
	}
	return string(memo)
}

// SubmitOperation is like SubmitTransfer for an operation of the member at
// memberIndex. It assigns the ID.
func (c *Cluster) SubmitOperation(memberIndex int, operation *types.Operation) {
	operation.ID = c.generateID()
	c.recordEvent("operation_"+string(operation.Kind), operation.Node, operation.Amount)
	c.submitTransaction(func(slot uint64) []byte { return c.SignOperation(memberIndex, slot, operation) })
}

func (c *Cluster) generateID() string {
	c.Counters["request"]++
	return fmt.Sprint("request-", c.Counters["request"])
}

func parseRequest(signed []byte) *request {
	transaction, _, err := types.ParseRawTransaction(signed)
	parsed := &request{transaction: testnet.Must(transaction, err)}
	for _, item := range transaction.PrimaryItems() {
		parsed.id = item.Digest()
	}
	return parsed
}

// addTransaction bypasses ingress, and reports whether the pool accepts submitted.
func (h *Host) addTransaction(submitted *request) bool {
	return h.Replica().Pool.Add([]types.RawTransaction{submitted.transaction}, h.Height())[0] == nil
}

func (c *Cluster) submitTransaction(sign func(slot uint64) []byte) {
	submitted := parseRequest(sign(c.Registry().Slot))
	submitted.sign = sign
	c.requests = append(c.requests, submitted)
	c.sendRequest(submitted)
}

// sendRequest submits to the ingress of a random host, and reports whether that host
// knows the outcome. One that lags accepts a settled transaction again.
func (c *Cluster) sendRequest(submitted *request) (hasOutcome bool) {
	h := drawElement(c.random, c.Hosts...)
	if !h.isResponsive() {
		return false
	}
	// A jump of block time expires the transaction, and so do keepers that return less than waitDeadline
	// before its expiry. The client then signs its ID again.
	if c.hasLostKeepers(submitted.getMember()) {
		submitted.lackedKeepersAt = c.Genesis.SlotEnd(c.Registry().Slot)
	}
	mayExpire := c.Counters["clock_jump"] > 0 || submitted.lackedKeepersAt.Add(waitDeadline).After(submitted.transaction.Expiry)
	if slot := c.Registry().Slot; mayExpire && c.history.outcomeHeights[submitted.id] == 0 && c.Genesis.SlotEnd(slot).After(submitted.transaction.Expiry) {
		c.recordEvent("expired_request")
		submitted.transaction = parseRequest(submitted.sign(slot)).transaction
	}
	if c.hasOutdatedFormat(submitted) {
		c.recordEvent("outdated_format")
		submitted.transaction = parseRequest(submitted.sign(c.Registry().Slot)).transaction
	}
	if hasOutcome = h.submitRequest(submitted); hasOutcome {
		c.decidedRequests = append(c.decidedRequests, submitted)
	}
	return hasOutcome
}

// hasOutdatedFormat reports whether an upgrade refuses the transaction, so that its client must sign it again.
func (c *Cluster) hasOutdatedFormat(submitted *request) bool {
	raw := &submitted.transaction
	return !raw.IsOperation && raw.HasItemKinds != c.GetFormatVersion().Rules().HasItemKinds
}

// repeatDecidedRequest signs an ID that has an outcome again, and submits it to every host.
func (c *Cluster) repeatDecidedRequest() {
	if len(c.decidedRequests) == 0 {
		return
	}
	c.Counters["repeated_id"]++
	repeated := parseRequest(c.decidedRequests[c.Counters["repeated_id"]%len(c.decidedRequests)].sign(c.Registry().Slot))
	for _, h := range c.listHosts((*Host).isResponsive) {
		h.submitRequest(repeated)
	}
}

func (c *Cluster) retryRequests() { c.requests = slices.DeleteFunc(c.requests, c.sendRequest) }

func (c *Cluster) hasPendingRequest() bool {
	return slices.ContainsFunc(c.requests, func(submitted *request) bool {
		return c.history.outcomeHeights[submitted.id] == 0 && !c.hasUsedSecondaryID(submitted) &&
			!c.hasLostKeepers(submitted.getMember())
	})
}
