// Package load sends open-loop traffic to a network, verifies every receipt and
// records every request and answer.
package load

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const (
	// tickInterval separates scheduled send times. One tick's payments to one node share a request.
	tickInterval = 5 * time.Millisecond
	// maxOpenRequests keeps a process below its descriptor limit, and bounds its
	// memory during a halt. Further transactions are recorded as not sent.
	maxOpenRequests = 8192
	// maxOwnNodeRequests bounds the further requests that go to members' own nodes. At this
	// limit, each tick's payments share one request.
	maxOwnNodeRequests = 32 * maxOpenRequests
	// maxSenders also counts the goroutines that only record. At this limit the schedule
	// waits for the history's writer, which shows as lag, instead of queueing transactions.
	maxSenders     = 2*maxOpenRequests + maxOwnNodeRequests
	maxOpenLookups = 1024
	// maxPolledIDs is the size of the sample of sent IDs that lookups draw from.
	maxPolledIDs = 1024
	// gcPercent trades memory for the cost of marking a slot's open transfers.
	gcPercent = 150
)

// Config is what a Generator needs.
type Config struct {
	Profile Profile
	Seed    uint64
	Genesis *types.Genesis
	// MemberKeys are by genesis member index, and Clients by node index.
	MemberKeys []*types.PrivateKey
	Clients    []*client.Client
	// Submitters are in the order of Shard.LoadNodes.
	Submitters []Submitter
	Shard      record.Shard
	Writer     *record.Writer
	// OpeningHeight is a finalized height before the load. The payees' events start after it.
	OpeningHeight uint64
	// ExpectsFork is set if two branches may finalize.
	ExpectsFork bool
	// ReportProblem gets each answer that no correct node gives. It is called concurrently, and ignores nil.
	ReportProblem func(error)
}

// Generator sends one shard's traffic.
type Generator struct {
	Config
	genesisHash types.Hash
	accounts    *accountTable
	// signers have the keys in MemberKeys.
	signers                               []*fastSigner
	openRequestCount, ownNodeRequestCount atomic.Int64
	// ownPositions has the index in Submitters of each member that has a node there.
	ownPositions map[string]int
	// recordedProofs maps each proofKey to the proven height.
	recordedProofs sync.Map
	sequenceCount  atomic.Uint64
	// unnoticedHolds maps the ID of each sent hold to its *hold, until the payee learns of it or it is rejected.
	unnoticedHolds sync.Map
	// finalWaits has the waits for final receipts, and delayedSends the answers to holds, the cancels and their funds.
	finalWaits, delayedSends sync.WaitGroup

	// The remaining fields belong to the goroutine of Run.
	senders      errgroup.Group
	lookups      errgroup.Group
	requestCount int
	polledIDs    []types.Transfer
}

// NewGenerator returns a generator for a valid config.Profile.
func NewGenerator(config Config) *Generator {
	g := &Generator{Config: config, genesisHash: config.Genesis.Hash(), accounts: newAccountTable(config.Genesis, config.Shard)}
	if !config.Profile.UsesAnyNode {
		g.ownPositions = mapOwnSubmitters(config.Submitters)
	}
	for _, key := range config.MemberKeys {
		g.signers = append(g.signers, newFastSigner(key, g.genesisHash))
	}
	g.senders.SetLimit(maxSenders)
	g.lookups.SetLimit(maxOpenLookups)
	return g
}

// Run sends from start for duration, never waiting for an answer. It returns
// when every transaction has a final answer, or after the drain timeout.
func (g *Generator) Run(ctx context.Context, start time.Time, duration time.Duration) {
	ctx, cancel := context.WithDeadline(ctx, start.Add(duration+g.Profile.DrainTimeout.Duration))
	defer cancel()
	defer g.startSlowReaders(ctx)()
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	stopPayees := g.startPayees(ctx)
	w := newWorkload(&g.Profile, g.accounts, g.Seed, start)
	w.payingMembers = g.listPayingMembers()
	if g.Profile.HasProposals && g.Shard.Index == 0 {
		g.senders.Go(func() error {
			devnet.SleepFor(ctx, time.Until(start))
			g.ReportProblem(proposer{g, w.ids.prefix}.submitProposals(ctx))
			return nil
		})
	}
	tickShare := tickInterval.Seconds() / float64(g.Shard.Count)
	var dueTransfers, dueLookups float64
	// The shards' ticks interleave.
	for elapsed := tickInterval * time.Duration(g.Shard.Index) / time.Duration(g.Shard.Count); elapsed < duration; elapsed += tickInterval {
		scheduled := start.Add(elapsed)
		dueTransfers += g.Profile.getRateAt(elapsed) * tickShare
		payments, extras, drawnCount := w.drawTick(scheduled, int(math.Round(dueTransfers)))
		dueTransfers -= float64(drawnCount)
		if !devnet.SleepFor(ctx, time.Until(scheduled)) {
			break
		}
		g.startRequests(ctx, record.NewTime(scheduled), payments, extras)
		for _, delayed := range w.delayed {
			g.sendLater(ctx, scheduled.Add(delayed.delay), g.selectNextPosition(), delayed.transaction)
		}
		for dueLookups += g.Profile.PollRate * tickShare; dueLookups >= 1; dueLookups-- {
			g.startLookup(ctx)
		}
	}
	_ = g.senders.Wait() // Senders record their errors.
	_ = g.lookups.Wait() // Lookups record their errors.
	g.finalWaits.Wait()
	stopPayees()
	g.delayedSends.Wait()
	// Reading the final ledger needs the file descriptors of these connections and pending dials.
	for _, submitter := range g.Submitters {
		submitter.client.Close()
	}
}

// startLookup skips the lookup while maxOpenLookups are unanswered.
func (g *Generator) startLookup(ctx context.Context) {
	if len(g.polledIDs) == 0 {
		return
	}
	transfer, node := g.polledIDs[rand.IntN(len(g.polledIDs))], g.Shard.LoadNodes[rand.IntN(len(g.Shard.LoadNodes))]
	g.lookups.TryGo(func() error {
		sent := record.Now()
		answers, err := g.Clients[node].LookupOutcomes(ctx, client.LookupRequest{Member: transfer.From.Member, IDs: []string{transfer.ID}})
		lookup := record.Lookup{Exchange: g.finishExchange(node, sent, err), Member: transfer.From.Member, ID: transfer.ID}
		if err == nil {
			lookup.AtHeight, lookup.Outcome.Status = answers[0].Height, answers[0].Status
			if receipt := answers[0].Receipt; receipt != nil {
				lookup.Outcome.Reason, lookup.Outcome.Height, lookup.Outcome.Index = receipt.Reason, receipt.Height, receipt.Index
				g.recordProof(node, receipt.Finality)
			}
		}
		record.Lookups.Append(g.Writer, lookup)
		return nil
	})
}
