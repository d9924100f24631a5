package check

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// The indexes of the verdicts.
const (
	agreement = iota
	accountability
	honestKeys
	penalties
	liveness
	exactlyOnce
	receipts
	expiry
	reads
	payouts
	takeover
	proposals
	waits
	openPayments
)

// runChecker also requires the same verdicts with several partitions in files as with one in memory.
func runChecker(t testing.TB, options Options, directories ...string) []record.Verdict {
	t.Helper()
	results, err := RunShards(directories, options)
	if err != nil {
		t.Fatal(err)
	}
	partitioned, err := runWithLimits(directories, options, smallSpillLimits)
	if err != nil {
		t.Fatal(err)
	}
	requireEqualVerdicts(t, partitioned, results)
	return results
}

// requirePass requires no violation, and that exactly the verdicts at unexercised are not exercised.
func requirePass(t testing.TB, results []record.Verdict, unexercised ...int) {
	t.Helper()
	for index, result := range results {
		if len(result.Violations) > 0 || result.IsExercised == slices.Contains(unexercised, index) {
			t.Errorf("unexpected verdict %+v", result)
		}
	}
}

func TestCorrectHistoryPassesWithItsFigures(t *testing.T) {
	results := runChecker(t, Options{}, buildFixture(newPlan()).writeShards(t)...)
	requirePass(t, results, accountability, expiry, openPayments)
	for index, figures := range map[int]map[string]float64{
		agreement:  {"verified_block_count": 29, "receipt_count": 87},
		honestKeys: {"compared_key_count": 6},
		penalties:  {"penalty_count": 1, "max_penalty_slots": 5.9},
		liveness:   {"max_gap_slots": 10, "max_quorum_to_finality_slots": 3.1, "without_quorum_slots": 6.8},
		receipts:   {"recomputed_root_count": 29},
		takeover:   {"max_takeover_ms": 9200},
	} {
		for name, expected := range figures {
			if actual := results[index].Figures[name]; actual != expected {
				t.Errorf("%s is %v, expected %v", name, actual, expected)
			}
		}
	}
}

func TestShardsPassAloneAndTogetherWithoutTimeline(t *testing.T) {
	p := newPlan()
	p.shardCount = 2
	f := buildFixture(p)
	f.removeTimeline()
	f.MisbehavingValidators = nil
	directories, options := f.writeShards(t), Options{MisbehavingValidators: []int{int(offender)}}
	requirePass(t, runChecker(t, options, directories...), accountability, expiry, openPayments)
	// Shard 1 observes the standby, but not the other instance.
	requirePass(t, runChecker(t, options, directories[1]), accountability, expiry, takeover, openPayments)
	results := runChecker(t, Options{MisbehavingValidators: []int{1}}, directories...)
	if len(results[honestKeys].Violations) == 0 || len(results[penalties].Violations) == 0 {
		t.Errorf("verdicts are %+v, expected a false penalty of validator 6 and a missed one of validator 1", results)
	}
}

func TestReportedForkPassesPromise2(t *testing.T) {
	f := buildFixture(newPlan())
	f.addReportedFork()
	f.addRefusedProof(f.Finish)
	f.addHistoryPath(f.forkReports[0].Report.Branches[1].Header)
	requirePass(t, runChecker(t, Options{}, f.writeShards(t)...), agreement, penalties, exactlyOnce, receipts, expiry, reads, payouts, takeover, proposals, openPayments)
}

func TestForgedAndRefusedVotesNeedNoPenalty(t *testing.T) {
	p := newPlan()
	clear(p.penaltiesByHeight)
	f := buildFixture(p)
	f.submissions[0].Response.Votes[1] = client.EvidenceResult{Error: &client.Problem{Code: client.CodeOverloaded}}
	forged := f.signEvidence(offender)
	forged.First.Signers, forged.Second.Signers = types.NewBitmap(1), types.NewBitmap(1)
	f.showVotes(1, forged.First, forged.Second)
	requirePass(t, runChecker(t, Options{}, f.writeShards(t)...), accountability, penalties, expiry, openPayments)
}

func (f *fixture) removeTimeline() { f.HasFaultTimeline, f.processEvents = false, nil }

// addFork finalizes a sibling of the tip, with validators 0 to 2 in both quorums.
func (f *fixture) addFork() {
	header := f.getTip().Header
	header.ResultsHash[0]++
	f.proofs = append(f.proofs, record.Proof{Time: f.Finish, Finality: f.signHeader(header, 0, 1, 2, abstainer)})
}

func (f *fixture) addReportedFork() *types.ForkReport {
	f.addFork()
	first, second := f.getTip().Finality, f.proofs[len(f.proofs)-1].Finality
	report := &types.ForkReport{
		DocumentHeader: types.DocumentHeader{GenesisHash: f.genesisHash}, Era: f.set.era, Height: first.Header.Height,
		Offenders: []types.NodeID{0, 1, 2}, OffenderStake: "300", TotalStake: "500",
		Evidence: []types.Evidence{{First: first.Certificates[0], Second: second.Certificates[0]}}, Branches: []types.FinalityProof{*first, *second},
	}
	f.ExpectsFork, f.MisbehavingValidators = true, []types.NodeID{0, 1, 2, offender}
	for _, sample := range f.statuses[len(f.statuses)-f.validatorCount:] {
		sample.Status.State = client.StateHalted
		f.forkReports = append(f.forkReports, record.ForkReport{Node: sample.Node, Report: report})
	}
	return report
}

func (f *fixture) addRefusedProof(instant record.Time) *record.RefusedProof {
	f.refusedProofs = append(f.refusedProofs, record.RefusedProof{Time: instant, Node: 1, Error: "conflicting finality"})
	return &f.refusedProofs[len(f.refusedProofs)-1]
}

// addHistoryPath adds the proof of a receipt that has header, and no certificates.
func (f *fixture) addHistoryPath(header types.Header) *types.Header {
	proof := &types.FinalityProof{Justification: types.Justification{Header: header}}
	f.proofs = append(f.proofs, record.Proof{Time: f.Finish, Finality: proof})
	return &proof.Header
}

// addAnswer answers transaction 0, which settled at height 1 and expired at slot 1.1, once more.
func (f *fixture) addAnswer(slots float64, outcome record.Outcome) {
	f.shards[0].requests = append(f.shards[0].requests, record.Request{
		Exchange: f.newExchange(1, slots), BlockHashes: map[uint64]types.Hash{2: f.blocks[1].Hash}, Answers: []record.Answer{{Outcomes: []record.OutcomeRun{{Outcome: outcome}}}},
	})
}

var tamperedHistories = []struct {
	name          string
	changePlan    func(*plan)
	changeHistory func(*fixture)
	verdictIndex  int
	expectedText  string
}{
	{"lost receipt", nil, func(f *fixture) { f.shards[0].entries = f.shards[0].entries[1:] }, agreement, "lost receipt"},
	{"receipt of another block", nil, func(f *fixture) { f.shards[0].requests[0].BlockHashes[1] = types.Hash{1} }, agreement, "lost receipt"},
	{"fork", nil, (*fixture).addFork, agreement, "fork at height 29"},
	{"fork in a status", nil, func(f *fixture) { f.statuses[33].Status.Finalized.Hash[0]++ }, agreement, "fork at height 2"},
	{"expected fork below a third", nil, func(f *fixture) { f.addFork(); f.ExpectsFork, f.MisbehavingValidators = true, nil }, agreement, "fork at"},
	{"refused proof without a fork", nil, func(f *fixture) { f.ExpectsFork = true; f.addRefusedProof(f.Finish) }, agreement, "before any fork"},
	{"refused proof before the fork", nil, func(f *fixture) { f.addReportedFork(); f.addRefusedProof(f.getTime(37)) }, agreement, "before any fork"},
	{"refused proof of a node without a branch", nil, func(f *fixture) {
		f.addReportedFork()
		f.addRefusedProof(f.Finish).Node = 0
	}, agreement, "never reached the fork"},
	{"unverifiable receipt without a fork", nil, func(f *fixture) { f.ExpectsFork = true; f.addHistoryPath(f.getTip().Header) }, agreement, "no fork was observed"},
	{"unverifiable receipt of a third branch", nil, func(f *fixture) {
		f.addReportedFork()
		f.addHistoryPath(f.getTip().Header).ResultsHash[1]++
	}, agreement, "height 29, which is on neither branch"},
	{"unverifiable receipt below the fork", nil, func(f *fixture) {
		f.addReportedFork()
		f.addHistoryPath(f.blocks[20].Header).ResultsHash[1]++
	}, agreement, "height 21, which is on neither branch"},
	{"no final ledger", nil, func(f *fixture) { f.Closing = nil }, agreement, "lacks blocks"},
	{"wrong history root", nil, func(f *fixture) { f.blocks[3].Header.Version = 2 }, agreement, "its history_root"},
	{"evidence outside the header", nil, func(f *fixture) { f.blocks[0].Votes = f.blocks[8].Votes }, agreement, "contradict its header"},

	{"unreported fork", nil, (*fixture).addFork, accountability, "no node serves"},
	{"report below a third", nil, func(f *fixture) { f.addReportedFork().Offenders = []types.NodeID{0} }, accountability, "at least a third"},
	{"report without evidence", nil, func(f *fixture) { f.addReportedFork().Offenders[0] = 3 }, accountability, "no valid evidence"},
	{"report with no evidence section", nil, func(f *fixture) { f.addReportedFork().Evidence = nil }, accountability, "no valid evidence"},
	{"report with one branch twice", nil, func(f *fixture) { f.addReportedFork().Branches[1] = *f.getTip().Finality }, accountability, "not siblings"},
	{"settlement after a halt", nil, func(f *fixture) {
		f.addReportedFork()
		f.statuses[abstainer].Status.State = client.StateHalted
	}, accountability, "node 4 halted at height 0, but"},
	{"halt without a fork", nil, func(f *fixture) { f.statuses[1].Status.State = client.StateHalted }, accountability, "halted, but"},

	{"false penalty", func(p *plan) { p.penaltiesByHeight[12] = 3 }, nil, honestKeys, "false penalty: validator 3"},
	{"penalty with forged evidence", nil, func(f *fixture) { f.blocks[8].Votes.Evidence[0].First.Link.Target.Round++ }, honestKeys, "without valid evidence"},
	{"honest vote against a certificate", nil, func(f *fixture) {
		f.votes = append(f.votes, record.Vote{Aggregate: f.signLink(newLink(0, 4), 2)})
	}, honestKeys, "validator 2, not declared"},
	{"honest vote that surrounds the first blocks at the end of the run", nil, func(f *fixture) {
		f.votes = append(f.votes, record.Vote{Time: f.Finish, Aggregate: f.signLink(newLink(0, 1<<40), 2)})
	}, honestKeys, "validator 2, not declared"},

	{"late penalty of votes that are recorded twice", nil, func(f *fixture) {
		for _, vote := range f.submissions[0].Request.Votes {
			f.votes = append(f.votes, record.Vote{Time: f.getTime(f.evidenceSlot), Node: 1, Aggregate: vote})
			f.votes = append(f.votes, record.Vote{Time: f.Finish, Node: 1, Aggregate: vote})
		}
	}, penalties, "late penalty"},
	{"missed penalty", func(p *plan) { clear(p.penaltiesByHeight) }, nil, penalties, "missed penalty"},
	{"missed penalty without a timeline", func(p *plan) { clear(p.penaltiesByHeight) }, (*fixture).removeTimeline, penalties, "missed penalty"},
	{"repeated penalty", func(p *plan) { p.penaltiesByHeight[12] = offender }, nil, penalties, "repeated penalty"},
	{"late penalty", func(p *plan) { p.evidenceSlot -= 0.2 }, nil, penalties, "late penalty"},
	{"partial penalty", nil, func(f *fixture) { f.Opening.Validators.Validators[offender].Deposit = "101" }, penalties, "whole deposit"},
	{"no exported evidence", nil, func(f *fixture) { f.exportedEvidence = nil }, penalties, "no exported record"},
	{"offender paid out", nil, func(f *fixture) {
		evidence := f.signEvidence(withdrawer)
		f.showVotes(4.2, evidence.First, evidence.Second)
	}, penalties, "was paid out"},

	{"stall", func(p *plan) { p.nextBlockSlot++ }, nil, liveness, "stall"},
	{"stall without a timeline", func(p *plan) { p.nextBlockSlot += 2 }, (*fixture).removeTimeline, liveness, "stall"},
	{"stall until the end", func(p *plan) { p.nextBlockSlot = 99 }, nil, liveness, "stall"},
	{"stall of restarted nodes that report no connected stake", func(p *plan) { p.resumeSlot, p.nextBlockSlot = 20, 99 }, func(f *fixture) {
		for index, event := range f.processEvents {
			if event.State == record.ProcessResumed {
				f.processEvents[index].State = record.ProcessStarted
			}
		}
		for _, sample := range f.statuses {
			if sample.Status != nil && sample.Answered > f.getTime(20) {
				sample.Status.ConnectedStakeRatio = 0
			}
		}
	}, liveness, "stall"},
	{"stall in a non-transitive partition", nil, func(f *fixture) {
		f.processEvents, f.faults = f.processEvents[:1], []record.Fault{{Begin: f.Start, End: f.Finish, Action: record.ActionPartition, Nodes: []int{0, 1}, Peers: []int{2, 3}}}
	}, liveness, "stall"},
	{"certificate without a quorum", nil, func(f *fixture) { f.proofs[0].Finality = f.signHeader(f.blocks[0].Header, 0, 1, 2, 3) }, liveness, "has no quorum"},
	{"certificate with a forged signer", nil, func(f *fixture) { f.proofs[0].Finality.Certificates[1].Signers.Add(abstainer) }, liveness, "invalid signature"},
	{"finality during a pause", func(p *plan) { p.nextBlockSlot = 22 }, nil, liveness, "left no quorum"},
	{"finality during a partition", nil, func(f *fixture) {
		f.faults = []record.Fault{{Begin: f.getTime(11), End: f.getTime(14), Action: record.ActionPartition, Nodes: []int{1, 2}, Peers: []int{0, 3, 4, 5, 6, 7}}}
	}, liveness, "left no quorum"},

	{"double payment", nil, func(f *fixture) {
		entry := f.shards[0].entries[0]
		entry.Height, entry.Index = f.Closing.Height, 3
		f.shards[0].entries = append(f.shards[0].entries, entry)
	}, exactlyOnce, "double payment"},
	{"second outcome", nil, func(f *fixture) { f.addAnswer(3, record.Outcome{Status: types.StatusSettled, Height: 2}) }, exactlyOnce, "two outcomes"},
	{"second outcome in another transaction", nil, (*fixture).settleResentTransfer, exactlyOnce, "two outcomes"},
	{"settled after id_conflict", nil, func(f *fixture) {
		f.shards[0].transactions[0].Kind = record.KindConflict
		f.addAnswer(1, record.Outcome{Refusal: client.CodeIDConflict})
	}, exactlyOnce, "as id_conflict"},
	{"altered details", nil, func(f *fixture) { f.shards[0].entries[0].Details = "x" }, exactlyOnce, "matches no sent"},
	{"altered entry", nil, func(f *fixture) { f.shards[0].entries[0].Amount++ }, exactlyOnce, "matches no sent transfer"},

	{"receipt outside the root", nil, func(f *fixture) { f.shards[0].transactions[0].Transfers[0].Memo = "x" }, receipts, "outcome_root"},
	{"settled bad signature", nil, func(f *fixture) { f.shards[0].transactions[0].Kind = record.KindBadSignature }, receipts, "cannot have outcome"},
	{"partial atomic transaction", nil, (*fixture).addPartialAtomicTransaction, receipts, "applied in part"},
	{"wrong format without an upgrade", nil, func(f *fixture) { f.addAnswer(1, record.Outcome{Refusal: client.CodeWrongFormat}) }, receipts, "as wrong_format"},
	{"overdraft", nil, func(f *fixture) { f.shards[0].opening[2].Amounts[0] = 4 }, receipts, "overdraft"},
	{"wrong rejection", nil, func(f *fixture) {
		f.shards[0].requests[0].Answers[0].Outcomes[0].Outcome = record.Outcome{Status: types.StatusRejected, Reason: "insufficient_funds", Height: 1}
	}, receipts, "covers amount"},

	{"inclusion after expiry", nil, func(f *fixture) { f.shards[0].transactions[0].Expiry = f.getTime(0.9) }, expiry, "after its expiry"},
	{"expired although settled", nil, func(f *fixture) { f.addAnswer(5, record.Outcome{Status: types.StatusExpired}) }, expiry, "which has an outcome"},
	{"expired by wall clock", nil, func(f *fixture) {
		f.shards[0].transactions[0].Expiry = f.getTime(20)
		f.addAnswer(22, record.Outcome{Status: types.StatusExpired})
	}, expiry, "before a finalized block"},

	{"entry out of order", nil, func(f *fixture) { f.shards[0].entries[9].Height = 1 }, reads, "in no block"},
	{"wrong balance", nil, func(f *fixture) { f.shards[0].closing[0].Amounts[0]++ }, reads, "but the entries give"},
	{"active on an old disk", nil, func(f *fixture) {
		f.statuses[len(f.statuses)-1].Status.Finalized = f.statuses[0].Status.Finalized
	}, reads, "before it had caught up"},
	{"active after a start without the blocks that it missed", nil, func(f *fixture) {
		f.processEvents = append(f.processEvents, record.ProcessEvent{Time: f.getTime(12), Node: int(abstainer), State: record.ProcessStarted})
		for _, sample := range f.statuses {
			if sample.Node == int(abstainer) {
				sample.Status.Finalized = f.statuses[0].Status.Finalized
			}
		}
	}, reads, "caught up with height 11"},
	{"forgotten outcome", nil, func(f *fixture) {
		f.shards[0].lookups = []record.Lookup{{Member: "member0", ID: "payment-0", AtHeight: 1, Outcome: record.Outcome{Status: types.StatusUnknown}}}
	}, reads, "whose outcome is at height 1"},

	{"early payout", func(p *plan) { p.payoutHeight-- }, nil, payouts, "early payout"},
	{"late payout", func(p *plan) { p.payoutHeight++ }, nil, payouts, "missing payout"},
	{"late takeover", func(p *plan) { p.takeoverSlot += 0.5 }, nil, takeover, "did not take over"},
}

func TestTamperedHistoryFails(t *testing.T) {
	for _, test := range tamperedHistories {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			p := newPlan()
			if test.changePlan != nil {
				test.changePlan(p)
			}
			f := buildFixture(p)
			if test.changeHistory != nil {
				test.changeHistory(f)
			}
			result := runChecker(t, Options{}, f.writeShards(t)...)[test.verdictIndex]
			if !strings.Contains(strings.Join(result.Violations, "\n"), test.expectedText) {
				t.Errorf("verdict is %+v, expected a violation with %q", result, test.expectedText)
			}
		})
	}
}

func TestWrongFormatPassesOnlyNearTheUpgrade(t *testing.T) {
	const upgradeHeight, lastHeight = 40, 100
	c := &checker{history: &history{slot: time.Second, shards: []*shard{{Manifest: &record.Manifest{Opening: new(record.LedgerState)}}}}}
	getTime := func(height uint64) record.Time { return record.Time(0).Add(time.Duration(height) * c.slot) }
	c.headers, c.finish = map[uint64]types.Header{}, getTime(lastHeight)
	for height := range uint64(lastHeight + 1) {
		c.headers[height] = types.Header{Version: 4 + types.ProtocolVersion(min(height/upgradeHeight, 1))}
		c.advances = append(c.advances, advance{time: getTime(height), height: height})
	}
	for height, expected := range map[uint64]bool{0: false, 23: false, 24: true, 40: true, 55: true, 56: false, 100: false} {
		if actual := c.isNearFormatChange(getTime(height)); actual != expected {
			t.Errorf("isNearFormatChange is %t at height %d, expected %t", actual, height, expected)
		}
	}
}

func TestUnusableHistoryIsAnError(t *testing.T) {
	f := buildFixture(newPlan())
	intact, truncated := f.writeShards(t)[0], f.writeShards(t)[0]
	if err := os.Truncate(filepath.Join(truncated, "entries.bin.zst"), 100); err != nil {
		t.Fatal(err)
	}
	f.Start++
	otherRun := f.writeShards(t)[0]
	f.statuses[0].Node = len(f.Nodes)
	for expectedText, directories := range map[string][]string{
		"run.json": {t.TempDir()}, "entries.bin.zst": {truncated}, "is also in": {intact, intact}, "separate runs": {intact, otherRun}, "node index is 8": f.writeShards(t),
	} {
		if _, err := RunShards(directories, Options{}); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected one with %q", err, expectedText)
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, size := range []struct {
		name                                                                string
		validatorCount, rate, seconds, accountCount, shardCount, givenCount int
	}{
		{"4000_per_second", 640, 4000, 600, 64_000, 1, 1},
		{"60000_per_second/1_of_4_shards", 1000, 60_000, 180, 10_000_000, 4, 1},
		{"60000_per_second/16_of_16_shards", 1000, 60_000, 180, 10_000_000, 16, 16},
	} {
		b.Run(size.name, func(b *testing.B) {
			p := newPlan()
			p.validatorCount, p.shardCount, p.accountsPerShard = size.validatorCount, size.shardCount, size.accountCount/size.validatorCount/size.shardCount
			p.slotCount, p.requestsPerBlock = uint64(size.seconds/2)+p.nextBlockSlot-p.pauseSlot-1, 400*size.shardCount
			p.transfersPerRequest = (2*size.rate + p.requestsPerBlock - 1) / p.requestsPerBlock
			directories := buildFixture(p).writeShards(b)[:size.givenCount]
			for b.Loop() {
				if result := testnet.Must(RunShards(directories, Options{}))[agreement]; len(result.Violations) > 0 {
					b.Fatal(result)
				}
			}
		})
	}
}
