package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/genesiscmd"
	"marlowe.example/marrow/internal/cli/paycmd"
	"marlowe.example/marrow/internal/cli/querycmd"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// writeSigned returns the path of a document for 'tx submit'.
func (f *reportingFixture) writeSigned(transfers ...types.Transfer) string {
	document := testnet.Must(submit.NewTransactionDocument(f.network.Genesis, f.network.SignWithLifetime(time.Minute, transfers...)))
	return f.writeFile(testnet.Must(json.Marshal(document)))
}

func TestNodeErrorNeverDeniesASettledTransfer(t *testing.T) {
	for name, failure := range map[string]struct {
		path string
		code client.Code
	}{
		"pruned ID": {"/v1/outcomes", client.CodePruned}, "wrong token": {"/v1/status", client.CodeUnauthorized},
		"wrong path": {"/v1/status", client.CodeNotFound}, "foreign host": {"/v1/outcomes", client.CodeForbiddenOrigin},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReportingFixture(t)
			f.network.StartFinalizing()
			submit := "submit " + f.writeSigned(apitest.NewTransfer("a", 1_00))
			f.runCommand(app.ExitSuccess, submit)
			keyFlag := f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
				if r.URL.Path != failure.path {
					node.ServeHTTP(w, r)
					return
				}
				problem := client.NewProblem(failure.code, "refused")
				w.WriteHeader(problem.Status)
				_ = json.NewEncoder(w).Encode(problem)
			})
			f.runCommand(app.ExitUnknownOutcome, submit)
			f.runCommand(app.ExitUnknownOutcome, "receipt member-0 a")
			f.runCommand(app.ExitUnknownOutcome, "pay "+f.writeFile([]byte("id,to,amount\na,member-1/0,1.00\n"))+keyFlag)
			f.requireOutput(app.ExitUnknownOutcome, "transfer --json --id a --to member-1 --amount 1"+keyFlag, `"status": "unknown"`)
		})
	}
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestOutputErrorNeverDeniesSettledTransfers(t *testing.T) {
	f := newReportingFixture(t)
	f.network.StartFinalizing()
	path := f.writeSigned(apitest.NewTransfers("a", 2)...)
	for _, isJSON := range []bool{false, true} {
		a := f.newApp(fullDisk{})
		a.IsJSON = isJSON
		command := paycmd.NewSubmitCommand(a)
		command.SetContext(t.Context())
		apitest.AssertEqual(t, "exit code", app.GetExitCode(command.RunE(command, []string{path})), app.ExitUnknownOutcome)
	}
	f.requirePaidAmount(2)
}

func TestNewCheckpointDoesNotEndAWatch(t *testing.T) {
	f := newReportingFixture(t)
	f.settleAt(f.network.Now(), "first")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var watching *app.Connection
	a := f.newApp(writerFunc(func(data []byte) (int, error) {
		watching.Config.OnCheckpoint(new(verify.Checkpoint))
		if watching.Timer.Stop() {
			t.Error("a checkpoint has started the timeout of a watch without --timeout")
		}
		cancel()
		return len(data), nil
	}))
	a.IsJSON = true
	err := a.CallNodes(ctx, func(ctx context.Context, c *app.Connection) error {
		// With --checkpoint, the user's checkpoint file is not written.
		watching, a.CheckpointPath = c, "checkpoint.json"
		return querycmd.WatchEntries(ctx, a, c, types.SelectMember("member-1"), "", true)
	})
	apitest.AssertEqual(t, "error", err, nil)
}

type writerFunc func(data []byte) (int, error)

func (w writerFunc) Write(data []byte) (int, error) { return w(data) }

func TestZeroTimeIsNotAnOpenEnd(t *testing.T) {
	f := newReportingFixture(t)
	for _, flags := range []string{"--to 0001-01-01T00:00:00Z", "--to 0001-01-01", "--day 0000-12-31"} {
		f.requireOutput(app.ExitUsage, "statement member-1/0 "+flags, "0001-01-01")
	}
	f.runCommand(app.ExitSuccess, "statement member-1/0 --from 0001-01-01")
}

func TestGenesisIsNeverTakenFromALoopbackNode(t *testing.T) {
	f := newReportingFixture(t)
	a := f.newApp(fullDisk{})
	a.GenesisPath = ""
	err := a.CallWithGenesis(t.Context(), func(context.Context, *app.Connection) error { return nil })
	apitest.AssertEqual(t, "exit code", app.GetExitCode(err), app.ExitUsage)
}

func TestHaltedNodeWithoutAReportServesEarlierReceipts(t *testing.T) {
	f := newReportingFixture(t)
	f.settleAt(f.network.Now(), "first")
	f.node.HaltOnFork(2)
	f.requireOutput(app.ExitSuccess, "receipt member-0 first", "Receipt verified")
}

func TestRemovedKeyNeverDeniesASettledFile(t *testing.T) {
	f := newReportingFixture(t)
	f.network.StartFinalizing()
	oldKeyFlag, newKeyPath := " --key "+f.writeKey(f.network.MemberKeys[0]), f.writeKey(f.network.DeriveKey("owner", 0))
	pay := "pay " + f.writeFile([]byte("id,to,amount\nrent,member-1/0,5.00\n"))
	f.runCommand(app.ExitSuccess, pay+oldKeyFlag)
	f.runCommand(app.ExitSuccess, "member keys --new-owner-key "+newKeyPath+oldKeyFlag)
	f.requireOutput(app.ExitUnknownOutcome, pay+oldKeyFlag, "with a current key")
	f.runCommand(app.ExitSuccess, pay+" --key "+newKeyPath)
	f.requirePaidAmount(5_00)

	repay := genesiscmd.NewRepayCommand(f.newApp(io.Discard))
	repay.SetContext(t.Context())
	directory := t.TempDir()
	testnet.Must(0, os.Rename(f.writeGenesisFile(), filepath.Join(directory, home.GenesisFile)))
	testnet.Must(0, repay.ParseFlags(strings.Fields(oldKeyFlag)))
	apitest.AssertEqual(t, "exit code of repay", app.GetExitCode(repay.RunE(repay, []string{directory})), app.ExitUnknownOutcome)
}

func TestNoFailureReportsASettledPaymentAsUnpaid(t *testing.T) {
	answerWith := func(status int, body string) func(*reportingFixture) {
		return func(f *reportingFixture) {
			f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
				if r.URL.Path == "/v1/status" {
					node.ServeHTTP(w, r)
					return
				}
				w.WriteHeader(status)
				_, _ = io.WriteString(w, body)
			})
		}
	}
	for name, failure := range map[string]struct {
		breakNode    func(*reportingFixture)
		key, flags   string
		lacksFiles   bool
		expectedCode int
	}{
		"502":                {breakNode: answerWith(http.StatusBadGateway, "<html>"), flags: " --timeout 300ms", expectedCode: app.ExitUnknownOutcome},
		"504":                {breakNode: answerWith(http.StatusGatewayTimeout, "<html>"), flags: " --timeout 300ms", expectedCode: app.ExitUnknownOutcome},
		"404 of a proxy":     {breakNode: answerWith(http.StatusNotFound, "<html>"), expectedCode: app.ExitUnknownOutcome},
		"page of a proxy":    {breakNode: answerWith(http.StatusOK, "<html>"), expectedCode: app.ExitUnknownOutcome},
		"stopped node":       {breakNode: func(f *reportingFixture) { f.node.Stop() }, flags: " --timeout 300ms", expectedCode: app.ExitUnknownOutcome},
		"unavailable token":  {key: "pkcs11:token=absent?module-path=/absent/module.so&pin-value=1234", expectedCode: app.ExitUnknownOutcome},
		"malformed URI":      {key: "pkcs11:token", expectedCode: app.ExitUsage},
		"missing key file":   {key: "/absent/member.key", expectedCode: app.ExitUsage},
		"missing token file": {flags: " --token-file /absent/api.token", expectedCode: app.ExitUsage},
		"missing checkpoint": {flags: " --checkpoint /absent/checkpoint.json", expectedCode: app.ExitUsage},
		"missing input file": {lacksFiles: true, expectedCode: app.ExitUsage},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReportingFixture(t)
			hold := f.network.NewOpenPayment(types.ItemHold, "hold", 1_00, 1000)
			f.network.FinalizeItems(apitest.NewTransfer("rent", 1_00), hold, types.NewAccept("member-1", "member-0", "hold", 1))
			f.network.FinalizeItems(types.NewReturn(apitest.NewTransfer("rent", 1_00), 1))
			payerFlag, payeeFlag := " --key "+cmp.Or(failure.key, f.writeKey(f.network.MemberKeys[0])), " --key "+cmp.Or(failure.key, f.writeKey(f.network.MemberKeys[1]))
			paths := []string{f.writeFile([]byte("id,to,amount\nrent,member-1/0,1.00\n")), f.writeFile([]byte("hold\n")), f.writeSigned(apitest.NewTransfer("rent", 1_00))}
			var commandLines []string
			if failure.lacksFiles {
				for _, path := range paths {
					testnet.Must(0, os.Remove(path))
				}
			} else {
				commandLines = []string{"transfer --id rent --to member-1 --amount 1" + payerFlag, "return member-0 rent" + payeeFlag,
					"accept member-0 hold" + payeeFlag, "reject member-0 hold --reason AC04" + payeeFlag, "cancel hold" + payerFlag}
			}
			commandLines = append(commandLines, "pay "+paths[0]+payerFlag, "accept member-0 --ids-file "+paths[1]+payeeFlag)
			if failure.key == "" {
				commandLines = append(commandLines, "submit "+paths[2])
			}
			if failure.breakNode != nil {
				failure.breakNode(f)
				commandLines = append(commandLines, "receipt member-0 rent")
			}
			for _, commandLine := range commandLines {
				f.runCommand(failure.expectedCode, commandLine+failure.flags)
			}
		})
	}
}
