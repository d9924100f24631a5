package cli

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	oldBalancesIssue    = "A dishonest node can misstate old balances."
	omittedEntriesIssue = "A dishonest node can omit entries."
)

// settleCredits pays member-1/0 111.11 in block 1, and 222.00 in block 2.
func (f *reportingFixture) settleCredits() {
	f.network.FinalizeBlock(f.network.SignTransfer(0, 1, "invoice-1", 111_11, 0))
	f.network.FinalizeBlock(f.network.SignTransfer(0, 1, "invoice-2", 222_00, 0))
}

// advanceBeyondProofs makes the present blocks too old for a proof of balances.
func (f *reportingFixture) advanceBeyondProofs() {
	for range 20 {
		f.network.FinalizeBlock()
	}
}

// omitEntries removes the events whose cursors match cursorPattern from statements, and then replaces the pairs of strings.
func (f *reportingFixture) omitEntries(cursorPattern string, pairs ...string) {
	eventPattern := regexp.MustCompile(`event: entry\n(id: (` + cursorPattern + `)\n)?data: .*"cursor":"(` + cursorPattern + `)".*\n`)
	f.editResponses("/statement", func(body string) string {
		return strings.NewReplacer(pairs...).Replace(eventPattern.ReplaceAllString(body, ""))
	})
}

// replaceParameter sets a query parameter in the requests for the paths that contain pathPart.
func (f *reportingFixture) replaceParameter(pathPart, name, value string) {
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if query := r.URL.Query(); strings.Contains(r.URL.Path, pathPart) {
			query.Set(name, value)
			r.URL.RawQuery = query.Encode()
		}
		node.ServeHTTP(w, r)
	})
}

func TestFalseBalanceIsRefused(t *testing.T) {
	f := newReportingFixture(t)
	f.settleCredits()
	commands := []string{
		"balance member-1/0", "balance member-1/*", "balance member-1/0 --height 1", "balance member-1/* --height 1", "balance deposit/1",
		"balance member-1/1 --height 0", "balance member-1/* --height 0", "statement deposit/1",
	}
	for _, command := range commands {
		if output := f.runCommand(app.ExitSuccess, command+" --json"); !regexp.MustCompile(`proven": ?true`).MatchString(output) {
			t.Errorf("%s: output is %s, expected a proven balance", command, output)
		}
	}
	falsifyAmounts := strings.NewReplacer("111.11", "999.99", "333.11", "999.99", `"1000.00"`, `"9.00"`, `"1000000.00"`, `"9.00"`).Replace
	f.editResponses("/v1/accounts/", falsifyAmounts)
	f.editResponses("/balances", falsifyAmounts)
	for range 2 {
		for _, command := range commands {
			f.requireOutput(app.ExitFailure, command, "but the proven balance is")
		}
		f.advanceBeyondProofs()
	}
}

func TestNodeCannotAvoidTheProofOfTheLatestBalance(t *testing.T) {
	f := newReportingFixture(t)
	f.settleCredits()
	f.advanceBeyondProofs()
	for _, height := range []string{"0", "1"} {
		f.replaceParameter("/v1/accounts/", "height", height)
		f.requireOutput(app.ExitSuccess, "balance member-1/0", "has 1000333.11")
	}
	f.refuseRequests("/v1/balance-proof", client.CodeNotFound)
	f.requireOutput(app.ExitFailure, "balance member-1/0", "serves no proof")
}

// A node that starts at a snapshot has no proof until its next block, and a halted node gets none.
func TestHaltedNodeWithoutAProofServesOnlyEarlierBalances(t *testing.T) {
	f := newReportingFixture(t)
	f.settleCredits()
	f.refuseRequests("/v1/balance-proof", client.CodeHalted)
	f.requireOutput(app.ExitSuccess, "balance member-1/0 --height 1 --json", `"proven": false`)
	f.requireOutput(app.ExitSuccess, "statement member-1/0 --json --to "+f.network.Genesis.SlotEnd(2).Format(time.RFC3339Nano), `"closing_proven":false`)
	// A halted node's latest block is disputed, whatever the answer says.
	f.requireOutput(app.ExitUnknownOutcome, "balance member-1/0", "disputed")
	f.requireOutput(app.ExitUnknownOutcome, "statement member-1/0", "disputed")
}

func TestOldBalanceNeedsNoPrunedEntries(t *testing.T) {
	f := newReportingFixture(t)
	f.settleCredits()
	f.advanceBeyondProofs()
	f.refuseRequests("/v1/entries", client.CodePruned)
	// No honest node has pruned a block of the last day.
	f.requireOutput(app.ExitFailure, "balance member-1/0 --height 1", "pruned")
	f.network.FinalizeBlockAfter(24*time.Hour, nil)
	f.requireOutput(app.ExitSuccess, "balance member-1/0 --height 1 --json", `"proven": false`)
}

func TestNodeOfAVersion3NetworkMustServeProofs(t *testing.T) {
	f := newFixtureWithGenesis(t, func(genesis *types.Genesis) { genesis.Version, genesis.BlockReward = 3, 10_00 })
	f.advanceBeyondProofs()
	f.requireOutput(app.ExitSuccess, "balance member-1/0 --json", `"proven": true`)
	f.requireOutput(app.ExitSuccess, "statement member-1/0 --json", `"closing_proven":true`)
	f.requireOutput(app.ExitSuccess, "statement member-1/0", "reward")
	f.refuseRequests("/v1/balance-proof", client.CodeNotFound)
	f.requireOutput(app.ExitFailure, "balance member-1/0", "serves no proof")
}

func TestStatementWithAnOmittedEntryFails(t *testing.T) {
	for name, falsifyStatement := range map[string]func(*reportingFixture) (flags string){
		"false closing balance": func(f *reportingFixture) string {
			f.omitEntries("2:0", "333.11", "111.11")
			return ""
		},
		"false opening balance": func(f *reportingFixture) string {
			f.omitEntries("2:0", "111.11", "333.11")
			return " --from " + app.FormatTime(f.network.Now())
		},
		"old period": func(f *reportingFixture) string {
			f.omitEntries("2:0", "333.11", "111.11")
			f.advanceBeyondProofs()
			return " --to " + app.FormatTime(f.network.Genesis.SlotEnd(3))
		},
		"late opening": func(f *reportingFixture) string {
			f.replaceParameter("/statement", "from", app.FormatTime(f.network.Now()))
			return " --from " + app.FormatTime(f.network.Genesis.Time)
		},
		"early closing": func(f *reportingFixture) string {
			f.replaceParameter("/statement", "to", app.FormatTime(f.network.Now()))
			return ""
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReportingFixture(t)
			f.settleCredits()
			flags := falsifyStatement(f)
			for _, command := range []string{"statement member-1/0", "statement member-1/* --csv", "statement member-1/0 --json", camtCommand + "member-1/0"} {
				f.requireOutput(app.ExitFailure, command+flags, "invalid response")
			}
		})
	}
}

func TestFalseRewardIsRefused(t *testing.T) {
	f := newFixtureWithGenesis(t, func(genesis *types.Genesis) { genesis.BlockReward = 10_00 })
	f.advanceBeyondProofs()
	f.requireOutput(app.ExitSuccess, "statement member-1/0 --json", `"validator":1`)
	f.editResponses("/statement", strings.NewReplacer(`"validator":1`, `"validator":0`).Replace)
	f.requireOutput(app.ExitFailure, "statement member-1/0", "no matching receipt or block")
}

// runForDetailsProofs runs test with a version whose details need their batch, and with one that has a DetailsTree.
func runForDetailsProofs(t *testing.T, name string, test func(*reportingFixture)) {
	for _, version := range []uint32{3, 4} {
		t.Run(fmt.Sprint(name, " in version ", version), func(t *testing.T) {
			test(newFixtureWithGenesis(t, func(genesis *types.Genesis) { genesis.Version = version }))
		})
	}
}

func (f *reportingFixture) signWithDetails(details types.Ciphertext) []byte {
	transfer := apitest.NewTransfer("invoice-1", 1)
	transfer.Details = details
	return f.network.SignWithLifetime(time.Minute, transfer)
}

func TestFalseDetailsAreRefused(t *testing.T) {
	for name, replacement := range map[string]string{"replaced": `"details":"eHl6",`, "removed": ""} {
		runForDetailsProofs(t, name, func(f *reportingFixture) {
			root := f.network.FinalizeBlock(f.network.SignTransfer(0, 1, "other", 1, 0), f.signWithDetails("abc")).Block.Results.DetailsRoot
			f.requireOutput(app.ExitSuccess, "statement member-1/0 --json", `"details":"YWJj"`)
			keyFlag := f.editResponses("/statement", strings.NewReplacer(`"details":"YWJj",`, replacement).Replace)
			for _, command := range []string{"statement member-1/0 --json", camtCommand + "member-1/0" + keyFlag} {
				f.requireOutput(app.ExitFailure, command, "no matching receipt or block")
			}
			if root == (types.Hash{}) {
				f.editResponses("/excerpt", strings.NewReplacer("abc", "xyz").Replace)
			} else {
				f.editResponses("/excerpt", strings.NewReplacer(string(root[:]), strings.Repeat("x", len(root))).Replace)
			}
			f.requireOutput(app.ExitFailure, "statement member-1/0 --json", "match its header")
		})
	}
	runForDetailsProofs(t, "added", func(f *reportingFixture) {
		f.network.FinalizeBlock(f.signWithDetails(""))
		f.editResponses("/statement", strings.NewReplacer(`"id":`, `"details":"eHl6","id":`).Replace)
		f.requireOutput(app.ExitFailure, "statement member-1/0 --json", "no matching receipt or block")
	})
}

func TestDetailsOfADuplicateAreRefused(t *testing.T) {
	runForDetailsProofs(t, "duplicate", func(f *reportingFixture) {
		block := f.network.FinalizeBlock(f.signWithDetails("abc"), f.signWithDetails("xyz")).Block
		excerpt := types.BlockExcerpt{Results: &block.Results, Batches: block.Batches}
		for _, batch := range block.Batches {
			excerpt.BatchHashes = append(excerpt.BatchHashes, sha256.Sum256(batch))
		}
		f.requireOutput(app.ExitSuccess, "statement member-1/0 --json", "YWJj")
		f.editResponses("/statement", strings.NewReplacer("YWJj", "eHl6").Replace)
		f.requireOutput(app.ExitFailure, "statement member-1/0 --json", "no matching receipt or block")
		f.editResponses("/excerpt", func(string) string { return string(codec.Encode(&excerpt)) })
		f.requireOutput(app.ExitFailure, "statement member-1/0 --json", "no matching receipt or block")
	})
}

func TestProofOfDetailsNeedsNoBatch(t *testing.T) {
	const maxExcerptBytes = 2 << 10
	f := newReportingFixture(t)
	for index, details := range []types.Ciphertext{"", "abc"} {
		transfers := apitest.NewTransfers(fmt.Sprint(index, "-"), 1000)
		transfers[500].To, transfers[501].To, transfers[501].Details = testnet.NewAccount(1, 1), testnet.NewAccount(1, 1), details
		f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, transfers...))
	}
	f.editResponses("/excerpt", func(body string) string {
		if len(body) > maxExcerptBytes {
			t.Errorf("an excerpt has %d bytes, expected at most %d", len(body), maxExcerptBytes)
		}
		return body
	})
	// The node reads the blocks from memory, and later from its store.
	for range 2 {
		f.requireOutput(app.ExitSuccess, "statement member-1/1 --json", `"details":"YWJj"`)
		f.advanceBeyondProofs()
	}
}

func TestOldBalancesOfAnAccountWithFewEntriesAreProven(t *testing.T) {
	f := newFixtureWithGenesis(t, func(genesis *types.Genesis) { genesis.BlockReward = 10_00 })
	f.settleCredits()
	f.network.FinalizeBlock(f.network.SignTransfer(1, 1, "to-itself", 5, 0))
	f.advanceBeyondProofs()
	for _, account := range []string{"member-1/0", "member-1/1", "member-1/*", "treasury/0"} {
		f.requireOutput(app.ExitSuccess, "balance --height 1 --json "+account, `"proven": true`)
		command := "statement --json " + account + " --to " + app.FormatTime(f.network.Genesis.SlotEnd(3))
		f.requireOutput(app.ExitSuccess, command, `"closing_proven":true`)
		f.requireOutput(app.ExitSuccess, command+" --from "+app.FormatTime(f.network.Genesis.SlotEnd(2)), `"opening_proven":true`)
	}
}

func TestFalseOldOpeningBalanceIsRefused(t *testing.T) {
	f := newReportingFixture(t)
	f.settleCredits()
	f.advanceBeyondProofs()
	f.omitEntries("2:0", "111.11", "333.11")
	f.runCommand(app.ExitFailure, "statement member-1/0 --json --from "+app.FormatTime(f.network.Genesis.SlotEnd(2)))
}

func TestFalseOldBalanceWithAnOmittedLaterEntryIsRefused(t *testing.T) {
	f := newReportingFixture(t)
	f.settleCredits()
	f.advanceBeyondProofs()
	f.editResponses("/v1/accounts/", strings.NewReplacer("111.11", "333.11").Replace)
	f.replaceParameter("/v1/entries", "cursor", "2")
	f.runCommand(app.ExitFailure, "balance member-1/0 --json --height 1")
}

func TestOmittedCountedEntryIsRefused(t *testing.T) {
	f := newReportingFixture(t)
	f.settleCredits()
	f.advanceBeyondProofs()
	f.editResponses("/v1/accounts/", strings.NewReplacer("111.11", "333.11").Replace)
	f.replaceParameter("/v1/entries", "cursor", "1")
	f.requireOutput(app.ExitFailure, "balance member-1/0 --height 1", "but the proven count is 2")
}

func TestStatementWithoutEntriesThatCancelOutFails(t *testing.T) {
	f := newReportingFixture(t)
	f.network.FinalizeBlock(f.network.SignTransfer(0, 1, "invoice", 5, 0), f.network.SignTransfer(1, 0, "refund", 5, 0))
	f.omitEntries("1:0|1:1")
	f.requireOutput(app.ExitFailure, "statement member-1/0 --json", "but the proven count is 2")
	f.advanceBeyondProofs()
	f.requireOutput(app.ExitFailure, "statement member-1/* --to "+app.FormatTime(f.network.Genesis.SlotEnd(2)), "but the proven count is 2")
	f.replaceParameter("/v1/stream/events", "cursor", "1")
	f.requireOutput(app.ExitFailure, "watch member-1/0 --timeout 2m", "but the proven count is 2")
}

func TestStatementCannotCloseBeforeTheNodesOwnProof(t *testing.T) {
	f := newReportingFixture(t)
	var genesisStatement atomic.Pointer[string]
	f.editResponses("/statement", func(body string) string {
		genesisStatement.CompareAndSwap(nil, &body)
		return *genesisStatement.Load()
	})
	f.runCommand(app.ExitSuccess, "statement member-1/0")
	f.settleCredits()
	f.advanceBeyondProofs()
	f.requireOutput(app.ExitFailure, "statement member-1/0", "ends at height 0, but block 22 is final")
}

func TestStatementContinuesIfItsProofIsLate(t *testing.T) {
	for _, account := range []string{"member-1/0", "member-1/1"} {
		t.Run(account, func(t *testing.T) {
			f := newReportingFixture(t)
			f.settleCredits()
			advanceOnce := sync.OnceFunc(f.advanceBeyondProofs)
			f.editResponses("/statement", func(body string) string { advanceOnce(); return body })
			output := f.runCommand(app.ExitSuccess, "statement --json "+account)
			if !json.Valid([]byte(output)) || !strings.Contains(output, `"closing_height":22`) {
				t.Errorf("output is %s, expected one statement that closes at height 22", output)
			}
		})
	}
}

func TestFalseOldBalanceWithoutCountedEntriesIsRefused(t *testing.T) {
	for name, hideEntries := range map[string]func(*reportingFixture){
		"many entries": func(f *reportingFixture) {
			f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfers("many", 1024)...))
		},
		"pruned entries": func(f *reportingFixture) { f.refuseRequests("/v1/entries", client.CodePruned) },
	} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, oldBalancesIssue, `(?s)exit code is 0, expected 1.*"opening_proven":false`, func(t *testing.T) {
				f := newReportingFixture(t)
				f.settleCredits()
				hideEntries(f)
				f.advanceBeyondProofs()
				f.omitEntries("2:0", "111.11", "333.11")
				f.runCommand(app.ExitFailure, "statement member-1/0 --json --from "+app.FormatTime(f.network.Genesis.SlotEnd(2)))
			})
		})
	}
}

func TestVersion3StatementWithoutEntriesThatCancelOutFails(t *testing.T) {
	knownissue.ExpectFailure(t, omittedEntriesIssue, `(?s)exit code is 0, expected 1.*"entries":\[\s*\]`, func(t *testing.T) {
		f := newFixtureWithGenesis(t, func(genesis *types.Genesis) { genesis.Version = 3 })
		f.network.FinalizeBlock(f.network.SignTransfer(0, 1, "invoice", 5, 0), f.network.SignTransfer(1, 0, "refund", 5, 0))
		f.omitEntries("1:0|1:1")
		f.runCommand(app.ExitFailure, "statement member-1/0 --json")
	})
}

// watchCommandsByStream has the command that reads each stream.
var watchCommandsByStream = map[string]string{
	"entries": "watch member-1/0 --timeout 2m --notices=false", "events": "watch member-1/0 --timeout 2m",
}

func TestWatchWithAnOmittedEntryFails(t *testing.T) {
	for stream, command := range watchCommandsByStream {
		t.Run(stream, func(t *testing.T) {
			f := newReportingFixture(t)
			f.settleCredits()
			f.replaceParameter("/v1/stream/"+stream, "cursor", "1")
			f.requireOutput(app.ExitFailure, command, "but the proven balance is")
		})
	}
}

func TestResumedWatchWithAnOmittedOldEntryFails(t *testing.T) {
	for stream, command := range watchCommandsByStream {
		t.Run(stream, func(t *testing.T) {
			f := newReportingFixture(t)
			f.settleCredits()
			f.advanceBeyondProofs()
			f.replaceParameter("/v1/stream/"+stream, "cursor", "2")
			f.requireOutput(app.ExitFailure, command+" --cursor 1:0", "but the proven balance is")
			f.requireOutput(app.ExitFailure, command+" --cursor 1", "but the proven balance is")
		})
	}
}

func TestCamtStatementBeforeAForkIsUndisputed(t *testing.T) {
	f := newReportingFixture(t)
	// The lookup of the payment that this transfer claims to return rests on the disputed tip.
	falseReturn := types.NewReturn(types.Transfer{ID: "absent", From: testnet.NewAccount(1, 0), To: testnet.NewAccount(0, 0), Amount: 1}, 1)
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, falseReturn))
	f.settleCredits()
	f.node.ForkReport.Store(new(types.ForkReport))
	f.node.HaltOnFork(3)
	for range 2 {
		for _, account := range []string{"member-1/0", "member-1/*"} {
			command := camtCommand + account + " --key " + f.writeKey(f.network.MemberKeys[1]) + " --to "
			f.requireOutput(app.ExitSuccess, command+app.FormatTime(f.network.Genesis.SlotEnd(2)), "<Ntry>")
			f.requireOutput(app.ExitUnknownOutcome, command+app.FormatTime(f.network.Genesis.SlotEnd(3)), "disputed")
		}
		f.advanceBeyondProofs()
	}
}
