package audit

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func newAuditor(fork *forktest.Fork) *Auditor {
	return &Auditor{FS: fork.FS, Genesis: fork.Genesis, Scheme: fork.Scheme}
}

// newHistory returns a history with every kind of entry.
func newHistory() (*Auditor, *forktest.Side) {
	fork := forktest.New(testnet.Config{Edit: func(genesis *types.Genesis) { genesis.UnbondingBlocks = 4 }}, forktest.Scenario{})
	side := fork.Sides[0]
	side.AppendSteps(
		forktest.Step{Batches: [][]byte{side.SignOperation(3, 1, &types.Operation{ID: "exit", Kind: types.OperationWithdraw, Node: 3})}},
		forktest.Step{IsOnlyJustified: true, Batches: [][]byte{side.SignOperation(2, 1, side.NewRegistration("join", 4_00))}},
		forktest.Step{Evidence: []types.Evidence{side.SignDoubleVote(9, 4)}},
	)
	side.AppendSteps(make([]forktest.Step, 20)...)
	return newAuditor(fork), side
}

func TestValidHistoryPasses(t *testing.T) {
	auditor, side := newHistory()
	summary, err := auditor.CheckDirectory(t.Context(), side.Directory)
	if err != nil {
		t.Fatal(err)
	}
	if summary.Height != 23 || summary.Hash != side.Tip.Header.Hash() || len(summary.EntryCounts) != 5 || summary.EntryCounts[types.EntryTransfer] != 23 {
		t.Fatalf("summary is %+v, expected 23 blocks and transfers, and 5 kinds of entry", summary)
	}
	if _, err := auditor.CheckDirectory(t.Context(), "/missing"); err == nil {
		t.Fatal("a missing directory passed")
	}
}

func TestReplayFromSnapshotPasses(t *testing.T) {
	auditor, side := newHistory()
	side.AppendSteps(forktest.Step{Evidence: []types.Evidence{side.SignDoubleVote(9, 5)}})
	snapshot := side.Ledger.Snapshot()
	testnet.Must(0, side.Store.WriteSnapshot(snapshot.Height, snapshot.Root, snapshot))
	side.AppendSteps(forktest.Step{}, forktest.Step{})
	state := testnet.Must(ledger.New(auditor.Genesis, auditor.Scheme))
	history := &blockstore.View{Store: side.Store}
	testnet.Must(0, restoreSnapshot(history, state, snapshot.Height))
	if summary, err := auditor.replayHistory(t.Context(), history, state); err != nil || summary.BaseHeight != 24 || summary.EntryCounts[types.EntryTransfer] != 2 {
		t.Fatalf("summary is %+v with error %v, expected 2 transfers after base height 24", summary, err)
	}
}

// Each block is finalized by a quorum, so only the replay can find its fault.
func TestInvalidBlockFails(t *testing.T) {
	for name, tamper := range map[string]func(*types.Block){
		"state root": func(block *types.Block) { block.Header.ParentStateRoot[0] ^= 1 },
		"outcome":    func(block *types.Block) { block.Results.Outcomes[0] = types.OutcomeDuplicate },
		"unearned reward": func(block *types.Block) {
			block.Results.Rewards = []types.Posting{{Account: testnet.NewAccount(0, 0), Amount: 1}}
		},
		"transfer signature": func(block *types.Block) {
			raw, _, _ := types.ParseRawTransaction(block.Batches[0])
			block.Batches[0][bytes.Index(block.Batches[0], raw.Signature()[:])+40] ^= 1
		},
		"recorded certificate": func(block *types.Block) {
			block.Votes.Certificates = slices.Clone(block.Votes.Certificates)
			block.Votes.Certificates[0].Signature[0] ^= 1
		},
		"finality certificate": nil,
	} {
		t.Run(name, func(t *testing.T) {
			auditor, side := newHistory()
			block := side.AppendBlock(side.SignTransfer(0, 1, "last", 1, side.NextSlot())).Block
			if tamper != nil {
				tamper(block)
			}
			header := &block.Header
			header.VotesHash, header.ResultsHash = block.Votes.Hash(), block.Results.Hash()
			header.TransactionsHash = types.ExtendTransactionsHash(types.Hash{}, block.Batches[0])
			finality := side.SignFinality(header, side.Ledger.Registry().Set)
			if tamper == nil {
				finality.Certificates[1].Signature[0] ^= 1
			}
			testnet.Must(0, errors.Join(side.Store.AppendBlock(block, nil), side.Store.Finalize(&finality, nil), side.Store.Sync()))
			if _, err := auditor.CheckDirectory(t.Context(), side.Directory); err == nil || !strings.HasPrefix(err.Error(), "block 24:") {
				t.Fatalf("audit returned %v, expected an error for block 24", err)
			}
		})
	}
}

func TestEntriesMustMatchBalances(t *testing.T) {
	_, side := newHistory()
	table := testnet.Must(readBalances(side.Ledger))
	entry := types.Entry{From: types.NewDepositAccount(0), To: testnet.NewAccount(1, 3), Amount: 1000_00}
	applyEntries := func(entries ...types.Entry) error {
		return table.applyEntries(slices.Values(entries), func(*types.Entry) {})
	}
	if applyEntries(entry) != nil || table.compareWithLedger(side.Ledger) == nil || applyEntries(entry) == nil {
		t.Fatal("expected an error for the overdraft and for the entry that the ledger lacks")
	}
	forth := types.Entry{From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: 1 << 60, IsGrouped: true}
	back := types.Entry{From: forth.To, To: forth.From, Amount: forth.Amount, IsGrouped: true}
	if applyEntries(forth, back) != nil || applyEntries(forth) == nil {
		t.Fatal("expected an error only for the group that leaves an overdraft")
	}
}

func TestTwoDirectoriesGiveTheForkReport(t *testing.T) {
	for name, scenario := range forktest.Scenarios {
		t.Run(name, func(t *testing.T) {
			fork := forktest.New(testnet.Config{}, scenario)
			report := testnet.Must(newAuditor(fork).CompareDirectories(fork.Sides[1].Directory, fork.Sides[0].Directory))
			if err := verify.NewWithScheme(fork.Genesis, fork.Scheme).VerifyForkReport(report); err != nil {
				t.Fatal(err)
			}
			if report.Height != fork.Height || !slices.Equal(report.Offenders, forktest.Offenders) || report.OffenderStake != "2000.00" {
				t.Fatalf("report has height %d, offenders %v and offender_stake %s", report.Height, report.Offenders, report.OffenderStake)
			}
			for _, evidence := range report.Evidence {
				if strings.HasPrefix(name, "surround") && types.FindConflict(evidence.First.Link, evidence.Second.Link) != types.SurroundVote {
					t.Errorf("links %v and %v are no surround vote", evidence.First.Link, evidence.Second.Link)
				}
			}
			for _, side := range fork.Sides {
				testnet.Must(newAuditor(fork).CheckDirectory(t.Context(), side.Directory))
			}
		})
	}
}

func TestPrefixIsNoFork(t *testing.T) {
	for commonCount := range 2 {
		fork := forktest.New(testnet.Config{}, forktest.Scenario{Common: make([]forktest.Step, commonCount), First: make([]forktest.Step, 3)})
		if report, err := newAuditor(fork).CompareDirectories(fork.Sides[0].Directory, fork.Sides[1].Directory); report != nil || err != nil {
			t.Fatalf("comparison returned %v and %v, expected neither a report nor an error", report, err)
		}
	}
}

func TestStoreThatHasLostItsLatestBlocksFails(t *testing.T) {
	for expected, keepsCheckpoint := range map[string]bool{"checkpoint is missing or damaged": false, "snapshot of height 23": true} {
		auditor, side := newHistory()
		snapshot := side.Ledger.Snapshot()
		testnet.Must(0, side.Store.WriteSnapshot(snapshot.Height, snapshot.Root, snapshot))
		testnet.Must(0, side.Store.Close())
		testnet.Must(0, auditor.FS.RemoveAll(side.Directory+"/blocks"))
		if testnet.Must(0, auditor.FS.MkdirAll(side.Directory+"/blocks", 0o700)); keepsCheckpoint {
			testnet.Must(0, testnet.Must(blockstore.Open(auditor.FS, "/empty", auditor.Genesis)).Close())
			testnet.Must(0, auditor.FS.Rename("/empty/blocks/checkpoint", side.Directory+"/blocks/checkpoint"))
		}
		if _, err := auditor.CheckDirectory(t.Context(), side.Directory); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
