package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/governancecmd"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/cli/nodecmd"
	"marlowe.example/marrow/internal/cli/paycmd"
	"marlowe.example/marrow/internal/cli/proofcmd"
	"marlowe.example/marrow/internal/cli/querycmd"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/payment/statement"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// reportingFixture runs the reading commands in the test's process, against one node.
type reportingFixture struct {
	*testing.T
	network *apitest.Network
	node    *apitest.Node
}

func newReportingFixture(t *testing.T) *reportingFixture { return newFixtureWithGenesis(t, nil) }

func newFixtureWithGenesis(t *testing.T, edit func(*types.Genesis)) *reportingFixture {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{UseRealBLS: true, Stakes: []uint64{1000_00, 1000_00}, Edit: edit})
	return &reportingFixture{t, network, network.AddNode(apitest.Options{})}
}

// settleAt finalizes, at blockTime, a payment from member-0/2 and one between two accounts of member-0.
func (f *reportingFixture) settleAt(blockTime time.Time, id string) {
	transaction := types.Transaction{Member: "member-0", Expiry: blockTime.Add(time.Minute), Transfers: []types.Transfer{
		{ID: id, From: testnet.NewAccount(0, 2), To: testnet.NewAccount(1, 3), Amount: 100},
		{ID: id + "-internal", From: testnet.NewAccount(0, 1), To: testnet.NewAccount(0, 3), Amount: 7},
	}}
	f.network.FinalizeBlockAfter(blockTime.Sub(f.network.Now()), nil, f.network.SignTransaction(f.network.MemberKeys[0], transaction))
}

// writeGenesisFile returns the path of the network's genesis.
func (f *reportingFixture) writeGenesisFile() string {
	return f.writeFile(testnet.Must(json.Marshal(f.network.Genesis)))
}

// newApp returns the state of a command for the fixture's node.
func (f *reportingFixture) newApp(stdout io.Writer) *app.App {
	return &app.App{Printer: app.Printer{Stdout: stdout, Stderr: io.Discard}, NodeURLs: []string{f.node.URL}, GenesisPath: f.writeGenesisFile()}
}

// runCommand returns the standard output of commandLine, followed by its error.
func (f *reportingFixture) runCommand(expectedCode int, commandLine string) string {
	f.Helper()
	code, output := f.executeCommand(commandLine)
	if code != expectedCode {
		f.Fatalf("%s: exit code is %d, expected %d\n%s", commandLine, code, expectedCode, output)
	}
	return output
}

// runUntilTimeout is runCommand for a command that changes nothing, and that only its --timeout ends. While the timeout
// comes before minCount copies of expectedText, it repeats the command with a longer one.
func (f *reportingFixture) runUntilTimeout(expectedCode int, commandLine, expectedText string, minCount int) string {
	f.Helper()
	for timeout := 2 * time.Second; ; timeout *= 4 {
		code, output := f.executeCommand(commandLine + " --timeout " + timeout.String())
		isIncomplete := strings.Count(output, expectedText) < minCount
		if code == expectedCode && !isIncomplete {
			return output
		}
		if timeout > time.Minute || !isIncomplete || (code != expectedCode && !strings.Contains(output, "timed out after")) {
			f.Fatalf("%s: exit code is %d, expected %d and %d of %q\n%s", commandLine, code, expectedCode, minCount, expectedText, output)
		}
	}
}

// executeCommand is runCommand for any exit code.
func (f *reportingFixture) executeCommand(commandLine string) (exitCode int, _ string) {
	var output bytes.Buffer
	a, root := &app.App{Printer: app.Printer{Stdout: &output, Stderr: io.Discard}}, &cobra.Command{SilenceErrors: true, SilenceUsage: true}
	a.AddCommonFlags(root.PersistentFlags())
	root.AddCommand(querycmd.NewBalanceCommand(a), querycmd.NewStatementCommand(a), querycmd.NewWatchCommand(a), querycmd.NewReceiptCommand(a), querycmd.NewBlockCommand(a),
		keycmd.NewKeysCommand(a), querycmd.NewStatusCommand(a), governancecmd.NewMemberCommand(a), governancecmd.NewValidatorCommand(a), proofcmd.NewEvidenceCommand(a), paycmd.NewTransferCommand(a), paycmd.NewPayCommand(a), paycmd.NewSubmitCommand(a), governancecmd.NewProposalCommand(a),
		paycmd.NewReturnCommand(a), paycmd.NewAcceptCommand(a), paycmd.NewRejectCommand(a), paycmd.NewCancelCommand(a),
		querycmd.NewHoldsCommand(a), querycmd.NewQueueCommand(a))
	root.SetArgs(append(strings.Fields(commandLine), "--node", f.node.URL, "--genesis", f.writeGenesisFile()))
	if err := root.ExecuteContext(f.Context()); err != nil {
		return app.GetExitCode(err), output.String() + err.Error()
	}
	return app.ExitSuccess, output.String()
}

func (f *reportingFixture) requireOutput(expectedCode int, commandLine, expectedText string) {
	f.Helper()
	if output := f.runCommand(expectedCode, commandLine); !strings.Contains(output, expectedText) {
		f.Errorf("%s: output lacks %q:\n%s", commandLine, expectedText, output)
	}
}

func TestAnswersAboveAForkAreDisputed(t *testing.T) {
	f := newReportingFixture(t)
	var blockTimes []string
	for _, id := range []string{"first", "second", "forked"} {
		f.settleAt(f.network.Now(), id)
		blockTimes = append(blockTimes, app.FormatTime(f.network.Now()))
	}
	f.node.ForkReport.Store(new(types.ForkReport))
	f.node.HaltOnFork(3)
	for commandLine, expectedText := range map[string]string{
		"receipt member-0 forked": "forked: DISPUTED", "receipt member-0 forked --json": `"disputed": true`, "receipt member-0 absent": "absent: DISPUTED",
		"balance member-0/2": "DISPUTED", "balance member-0/* --csv": ",3,true", "balance member-0 --height 3 --json": `"disputed": true`,
		"statement member-0/2": "(DISPUTED), as of", "statement member-0/* --csv": "closing_disputed", "statement member-0/* --json": `"complete":false`,
		// The other branch's block 3 may be earlier than this one's.
		"statement member-0/2 --to " + blockTimes[2]: "(DISPUTED), as of",
		"watch member-0/*":                           "transfer (DISPUTED)", "watch member-0/0 --cursor latest": "from height 3 on",
		"block latest": "DISPUTED", "member list": "DISPUTED", "validator list": "DISPUTED", "evidence list": "DISPUTED",
	} {
		f.requireOutput(app.ExitUnknownOutcome, commandLine, expectedText)
	}
	for commandLine, expectedText := range map[string]string{
		"receipt member-0 second": "Receipt verified", "balance member-0/2 --height 2": "has 999998.00", "block 2": "Height",
		"statement member-0/* --to " + blockTimes[1]: "(complete)", "status": "DISPUTED: the blocks from height 3",
	} {
		f.requireOutput(app.ExitSuccess, commandLine, expectedText)
	}
}

func TestWildcardCoversEveryAccountOfAMember(t *testing.T) {
	f := newReportingFixture(t)
	f.settleAt(f.network.Now(), "first")
	f.settleAt(f.network.Now(), "second")
	f.requireOutput(app.ExitSuccess, "balance member-0/*", "member-0/* has 3999998.00 at height 2")
	f.requireOutput(app.ExitSuccess, "balance member-0/* --height 0", "member-0/* has 4000000.00 at height 0")
	f.requireOutput(app.ExitSuccess, "balance member-0/* --height 1 --csv", "member-0/1,999999.93,1,false\nmember-0/2,999999.00,1,false\nmember-0/3,1000000.07,1,false\n")
	f.requireOutput(app.ExitFailure, "balance member-0/* --height 3", "not finalized")
	f.requireOutput(app.ExitFailure, "receipt membr0 first", "no such member")
	f.requireOutput(app.ExitFailure, "watch membr0/*", "no such member")
	response := httptest.NewRecorder()
	f.node.Server.ServeHTTP(response, httptest.NewRequest(http.MethodGet, f.node.URL+"/v1/members/member-0/statement?format=csv", nil))
	apitest.AssertEqual(t, "the API's CSV", response.Body.String(), f.runCommand(app.ExitSuccess, "statement member-0/* --csv"))
	apitest.AssertEqual(t, "buffering by nginx", response.Header().Get("X-Accel-Buffering"), "no")
	apitest.AssertEqual(t, "watched entries", strings.Count(f.runUntilTimeout(app.ExitSuccess, "watch member-0/* --json", "\n", 4), "\n"), 4)
}

func TestDailyStatementsReconcileAcrossDaylightSavingChanges(t *testing.T) {
	// The clocks of Santiago skip midnight, and those of Havana repeat it.
	for _, zoneName := range []string{"Europe/London", "America/Santiago", "America/Havana"} {
		t.Run(zoneName, func(t *testing.T) {
			f, zone := newReportingFixture(t), testnet.Must(time.LoadLocation(zoneName))
			hourCounts := map[int]int{}
			for range 2 {
				_, change := f.network.Now().AddDate(0, 0, 5).In(zone).ZoneBounds()
				for _, hourCount := range f.reconcileDays(change) {
					hourCounts[hourCount]++
				}
			}
			apitest.AssertEqual(t, "whole days by their length in hours", hourCounts, map[int]int{23: 1, 24: 4, 25: 1})
		})
	}
}

// reconcileDays settles once per hour around change, and requires that the daily
// statements have each entry once. It returns the block counts of the three middle days.
func (f *reportingFixture) reconcileDays(change time.Time) (blockCounts []int) {
	var expectedIDs, ids []string
	var total querycmd.BalanceResult
	testnet.Must(0, json.Unmarshal([]byte(f.runCommand(app.ExitSuccess, "balance member-0/* --json")), &total))
	for hour := -52; hour < 52; hour++ {
		id := fmt.Sprint(change.Unix(), "/", hour)
		f.settleAt(change.Add(time.Duration(hour)*time.Hour+time.Minute), id)
		expectedIDs = append(expectedIDs, id, id+"-internal")
	}
	for dayOffset := -3; dayOffset <= 3; dayOffset++ {
		day := time.Date(change.Year(), change.Month(), change.Day()+dayOffset, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
		var statement struct {
			OpeningBalance string `json:"opening_balance"`
			Entries        []client.Entry
			client.StatementClosing
		}
		output := f.runCommand(app.ExitSuccess, fmt.Sprintf("statement member-0/* --json --day %s --time-zone %v", day, change.Location()))
		testnet.Must(0, json.Unmarshal([]byte(output), &statement))
		apitest.AssertEqual(f, "opening balance of "+day, statement.OpeningBalance, total.Balance)
		for _, entry := range statement.Entries {
			apitest.AssertEqual(f, "day of "+entry.ID, entry.BlockTime.In(change.Location()).Format(time.DateOnly), day)
			ids = append(ids, entry.ID)
		}
		total.Balance, blockCounts = statement.ClosingBalance, append(blockCounts, len(statement.Entries)/2)
		f.requireOutput(app.ExitSuccess, fmt.Sprint("balance member-0/* --height ", statement.ClosingHeight), "member-0/* has "+total.Balance)
	}
	apitest.AssertEqual(f, "IDs", ids, expectedIDs)
	return blockCounts[2:5]
}

func TestAmbiguousTimesAreRefused(t *testing.T) {
	f := newReportingFixture(t)
	f.requireOutput(app.ExitUsage, "statement member-0 --from 2027-10-31T01:30 --time-zone Europe/London", "occurs 2 times")
	f.requireOutput(app.ExitUsage, "statement member-0 --from 2027-03-28T01:30 --time-zone Europe/London", "occurs 0 times")
	f.requireOutput(app.ExitUsage, "statement member-0 --from 2027-03-28T17:00", "a time with its zone")
	instant := testnet.Must(statement.ParseTime("2027-03-28 17:00", testnet.Must(time.LoadLocation("Europe/London"))))
	apitest.AssertEqual(t, "cut-off time", app.FormatTime(instant), "2027-03-28T16:00:00.000Z")
}

func TestNextArchiveNodesFollowAnEmptyLine(t *testing.T) {
	f := newReportingFixture(t)
	f.editResponses("/v1/status", func(body string) string {
		var status client.Status
		testnet.Must(0, json.Unmarshal([]byte(body), &status))
		status.ArchiveNodes = &apitypes.ArchiveNodeList{NextNodes: []apitypes.ArchiveNode{{Member: "acme"}}}
		return string(testnet.Must(json.Marshal(status)))
	})
	var output bytes.Buffer
	command := nodecmd.NewArchiveCommand(f.newApp(&output))
	command.SetArgs([]string{"nodes"})
	if err := command.ExecuteContext(t.Context()); err != nil || !strings.Contains(output.String(), ".\n\nThis list takes effect") {
		t.Errorf("the error is %v, and the output:\n%s", err, &output)
	}
}
