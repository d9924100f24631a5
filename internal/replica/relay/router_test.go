package relay_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/peers/peerstest"
	"marlowe.example/marrow/internal/replica/relay"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const slot = peerstest.Slot

const siteCount, siteSize, siteDelay = 3, 5, 40 * time.Millisecond

// threeSites has equal validators that have measured each other. Validator i is at site i mod 3.
type threeSites struct {
	*looptest.Network
	keys  *testnet.Network
	nodes []peerstest.Node
	// isDropped applies after the delay between sites, and may add to it.
	isDropped  func(*looptest.Message) bool
	sentCounts map[wire.Kind]int
	// received has the shares and batches that handlers got.
	received []looptest.Message
}

func newThreeSites() *threeSites {
	keys := testnet.New(testnet.Config{Slot: slot, Stakes: slices.Repeat([]uint64{1000}, siteCount*siteSize)})
	ids := peers.SortByStake(keys.Genesis.ValidatorSet())
	s := &threeSites{keys: keys, sentCounts: map[wire.Kind]int{}, isDropped: cutSites()}
	s.Network, s.nodes = peerstest.ConnectInstances(keys, ids...)
	s.Filter = func(m *looptest.Message) bool {
		if s.sentCounts[m.Kind]++; m.From.Node%siteCount != m.To.Node%siteCount {
			m.Delay += siteDelay
		}
		return !s.isDropped(m)
	}
	for _, node := range s.nodes {
		for _, kind := range []wire.Kind{wire.KindShares, wire.KindBatch} {
			node.Context.HandlePayload(kind, func(sender wire.Peer, payload []byte) error {
				if len(payload) == 0 {
					return errors.New("payload is empty")
				}
				s.received = append(s.received, looptest.Message{From: sender, To: node.Peer, Payload: payload})
				return nil
			})
		}
	}
	for range 2 {
		for _, node := range s.nodes {
			node.Table.Sites.SetLandmarks(ids)
			node.Table.Sites.UpdateLandmark()
			node.Table.Probes.ProbeValidators()
		}
		s.RunFor(slot)
	}
	return s
}

// cutSites drops the messages between site 1 and each of others.
func cutSites(others ...types.NodeID) func(*looptest.Message) bool {
	return func(m *looptest.Message) bool {
		from, to := m.From.Node%siteCount, m.To.Node%siteCount
		return (from == 1 && slices.Contains(others, to)) || (to == 1 && slices.Contains(others, from))
	}
}

// broadcastFor lets validator 0 send a share and a batch to everyone, ten times per slot.
func (s *threeSites) broadcastFor(slotCount int) {
	for range 10 * slotCount {
		s.nodes[0].Table.Broadcast(wire.KindShares, []byte("load"))
		s.nodes[0].Table.Broadcast(wire.KindBatch, []byte("load"))
		s.RunFor(slot / 10)
	}
}

// listRecipients returns who has received payload from validator 0.
func (s *threeSites) listRecipients(payload string) (recipients types.Bitmap) {
	for _, m := range s.received {
		if m.From == s.nodes[0].Peer && string(m.Payload) == payload {
			recipients.Add(m.To.Node)
		}
	}
	return recipients
}

// signEnvelope returns an envelope from validator 0 to 1.
func (s *threeSites) signEnvelope(sequence uint64, kind wire.Kind, payload []byte) []byte {
	header := relay.Header{Origin: s.nodes[0].Peer, Destination: s.nodes[1].Peer, Sequence: sequence, Kind: kind}
	message := &relay.Envelope{Header: header, Payload: payload}
	message.Signature = s.keys.TransportKeys[0].SignMessage(message.BuildSignedMessage(s.keys.GenesisHash))
	return codec.Encode(message)
}

func (s *threeSites) sendEnvelope(from, to int, encoded []byte) {
	s.nodes[from].Send(s.nodes[to].Peer, wire.KindEnvelope, encoded)
}

func TestMessagesCrossTheThirdSiteFromTheStartOfACutUntilItsEnd(t *testing.T) {
	s := newThreeSites()
	table := s.nodes[0].Table
	expectDelivery := func(step string) {
		t.Helper()
		table.Broadcast(wire.KindShares, []byte("shares "+step))
		table.Broadcast(wire.KindBatch, []byte("batch "+step))
		s.RunFor(slot / 2)
		for _, payload := range []string{"shares " + step, "batch " + step} {
			if count := s.listRecipients(payload).Count(); count != len(s.nodes)-1 {
				t.Errorf("the %s reached %d validators, expected %d", payload, count, len(s.nodes)-1)
			}
		}
		peerstest.ExpectHealth(t, table, step, peers.Healthy)
	}
	s.isDropped = cutSites(0)
	expectDelivery("at the start")
	for index := 1; index < len(s.nodes); index += siteCount {
		table.Remove(s.nodes[index].Peer)
		s.nodes[index].Table.Remove(table.SelfPeer())
	}
	s.broadcastFor(10)
	expectDelivery("after the connections have closed")

	s.isDropped = cutSites()
	for index := 1; index < len(s.nodes); index += siteCount {
		table.Add(s.nodes[index].Peer)
		s.nodes[index].Table.Add(table.SelfPeer())
	}
	s.broadcastFor(1)
	clear(s.sentCounts)
	if expectDelivery("after the end"); s.sentCounts[wire.KindEnvelope]+s.sentCounts[wire.KindBulkEnvelope] > 0 {
		t.Errorf("sent %v after the cut, expected no envelope", s.sentCounts)
	}
}

func TestStoppedValidatorIsDownOnTheRelayedPath(t *testing.T) {
	s := newThreeSites()
	s.isDropped = cutSites(0)
	s.broadcastFor(2)
	if table := s.nodes[0].Table; !table.Probes.IsSilent(1) || table.Routes.IsSilentOnAllPaths(1) {
		t.Error("expected validator 1 to be silent on the direct path only")
	}
	s.nodes[1].Stop()
	s.broadcastFor(1)
	peerstest.ExpectHealth(t, s.nodes[0].Table, "a stop", peers.Down, peers.Healthy, peers.Healthy, peers.Healthy)
}

func TestOnlyPacedSearchesAreRelayedIfNoRelayHelps(t *testing.T) {
	const slotCount = 10
	for name, isDropped := range map[string]func(*looptest.Message) bool{
		"isolated site": cutSites(0, 2),
		"full link": func(m *looptest.Message) bool {
			if m.From.Node == 0 {
				m.Delay += slot / 3
			}
			return false
		},
	} {
		s := newThreeSites()
		s.isDropped = isDropped
		s.broadcastFor(slotCount)
		limits := s.nodes[0].Context.Tuning().Peers.Relays
		// A probe and its answer take two hops each.
		maxCount := 4 * limits.MaxRelays * int(1+(slotCount*slot+limits.SearchBurst)/limits.SiteSearchInterval)
		if s.sentCounts[wire.KindEnvelope] > maxCount || s.sentCounts[wire.KindBulkEnvelope] > 0 {
			t.Errorf("%s: sent %v, expected at most %d envelopes and no bulk ones", name, s.sentCounts, maxCount)
		}
	}
}

func TestUnevenDelaysStartNoRelaying(t *testing.T) {
	s := newThreeSites()
	s.isDropped = func(m *looptest.Message) bool {
		m.Delay += time.Duration(s.nodes[0].Random().Int64N(int64(slot / 2)))
		return false
	}
	s.broadcastFor(2)
	clear(s.sentCounts)
	// The estimate of the queueing varies, so a rare search is expected.
	maxCount := 4 * s.nodes[0].Context.Tuning().Peers.Relays.MaxRelays
	if s.broadcastFor(20); s.sentCounts[wire.KindEnvelope] > maxCount || s.sentCounts[wire.KindBulkEnvelope] > 0 {
		t.Errorf("sent %v, expected at most the %d envelopes of one search", s.sentCounts, maxCount)
	}
}

func TestSmallValidatorCannotPoseAsAnUnreachableSite(t *testing.T) {
	for _, landmark := range []peers.Landmark{peers.NoLandmark, 2, peers.MaxLandmarks} {
		s := newThreeSites()
		var landmarks []types.NodeID
		if landmark != peers.NoLandmark {
			// Validator 0 is at another site, so validator 1 selects itself.
			landmarks = append(slices.Repeat([]types.NodeID{0}, int(landmark)-1), 1)
		}
		sites := s.nodes[1].Table.Sites
		sites.SetLandmarks(landmarks)
		if sites.UpdateLandmark(); sites.GetOwnLandmark() != landmark {
			t.Fatalf("validator 1 states landmark %d, expected %d", sites.GetOwnLandmark(), landmark)
		}
		s.nodes[1].Table.Probes.Probe(0)
		s.RunFor(slot)
		s.isDropped = func(m *looptest.Message) bool { return m.From.Node == 1 && m.To.Node == 0 }
		if s.broadcastFor(4); s.nodes[0].Router.HasUsedSiteRelays() {
			t.Errorf("one validator with landmark %d started relaying to its whole site", landmark)
		}
	}
}

func TestRelayThatForwardsOnlyProbesLosesNoConsensusMessage(t *testing.T) {
	s := newThreeSites()
	s.isDropped = func(m *looptest.Message) bool {
		var relayed relay.Envelope
		isRelayed := m.From.Node == 2 && m.Kind == wire.KindEnvelope && codec.Decode(m.Payload, &relayed) == nil
		return cutSites(0)(m) || (isRelayed && relayed.Kind != wire.KindPresence)
	}
	s.broadcastFor(1)
	s.received = nil
	const messageCount = 50
	for range messageCount {
		s.nodes[0].Table.SendTo(1, wire.KindShares, []byte("share"))
		s.RunFor(slot / 5)
	}
	if len(s.received) != messageCount {
		t.Errorf("%d messages arrived, expected %d", len(s.received), messageCount)
	}
}

func TestFaultyRelayCanOnlyDropMessages(t *testing.T) {
	s := newThreeSites()
	encoded := s.signEnvelope(100, wire.KindShares, []byte("share"))
	for index := range encoded {
		changed := bytes.Clone(encoded)
		changed[index] ^= 4
		s.sendEnvelope(2, 1, changed)
		s.sendEnvelope(2, 5, changed)
	}
	s.sendEnvelope(2, 4, encoded)
	if s.RunFor(slot); len(s.received) > 0 {
		t.Fatalf("a changed or redirected envelope was accepted: %v", s.received[0])
	}
	for _, sequence := range []uint64{100, 100, 99, 99, 101, 100, 1} {
		s.sendEnvelope(2, 1, s.signEnvelope(sequence, wire.KindShares, []byte("share")))
	}
	if s.RunFor(slot); len(s.received) != 3 {
		t.Fatalf("%d envelopes were accepted, expected 3 recent and distinct ones", len(s.received))
	}
	for range 10_000 {
		s.sendEnvelope(2, 1, encoded)
	}
	s.RunFor(2 * siteDelay)
	destination := s.nodes[1]
	if destination.Context.IsBlocked(0) || destination.Context.GetThrottleDelay(0) > 0 {
		t.Error("the destination penalizes the origin")
	}
	destination.Table.SetFinalized(destination.Context.Tuning().Peers.Relays.EnvelopeLifetimeBlocks+1, destination.Table.ValidatorSet())
	s.sendEnvelope(2, 1, s.signEnvelope(102, wire.KindShares, []byte("share")))
	if s.RunFor(slot); len(s.received) != 3 {
		t.Error("an expired envelope was accepted")
	}
}

func TestFaultyOriginCannotDiscreditOrExhaustARelay(t *testing.T) {
	s := newThreeSites()
	s.sendEnvelope(0, 2, s.signEnvelope(1, wire.KindShares, nil))
	flood := s.signEnvelope(2, wire.KindBatch, make([]byte, 1<<20))
	for range 100 {
		s.sendEnvelope(0, 2, flood)
	}
	s.nodes[3].Router.Endpoint().Send(s.nodes[1].Peer, wire.KindBatch, make([]byte, 1<<20), s.nodes[2].Peer)
	s.RunFor(3 * siteDelay)
	destination := s.nodes[1]
	if destination.Context.IsBlocked(2) || destination.Context.GetThrottleDelay(2) > 0 ||
		destination.DispatchErrors != nil {
		t.Errorf("the destination penalizes the relay; its errors are %v", destination.DispatchErrors)
	}
	if len(s.received) != 1 || s.received[0].From != s.nodes[3].Peer {
		t.Errorf("%d messages arrived, expected only that of the correct origin", len(s.received))
	}
}

// Validator 1 closes its connection and names the relay. As a disseminator it chooses what 0 sends it.
func TestFaultyDestinationCannotGetAnOriginThrottledByItsRelay(t *testing.T) {
	s := newThreeSites()
	origin, faulty, relay := s.nodes[0], s.nodes[1], s.nodes[2]
	origin.Table.Remove(faulty.Peer)
	faulty.Router.Endpoint().Send(origin.Peer, wire.KindShares, []byte("share"), relay.Peer)
	s.RunFor(3 * siteDelay)
	batch := make([]byte, 1<<20)
	for range 80 {
		origin.Table.SendTo(faulty.Peer.Node, wire.KindBatch, batch)
	}
	origin.Router.Endpoint().Send(s.nodes[4].Peer, wire.KindShares, []byte("share"), relay.Peer)
	s.RunFor(3 * siteDelay)
	if delay := relay.Context.GetThrottleDelay(origin.Peer.Node); delay > 0 {
		t.Errorf("the relay throttles the correct origin for %v", delay)
	}
	if !s.listRecipients("share").Has(4) {
		t.Error("the message to a correct destination did not arrive")
	}
}

func TestFaultyOriginCannotInventManyInstances(t *testing.T) {
	s := newThreeSites()
	router := s.nodes[0].Router
	origin := router.ReplaceEndpoint()
	for range 100 {
		origin.Peer.Instance++
		router.Endpoint().Send(s.nodes[1].Peer, wire.KindShares, []byte("share"), s.nodes[1].Peer)
	}
	if s.RunFor(slot); len(s.received) != relay.MaxReplayWindows {
		t.Errorf("%d instances were heard, expected %d", len(s.received), relay.MaxReplayWindows)
	}
}

func TestIdleInstancesAdmitNewOnesAndKeepTheirReplayWindows(t *testing.T) {
	s := newThreeSites()
	router, destination := s.nodes[0].Router, s.nodes[1].Peer
	firstInstance := s.nodes[0].Peer.Instance
	for range 2 {
		// A new endpoint repeats the sequence numbers.
		origin := router.ReplaceEndpoint()
		for index := range uint64(2 * relay.MaxReplayWindows) {
			origin.Peer.Instance = firstInstance + index
			router.Endpoint().Send(destination, wire.KindShares, []byte("share"), destination)
			s.RunFor(slot)
		}
	}
	if len(s.received) != 2*relay.MaxReplayWindows {
		t.Errorf("%d envelopes were accepted, expected %d", len(s.received), 2*relay.MaxReplayWindows)
	}
}

func TestFailoverIgnoresRelayedMessages(t *testing.T) {
	s := newThreeSites()
	destination := s.nodes[1]
	refusedKinds := []wire.Kind{wire.KindDuplicate, wire.KindEnvelope}
	for _, kind := range refusedKinds {
		s.sendEnvelope(2, 1, s.signEnvelope(uint64(kind), kind, nil))
	}
	if s.RunFor(slot); len(destination.DispatchErrors) != len(refusedKinds) {
		t.Errorf("errors are %v, expected one for each of %v", destination.DispatchErrors, refusedKinds)
	}
	s.isDropped = cutSites(0)
	destination.Table.Probes.Probe(0)
	destination.Table.Pairs.CheckPreferred(0, func() {})
	if s.RunFor(slot); destination.Table.Detector.GetHealth(0) != peers.Healthy || len(destination.Disconnected) != 1 {
		t.Errorf("validator 0 is %v and closed connections are %v, expected healthy and its silent connection",
			destination.Table.Detector.GetHealth(0), destination.Disconnected)
	}
}

func TestQueriesAndLaterKindsAreRelayed(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindQuery, wire.KindQueryReply, wire.KindHandover, wire.KindBatchConfirmation} {
		s, isReceived := newThreeSites(), false
		s.nodes[1].Context.HandlePayload(kind, func(wire.Peer, []byte) error {
			isReceived = true
			return nil
		})
		s.isDropped = cutSites(0)
		s.broadcastFor(1)
		s.nodes[0].Table.SendTo(1, kind, []byte("payload"))
		if s.RunFor(slot); !isReceived {
			t.Errorf("%v did not arrive through a relay", kind)
		}
	}
}

// Each search takes from the budget that a lost validator needs.
func TestRelayedPrimaryThatAnswersNeedsNoFurtherSearch(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1, 1, 2)
	validator, primary, standby := nodes[0], nodes[1], nodes[2]
	primary.Table.SetRole(peers.RoleActive)
	standby.Table.SetRole(peers.RoleStandby)
	network.RunFor(slot)
	validator.Table.Remove(primary.Peer)
	primary.Table.Remove(validator.Peer)
	countSearches := func() (searchCount int) {
		for range 16 {
			previous := validator.Router.GetNextSearchTime(1)
			validator.Table.Probes.Probe(1)
			if network.RunFor(slot); validator.Router.GetNextSearchTime(1) != previous {
				searchCount++
			}
		}
		return searchCount
	}
	countSearches()
	if searchCount := countSearches(); searchCount > 2 || !validator.Router.HasRelayedPrimary(1) {
		t.Errorf("%d searches in 16 slots, and hasRelayedPrimary is %t; expected one per route lifetime of 8 slots, and true", searchCount, validator.Router.HasRelayedPrimary(1))
	}
}

// Validator 0 completes one handshake per half slot, and its query lacks the remaining validators.
func TestOverloadedHostSearchesNoRelaysWhileItsDialsSucceed(t *testing.T) {
	const validatorCount, unreachableCount = 12, 2
	for name, test := range map[string]struct {
		threadsPerCore                  float64
		hasLostConnection, expectSearch bool
	}{
		"overloaded":                        {1000, false, false},
		"overloaded with a lost connection": {1000, true, true},
		"idle":                              {1, false, true},
	} {
		keys := testnet.New(testnet.Config{Slot: slot, Stakes: slices.Repeat([]uint64{1000}, validatorCount)})
		ids := peers.SortByStake(keys.Genesis.ValidatorSet())
		network, nodes := peerstest.ConnectInstances(keys, ids...)
		table, envelopeCount := nodes[0].Table, 0
		for _, node := range nodes[1:] {
			table.Remove(node.Peer)
		}
		if nodes[0].Router.SetEverConnected(nil); test.hasLostConnection {
			nodes[0].Router.SetEverConnected(types.NewBitmap(validatorCount - 1))
		}
		network.Filter = func(m *looptest.Message) bool {
			if m.Kind == wire.KindEnvelope {
				envelopeCount++
			}
			return true
		}
		nodes[0].Context.MonitorLag(func() float64 { return test.threadsPerCore })
		connectAndSearch := func(index int) {
			table.Add(nodes[index].Peer)
			network.RunFor(slot / 2)
			table.Routes.SearchRoutes(ids[index+1:])
		}
		for index := 1; index < validatorCount-unreachableCount; index++ {
			connectAndSearch(index)
		}
		if (envelopeCount > 0) != test.expectSearch {
			t.Errorf("%s: %d envelopes while dials succeeded, expected a search: %t", name, envelopeCount, test.expectSearch)
		}
		envelopeCount = 0
		for range 4 {
			connectAndSearch(validatorCount - unreachableCount - 1)
		}
		if envelopeCount == 0 {
			t.Errorf("%s: no search within 2 slots in which one validator only reconnected", name)
		}
	}
}
