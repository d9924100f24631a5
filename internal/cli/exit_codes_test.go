package cli

import (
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
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// writeSigned returns the path of a document for 'tx submit'.
func (f *reportingFixture) writeSigned(transfers ...types.Transfer) string {
	document := testnet.Must(newTransactionDocument(f.network.Genesis, f.network.SignWithLifetime(time.Minute, transfers...)))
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
			f.runCommand(ExitSuccess, submit)
			keyFlag := f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
				if r.URL.Path != failure.path {
					node.ServeHTTP(w, r)
					return
				}
				problem := client.NewProblem(failure.code, "refused")
				w.WriteHeader(problem.Status)
				_ = json.NewEncoder(w).Encode(problem)
			})
			f.runCommand(ExitUnknownOutcome, submit)
			f.runCommand(ExitUnknownOutcome, "receipt member-0 a")
			f.runCommand(ExitUnknownOutcome, "pay "+f.writeFile([]byte("id,to,amount\na,member-1/0,1.00\n"))+keyFlag)
			f.requireOutput(ExitUnknownOutcome, "transfer --json --id a --to member-1 --amount 1"+keyFlag, `"status": "unknown"`)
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
		a.isJSON = isJSON
		command := a.newSubmitCommand()
		command.SetContext(t.Context())
		apitest.AssertEqual(t, "exit code", getExitCode(command.RunE(command, []string{path})), ExitUnknownOutcome)
	}
	f.requirePaidAmount(2)
}

func TestNewCheckpointDoesNotEndAWatch(t *testing.T) {
	f := newReportingFixture(t)
	f.settleAt(f.network.Now(), "first")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var watching *connection
	a := f.newApp(writerFunc(func(data []byte) (int, error) {
		watching.config.OnCheckpoint(new(verify.Checkpoint))
		if watching.timer.Stop() {
			t.Error("a checkpoint has started the timeout of a watch without --timeout")
		}
		cancel()
		return len(data), nil
	}))
	a.isJSON = true
	err := a.callNodes(ctx, func(ctx context.Context, c *connection) error {
		// With --checkpoint, the user's checkpoint file is not written.
		watching, a.checkpointPath = c, "checkpoint.json"
		return a.watchEntries(ctx, c, types.SelectMember("member-1"), "")
	})
	apitest.AssertEqual(t, "error", err, nil)
}

type writerFunc func(data []byte) (int, error)

func (w writerFunc) Write(data []byte) (int, error) { return w(data) }

func TestZeroTimeIsNotAnOpenEnd(t *testing.T) {
	f := newReportingFixture(t)
	for _, flags := range []string{"--to 0001-01-01T00:00:00Z", "--to 0001-01-01", "--day 0000-12-31"} {
		f.requireOutput(ExitUsage, "statement member-1/0 "+flags, "0001-01-01")
	}
	f.runCommand(ExitSuccess, "statement member-1/0 --from 0001-01-01")
}

func TestGenesisIsNeverTakenFromALoopbackNode(t *testing.T) {
	f := newReportingFixture(t)
	a := f.newApp(fullDisk{})
	a.genesisPath = ""
	err := a.callWithGenesis(t.Context(), func(context.Context, *connection) error { return nil })
	apitest.AssertEqual(t, "exit code", getExitCode(err), ExitUsage)
}

func TestHaltedNodeWithoutAReportServesEarlierReceipts(t *testing.T) {
	f := newReportingFixture(t)
	f.settleAt(f.network.Now(), "first")
	f.node.HaltOnFork(2)
	f.requireOutput(ExitSuccess, "receipt member-0 first --timeout 10s", "Receipt verified")
}

func TestRemovedKeyNeverDeniesASettledFile(t *testing.T) {
	f := newReportingFixture(t)
	f.network.StartFinalizing()
	oldKeyFlag, newKeyPath := " --key "+f.writeKey(f.network.MemberKeys[0]), f.writeKey(f.network.DeriveKey("owner", 0))
	pay := "pay " + f.writeFile([]byte("id,to,amount\nrent,member-1/0,5.00\n"))
	f.runCommand(ExitSuccess, pay+oldKeyFlag)
	f.runCommand(ExitSuccess, "member keys --new-owner-key "+newKeyPath+oldKeyFlag)
	f.requireOutput(ExitUnknownOutcome, pay+oldKeyFlag, "with a current key")
	f.runCommand(ExitSuccess, pay+" --key "+newKeyPath)
	f.requirePaidAmount(5_00)

	repay := f.newApp(io.Discard).newRepayCommand()
	repay.SetContext(t.Context())
	directory := t.TempDir()
	testnet.Must(0, os.Rename(f.writeGenesisFile(), filepath.Join(directory, home.GenesisFile)))
	testnet.Must(0, repay.ParseFlags(strings.Fields(oldKeyFlag)))
	apitest.AssertEqual(t, "exit code of repay", getExitCode(repay.RunE(repay, []string{directory})), ExitUnknownOutcome)
}
