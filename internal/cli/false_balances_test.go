package cli

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client"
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
		if output := f.runCommand(ExitSuccess, command+" --json"); !regexp.MustCompile(`proven": ?true`).MatchString(output) {
			t.Errorf("%s: output is %s, expected a proven balance", command, output)
		}
	}
	falsifyAmounts := strings.NewReplacer("111.11", "999.99", "333.11", "999.99", `"1000.00"`, `"9.00"`, `"1000000.00"`, `"9.00"`).Replace
	f.editResponses("/v1/accounts/", falsifyAmounts)
	f.editResponses("/balances", falsifyAmounts)
	for range 2 {
		for _, command := range commands {
			f.requireOutput(ExitFailure, command, "but the proven balance is")
		}
		f.advanceBeyondProofs()
	}
}

func TestNodeCannotAvoidTheProofOfTheLatestBalance(t *testing.T) {
	f := newReportingFixture(t)
	f.settleCredits()
	f.advanceBeyondProofs()
	f.requireOutput(ExitSuccess, "balance member-1/0 --height 1 --json", `"proven": false`)
	for _, height := range []string{"0", "1"} {
		f.replaceParameter("/v1/accounts/", "height", height)
		f.requireOutput(ExitSuccess, "balance member-1/0", "has 1000333.11")
	}
	f.refuseRequests("/v1/balance-proof", client.CodeNotFound)
	f.requireOutput(ExitFailure, "balance member-1/0", "serves no proof")
}

// A node that starts at a snapshot has no proof until its next block, and a halted node gets none.
func TestHaltedNodeWithoutAProofServesOnlyEarlierBalances(t *testing.T) {
	f := newReportingFixture(t)
	f.settleCredits()
	f.refuseRequests("/v1/balance-proof", client.CodeHalted)
	f.requireOutput(ExitSuccess, "balance member-1/0 --height 1 --json", `"proven": false`)
	f.requireOutput(ExitSuccess, "statement member-1/0 --json --to "+f.network.Genesis.SlotEnd(2).Format(time.RFC3339Nano), `"closing_proven":false`)
	// A halted node's latest block is disputed, whatever the answer says.
	f.requireOutput(ExitUnknownOutcome, "balance member-1/0", "disputed")
	f.requireOutput(ExitUnknownOutcome, "statement member-1/0", "disputed")
}

func TestOldBalanceNeedsNoPrunedEntries(t *testing.T) {
	f := newReportingFixture(t)
	f.settleCredits()
	f.advanceBeyondProofs()
	f.refuseRequests("/v1/entries", client.CodePruned)
	// No honest node has pruned a block of the last day.
	f.requireOutput(ExitFailure, "balance member-1/0 --height 1", "pruned")
	f.network.FinalizeBlockAfter(24*time.Hour, nil)
	f.requireOutput(ExitSuccess, "balance member-1/0 --height 1 --json", `"proven": false`)
}

func TestNodeWithoutProofsServesAVersion3Network(t *testing.T) {
	f := newFixtureWithGenesis(t, func(genesis *types.Genesis) { genesis.Version, genesis.BlockReward = 3, 10_00 })
	f.advanceBeyondProofs()
	f.refuseRequests("/v1/balance-proof", client.CodeNotFound)
	f.refuseRequests("/excerpt", client.CodeNotFound)
	f.requireOutput(ExitSuccess, "balance member-1/0 --json", `"proven": false`)
	f.requireOutput(ExitSuccess, "statement member-1/0 --json", `"closing_proven":false`)
	f.requireOutput(ExitSuccess, "statement member-1/0", "reward")
}

func TestStatementWithAnOmittedEntryFails(t *testing.T) {
	for name, falsifyStatement := range map[string]func(*reportingFixture) (flags string){
		"false closing balance": func(f *reportingFixture) string {
			f.omitEntries("2:0", "333.11", "111.11")
			return ""
		},
		"false opening balance": func(f *reportingFixture) string {
			f.omitEntries("2:0", "111.11", "333.11")
			return " --from " + formatTime(f.network.Now())
		},
		"old period": func(f *reportingFixture) string {
			f.omitEntries("2:0", "333.11", "111.11")
			f.advanceBeyondProofs()
			return " --to " + formatTime(f.network.Genesis.SlotEnd(3))
		},
		"late opening": func(f *reportingFixture) string {
			f.replaceParameter("/statement", "from", formatTime(f.network.Now()))
			return " --from " + formatTime(f.network.Genesis.Time)
		},
		"early closing": func(f *reportingFixture) string {
			f.replaceParameter("/statement", "to", formatTime(f.network.Now()))
			return ""
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReportingFixture(t)
			f.settleCredits()
			flags := falsifyStatement(f)
			for _, command := range []string{"statement member-1/0", "statement member-1/* --csv", "statement member-1/0 --json", camtCommand + "member-1/0"} {
				f.requireOutput(ExitFailure, command+flags, "invalid response")
			}
		})
	}
}

func TestFalseRewardIsRefused(t *testing.T) {
	f := newFixtureWithGenesis(t, func(genesis *types.Genesis) { genesis.BlockReward = 10_00 })
	f.advanceBeyondProofs()
	f.requireOutput(ExitSuccess, "statement member-1/0 --json", `"validator":1`)
	f.editResponses("/statement", strings.NewReplacer(`"validator":1`, `"validator":0`).Replace)
	f.requireOutput(ExitFailure, "statement member-1/0", "no matching receipt or block")
}

func TestFalseDetailsAreRefused(t *testing.T) {
	for name, replacement := range map[string]string{"replaced": `"details":"eHl6",`, "removed": ""} {
		t.Run(name, func(t *testing.T) {
			f, transfer := newReportingFixture(t), apitest.NewTransfer("invoice-1", 1)
			transfer.Details = "abc"
			f.network.FinalizeBlock(f.network.SignTransfer(0, 1, "other", 1, 0), f.network.SignWithLifetime(time.Minute, transfer))
			f.requireOutput(ExitSuccess, "statement member-1/0 --json", `"details":"YWJj"`)
			keyFlag := f.editResponses("/statement", strings.NewReplacer(`"details":"YWJj",`, replacement).Replace)
			for _, command := range []string{"statement member-1/0 --json", camtCommand + "member-1/0" + keyFlag} {
				f.requireOutput(ExitFailure, command, "no matching receipt or block")
			}
			f.editResponses("/excerpt", strings.NewReplacer("abc", "xyz").Replace)
			f.requireOutput(ExitFailure, "statement member-1/0 --json", "does not match its header")
		})
	}
}

func TestDetailsOfADuplicateAreRefused(t *testing.T) {
	knownissue.ExpectFailure(t, omittedEntriesIssue, `(?s)exit code is 0, expected 1.*"details":"eHl6"`, func(t *testing.T) {
		f, settled, duplicate := newReportingFixture(t), apitest.NewTransfer("invoice-1", 1), apitest.NewTransfer("invoice-1", 1)
		settled.Details, duplicate.Details = "abc", "xyz"
		f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, settled), f.network.SignWithLifetime(time.Minute, duplicate))
		f.editResponses("/statement", strings.NewReplacer("YWJj", "eHl6").Replace)
		f.replaceParameter("/excerpt", "indexes", "1")
		f.runCommand(ExitFailure, "statement member-1/0 --json")
	})
}

func TestFalseOldOpeningBalanceIsRefused(t *testing.T) {
	knownissue.ExpectFailure(t, oldBalancesIssue, `(?s)exit code is 0, expected 1.*"opening_proven":false`, func(t *testing.T) {
		f := newReportingFixture(t)
		f.settleCredits()
		f.advanceBeyondProofs()
		f.omitEntries("2:0", "111.11", "333.11")
		f.runCommand(ExitFailure, "statement member-1/0 --json --from "+formatTime(f.network.Genesis.SlotEnd(2)))
	})
}

func TestFalseOldBalanceWithAnOmittedLaterEntryIsRefused(t *testing.T) {
	knownissue.ExpectFailure(t, oldBalancesIssue, `(?s)exit code is 0, expected 1.*"proven": false`, func(t *testing.T) {
		f := newReportingFixture(t)
		f.settleCredits()
		f.advanceBeyondProofs()
		f.editResponses("/v1/accounts/", strings.NewReplacer("111.11", "333.11").Replace)
		f.replaceParameter("/v1/entries", "cursor", "2")
		f.runCommand(ExitFailure, "balance member-1/0 --json --height 1")
	})
}

func TestStatementWithoutEntriesThatCancelOutFails(t *testing.T) {
	knownissue.ExpectFailure(t, omittedEntriesIssue, `(?s)exit code is 0, expected 1.*"entries":\[\s*\]`, func(t *testing.T) {
		f := newReportingFixture(t)
		f.network.FinalizeBlock(f.network.SignTransfer(0, 1, "invoice", 5, 0), f.network.SignTransfer(1, 0, "refund", 5, 0))
		f.omitEntries("1:0|1:1")
		f.runCommand(ExitFailure, "statement member-1/0 --json")
	})
}

func TestWatchWithAnOmittedEntryFails(t *testing.T) {
	f := newReportingFixture(t)
	f.settleCredits()
	f.replaceParameter("/v1/stream/entries", "cursor", "1")
	f.requireOutput(ExitFailure, "watch member-1/0 --timeout 20s", "but the proven balance is")
}

func TestResumedWatchWithAnOmittedOldEntryFails(t *testing.T) {
	knownissue.ExpectFailure(t, omittedEntriesIssue, "exit code is 0, expected 1", func(t *testing.T) {
		f := newReportingFixture(t)
		f.settleCredits()
		f.advanceBeyondProofs()
		f.replaceParameter("/v1/stream/entries", "cursor", "2")
		f.runCommand(ExitFailure, "watch member-1/0 --cursor 1:0 --timeout 3s")
	})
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
			f.requireOutput(ExitSuccess, command+formatTime(f.network.Genesis.SlotEnd(2)), "<Ntry>")
			f.requireOutput(ExitUnknownOutcome, command+formatTime(f.network.Genesis.SlotEnd(3)), "disputed")
		}
		f.advanceBeyondProofs()
	}
}
