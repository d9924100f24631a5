package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testbundle"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// keeperStakes make hosts 0 to 4 the archive nodes. Any two of those and one other host have under a third.
var keeperStakes = []uint64{11, 11, 11, 11, 11, 9, 9, 9, 9, 9}

// attestBatch returns batch with the attestations of the archive nodes, so that a block takes its transactions.
func (h *Host) attestBatch(batch *ledger.Batch) *ledger.Batch {
	if blocks := h.Replica().Chain; len(batch.Bytes) > 0 {
		batch.Bundles = testchain.AttestByArchiveNodes(
			h.cluster.Network,
			blocks.Registry(),
			blocks.Finality().Header.Hash(),
			batch.Bytes,
		)
	}
	return batch
}

// usedIDs makes a keeper call every ID used.
type usedIDs struct{ emptyIDs }

func (usedIDs) FindKeptIDs(_ string, ids []types.IDDigest) ([]uint64, uint64, error) {
	return make([]uint64, len(ids)), math.MaxUint64, nil
}

func (s *Script) signPayment(memberIndex int, id string) *request {
	return parseRequest(s.SignTransfer(memberIndex, 0, id, 1, s.Registry().Slot))
}

func (s *Script) signTreasuryPayment(id string) *request {
	transfer := types.Transfer{
		ID:     id,
		From:   types.Account{Member: types.TreasuryMember},
		To:     testnet.NewAccount(0, 0),
		Amount: 1,
	}
	transaction := types.Transaction{
		Member:    types.TreasuryMember,
		Expiry:    s.ComputeExpiry(s.Registry().Slot),
		Transfers: []types.Transfer{transfer},
	}
	return parseRequest(s.SignTransaction(s.CooperativeKey, transaction))
}

// settlePayments submits payments to the ingress of h at once, and requires their outcomes within the normal wait.
func (s *Script) settlePayments(h *Host, payments ...*request) {
	s.t.Helper()
	for _, payment := range payments {
		h.submitRequest(payment)
	}
	s.WaitWithin(normalWait, "outcome of each payment", func() bool {
		return !slices.ContainsFunc(payments, func(payment *request) bool { return !s.history.usedIDs[payment.id] })
	})
}

// passAttestedHeight runs until a keeper needs the IDs of the current block.
func (s *Script) passAttestedHeight() {
	s.WaitForBlocks(s.Registry().Rules().AttestationLifetimeBlocks+6, s.listHosts((*Host).IsRunning)...)
}

// countMessages returns the number of messages of kind that are sent from now on.
func (s *Script) countMessages(kind wire.Kind) *int {
	count := new(int)
	s.Drop(func(m *Message) bool {
		if m.Kind == kind {
			*count++
		}
		return false
	})
	return count
}

func TestAttestationsTakeTheFewestRequests(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{Stakes: keeperStakes})
	requestCount := s.countMessages(wire.KindAttestationRequest)
	for _, test := range []struct {
		name          string
		payments      []*request
		expectedCount int
	}{
		{"the host's own member", []*request{s.signPayment(9, "a"), s.signPayment(9, "b")}, 0},
		{"another member", []*request{s.signPayment(8, "a"), s.signPayment(8, "b")}, 1},
		{"a member without a node", []*request{s.signTreasuryPayment("a")}, 3},
		{"five other members", []*request{
			s.signPayment(4, "c"), s.signPayment(5, "c"), s.signPayment(6, "c"), s.signPayment(7, "c"), s.signPayment(8, "c"),
		}, 3},
	} {
		*requestCount = 0
		if s.settlePayments(s.Hosts[9], test.payments...); *requestCount != test.expectedCount {
			t.Errorf("the payments of %s took %d requests, expected %d", test.name, *requestCount, test.expectedCount)
		}
	}
}

func TestFailedBundleOfMembersWithoutNodesIsRepeatedWhole(t *testing.T) {
	t.Parallel()
	const memberCount, archiveNodeCount = 40, 5
	s := NewScript(t, Config{Stakes: keeperStakes, MemberCount: len(keeperStakes) + memberCount})
	requestCount, undo := s.countMessages(wire.KindAttestationRequest), keeperFaults["silence"](s, s.Hosts...)
	var payments []*request
	for index := range memberCount {
		payments = append(payments, s.signPayment(len(keeperStakes)+index, "a"))
		s.Hosts[9].submitRequest(payments[index])
	}
	s.WaitWithin(normalWait, "requests to all archive nodes", func() bool { return *requestCount >= archiveNodeCount })
	s.RunFor(Slot / 8)
	undo()
	if s.settlePayments(s.Hosts[9], payments...); *requestCount > 2*archiveNodeCount {
		t.Errorf("two attempts took %d requests, expected at most %d", *requestCount, 2*archiveNodeCount)
	}
}

// keeperFaults make hosts useless as keepers until undo is called.
var keeperFaults = map[string]func(s *Script, hosts ...*Host) (undo func()){
	"gap":    func(_ *Script, hosts ...*Host) func() { return replaceIDs(missingIDs{}, hosts...) },
	"denial": func(_ *Script, hosts ...*Host) func() { return replaceIDs(usedIDs{}, hosts...) },
	"silence": func(s *Script, hosts ...*Host) func() {
		return s.Drop(
			func(m *Message) bool { return m.Kind == wire.KindAttestationResponse && slices.Contains(hosts, m.From) },
		)
	},
	"invalid signature": func(s *Script, hosts ...*Host) func() {
		return s.Drop(func(m *Message) bool {
			if m.Kind == wire.KindAttestationResponse && slices.Contains(hosts, m.From) &&
				len(m.Payload) > signatureBytes {
				m.Payload = slices.Clone(m.Payload)
				m.Payload[len(m.Payload)-signatureBytes/4]++
			}
			return false
		})
	},
}

func TestMemberPaysInTimeWhileItsNodeAndTwoArchiveNodesFail(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{Stakes: keeperStakes})
	s.passAttestedHeight()
	for _, name := range []string{"gap", "denial", "silence", "invalid signature"} {
		undo := keeperFaults[name](s, s.Hosts[0], s.Hosts[3], s.Hosts[5])
		for index := range 6 {
			id := fmt.Sprint(name[:3], index)
			s.settlePayments(s.Hosts[9], s.signPayment(5, id), s.signPayment(index%2*3, id), s.signTreasuryPayment(id))
		}
		undo()
	}
	if ingress := s.Hosts[9]; slices.ContainsFunc(
		s.Hosts,
		func(h *Host) bool { return h.Replica().Context.IsBlocked(ingress.Node) },
	) {
		t.Error("a host has blocked the ingress node")
	}
}

func TestErasedValidatorsApproveAndTheirMembersPayBeforeTheyHaveOldIDs(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{Stakes: keeperStakes})
	s.forgetInvoice(0)
	erased := []*Host{s.Hosts[1], s.Hosts[2], s.Hosts[5], s.Hosts[6]}
	for _, h := range erased {
		h.Restore(Backup{})
		h.Start()
	}
	s.WaitForAll(erased, "start", func(h *Host) bool { return h.Replica() != nil })
	// Their gaps outlast the test, as on a long chain.
	replaceIDs(missingIDs{}, erased...)
	s.WaitForRole(peers.RoleActive, erased...)
	s.WaitForBlocks(2, s.Hosts...)
	for _, h := range s.Hosts {
		h.addTransaction(s.signInvoice("old"))
		s.settlePayments(h, s.signPayment(int(h.Node), "new"), s.signPayment(1, fmt.Sprint("through-", h.Node)))
	}
}

func TestLostArchiveMajorityStopsOnlyMembersWithoutANode(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{Stakes: keeperStakes})
	s.passAttestedHeight()
	ingress, undo := s.Hosts[9], replaceIDs(missingIDs{}, s.Hosts[:3]...)
	// The first bundle has all members, and the archive nodes refuse it.
	waiting := s.signPayment(0, "waiting")
	ingress.submitRequest(waiting)
	s.settlePayments(
		ingress,
		s.signPayment(3, "a"),
		s.signPayment(4, "a"),
		s.signPayment(5, "a"),
		s.signPayment(6, "a"),
	)

	acceptedBytes := 0
	for index := range 40 {
		transfers := make([]types.Transfer, 200)
		for position := range transfers {
			transfers[position] = types.Transfer{
				ID: fmt.Sprintf(
					"%032d%032d",
					index,
					position,
				),
				From:   testnet.NewAccount(1, 0),
				To:     testnet.NewAccount(2, 0),
				Amount: 1,
			}
		}
		if flood := parseRequest(s.SignTransfers(1, s.Registry().Slot, transfers...)); ingress.addTransaction(flood) {
			acceptedBytes += len(flood.transaction.Bytes)
		}
		s.RunFor(Slot / 4)
	}
	if limitBytes := ingress.Replica().Context.Tuning().Admission.ReserveBytes; acceptedBytes > limitBytes {
		t.Errorf(
			"the host has accepted %d bytes of a member without a keeper, expected at most %d",
			acceptedBytes,
			limitBytes,
		)
	}
	s.settlePayments(ingress, s.signPayment(9, "b"), s.signPayment(6, "b"))
	if s.history.usedIDs[waiting.id] {
		t.Fatal("a payment has settled without a keeper")
	}
	if member := ingress.Replica().Pool.FindMemberWithoutKeeper(); member != waiting.getMember() {
		t.Errorf("the host reports %q as a member without a keeper, expected %q", member, waiting.getMember())
	}
	undo()
	s.WaitWithin(
		Slot+normalWait,
		"outcome of the waiting payment",
		func() bool { return s.history.usedIDs[waiting.id] },
	)
}

// A late block lowers the ingress's limit to what blocks take, which is less than what waits for keepers.
func TestTransactionsWithoutAKeeperDoNotFillALowLimit(t *testing.T) {
	s := startScript(t, Config{Stakes: keeperStakes})
	s.passAttestedHeight()
	ingress := s.Hosts[9]
	replaceIDs(missingIDs{}, s.Hosts[:3]...)
	for member := range 2 {
		for sizeBytes := 0; sizeBytes <= ingress.Replica().Context.Tuning().Admission.ReserveBytes; {
			signed := s.signMemberTransfers(member, 8, true)
			if sizeBytes += len(signed); !ingress.addTransaction(parseRequest(signed)) {
				t.Fatalf("%v refuses a transaction of member %d after %d bytes", ingress, member, sizeBytes)
			}
		}
	}
	s.WaitForBlocks(3, s.Hosts...)
	undo := s.DropLeaderMessages()
	s.RunFor(2 * Slot)
	if !ingress.addTransaction(s.signPayment(9, "a")) {
		t.Errorf("%v refuses a transaction of a member with a keeper", ingress)
	}
	undo()
}

// In version 4 such notices of over a third of the stake make leaders order nothing.
func TestNoticesOfMissingIDsStopNoPayment(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{})
	s.WaitForBlocks(2, s.Hosts...)
	for _, sender := range s.Hosts[:3] {
		notice := resolver.Encoded(encodeFields(sender.View(), true))
		s.Deliver(sender, wire.KindIDNotice, &notice, s.ListOthers(sender)...)
	}
	s.settlePayments(s.Hosts[1], s.signInvoice("new"))
}

// Only the archive nodes fail the bundle, which has the first transactions of more members than their majority.
func TestOldIDOfOneMemberDelaysNoOtherMemberOfItsBundle(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{Stakes: keeperStakes})
	s.settlePayments(s.Hosts[1], s.signInvoice("old"))
	s.passAttestedHeight()
	s.Hosts[9].addTransaction(s.signInvoice("old"))
	s.settlePayments(
		s.Hosts[9],
		s.signInvoice("new"),
		s.signPayment(5, "new"),
		s.signPayment(6, "new"),
		s.signTreasuryPayment("new"),
	)
}

func TestOldIDDelaysNoOtherTransactionOfItsBundle(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{})
	s.forgetInvoice(0)
	for _, h := range s.Hosts[:2] {
		h.addTransaction(s.signInvoice("old"))
		s.settlePayments(h, s.signInvoice(fmt.Sprint("first-", h.Node)), s.signInvoice(fmt.Sprint("second-", h.Node)))
	}
}

// publishAttested makes a faulty host publish transaction with the attestations of hosts, if it is a disseminator.
func (h *Host) publishAttested(transaction []byte, blockHash types.Hash, hosts ...*Host) {
	c := h.cluster
	var keys []*types.PrivateKey
	for _, signer := range hosts {
		keys = append(keys, c.TransportKeys[signer.Node])
	}
	ctx := &loop.Context{Env: h.process, Genesis: c.Genesis, GenesisHash: c.GenesisHash, Slot: Slot}
	broadcaster := broadcast.New(ctx, h.Replica().Peers, c.TransportKeys[h.Node])
	broadcaster.HandleTurn(h.process.turn)
	bundle := testbundle.Sign(c.GenesisHash, blockHash, transaction, ledger.ScopeAllMembers, keys...)
	batch := &ledger.Batch{Bytes: transaction, Bundles: []ledger.Bundle{bundle}, CheckedHeight: h.Height()}
	broadcaster.PublishBatch(h.Height(), []*ledger.Batch{batch}, broadcast.ShapeDirect)
}

// Two archive nodes and another member's node attest anything, as ingress nodes, disseminators and leaders.
func TestDishonestMinorityPaysNoIDTwiceAndCostsNoView(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{Stakes: keeperStakes, Byzantine: types.NewBitmap(0, 2, 6)})
	dishonest, witness := []*Host{s.Hosts[0], s.Hosts[2], s.Hosts[6]}, s.Hosts[9]
	earlyHash := s.history.hashes[s.Height()]
	s.forgetInvoice(0)
	replaceIDs(emptyIDs{}, dishonest...)
	firstView, firstHeight := witness.View(), witness.Height()
	for index := range 20 {
		for _, h := range dishonest {
			repeat := s.signInvoice("old")
			h.addTransaction(repeat)
			h.publishAttested(repeat.transaction.Bytes, s.history.hashes[h.Height()], dishonest...)
			// The member's own node has attested the ID once, before its use.
			h.publishAttested(repeat.transaction.Bytes, earlyHash, s.Hosts[1])
		}
		s.settlePayments(witness, s.signInvoice(fmt.Sprint("new-", index)))
	}
	s.WaitForBlocks(1, witness)
	if viewCount, heightCount := uint64(
		witness.View()-firstView,
	), witness.Height()-firstHeight; viewCount != heightCount {
		t.Errorf("%d blocks took %d views", heightCount, viewCount)
	}
}

func TestUpgradeToKeepersPaysNoIDTwiceAndLosesNoTransaction(t *testing.T) {
	t.Parallel()
	s := NewScript(t, selectVersion4(Config{}))
	s.forgetInvoice(0)
	s.config.MaxVersion = 0
	for index, h := range s.Hosts {
		h.Kill()
		h.Start()
		s.WaitForRole(peers.RoleActive, h)
		if index < len(s.Hosts)-1 {
			s.WaitForBlocks(2, s.Hosts...)
		}
	}
	// Version 5 refuses the earlier format of transfers, but not that of operations.
	var added []*request
	for index := 0; len(s.Registry().RecentHashes) < 4; index++ {
		h := s.Hosts[index%len(s.Hosts)]
		operation := &types.Operation{ID: fmt.Sprint("new-", index), Kind: types.OperationOpenAccounts, AccountCount: 1}
		added = append(added, parseRequest(s.SignOperation(1, s.Registry().Slot, operation)))
		h.addTransaction(s.signInvoice("old"))
		h.submitRequest(added[index])
		if s.RunFor(Slot / 8); index > 400 {
			t.Fatal("the cluster has not upgraded")
		}
	}
	s.WaitWithin(4*Slot, "outcome of each operation", func() bool {
		return !slices.ContainsFunc(added, func(payment *request) bool { return !s.history.usedIDs[payment.id] })
	})
}

// Each seed sends forgotten IDs to every host, past its ingress, while keepers fail, lie and are erased.
func TestRandomKeeperFaultsPayNoIDTwice(t *testing.T) {
	t.Parallel()
	count := *seedCount
	if count == 0 {
		count = scaleSample(3)
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runKeeperSeed(t, seed)
		})
	}
}

func runKeeperSeed(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 9))
	order := random.Perm(5)
	byzantine := types.NewBitmap(types.NodeID(order[0]), types.NodeID(order[1]))
	s := NewScript(t, Config{Seed: seed, Stakes: []uint64{15, 15, 15, 15, 15, 14, 14}, Byzantine: byzantine})
	correct := s.listHosts((*Host).isCorrect)
	// Old IDs leave execution's window one after another.
	const oldCount = 24
	for index := range oldCount {
		h := drawElement(random, correct...)
		s.settlePayments(h, s.signPayment(int(correct[index%len(correct)].Node), fmt.Sprint("old-", index)))
	}
	s.WaitForBlocks(s.Genesis.CountSlots(s.Registry().Rules().IDRetention)-s.Height(), s.Hosts...)
	for round := range 6 {
		lies := drawElement[loop.IDIndex](random, emptyIDs{}, emptyIDs{}, usedIDs{}, missingIDs{})
		replaceIDs(lies, s.listHosts((*Host).isByzantine)...)
		victim := drawElement(random, correct...)
		if random.IntN(2) == 0 {
			victim.Restore(Backup{})
		} else {
			victim.Kill()
		}
		victim.Start()
		for step := range 16 {
			h, index := drawElement(random, s.listHosts((*Host).isResponsive)...), random.IntN(oldCount)
			h.addTransaction(s.signPayment(int(correct[index%len(correct)].Node), fmt.Sprint("old-", index)))
			payment := s.signPayment(int(drawElement(random, correct...).Node), fmt.Sprint("new-", round, "-", step))
			s.submitTimedTransfer(drawElement(random, correct...), payment.transaction.Bytes, waitDeadline)
			s.RunFor(Slot / 2)
		}
		s.WaitForRole(peers.RoleActive, victim)
	}
	replaceIDs(emptyIDs{}, s.listHosts((*Host).isByzantine)...)
	s.CheckConvergence()
	s.checkNormalService()
}

func TestPausedKeeperGetsNoRequestsWhileLateOnesSuffice(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{Stakes: keeperStakes})
	paused, ingress := s.Hosts[0], s.Hosts[9]
	paused.Pause()
	s.settlePayments(ingress, s.signPayment(0, "first"))
	requestCount := 0
	s.Drop(func(m *Message) bool {
		if m.Kind == wire.KindAttestationRequest && m.To == paused {
			requestCount++
		}
		return false
	})
	undo, otherCount := keeperFaults["silence"](s, s.Hosts[1:5]...), s.countMessages(wire.KindAttestationRequest)
	ingress.submitRequest(s.signPayment(0, "second"))
	s.WaitWithin(normalWait, "requests to the other archive nodes", func() bool { return *otherCount >= 4 })
	if s.RunFor(Slot / 8); requestCount > 0 {
		t.Errorf("the paused keeper got %d requests, expected 0", requestCount)
	}
	undo()
	s.settlePayments(ingress, s.signPayment(0, "second"))
}
