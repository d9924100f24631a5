package cli

import (
	"bytes"
	"context"
	"crypto"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// peekBody returns the body of request without consuming it.
func peekBody(request *http.Request) []byte {
	body := testnet.Must(io.ReadAll(request.Body))
	request.Body = io.NopCloser(bytes.NewReader(body))
	return body
}

// readSubmittedID returns the first ID that request submits, or "".
func readSubmittedID(request *http.Request) string {
	if request.URL.Path != "/v1/transactions" {
		return ""
	}
	var submission client.SubmitRequest
	testnet.Must(0, json.Unmarshal(peekBody(request), &submission))
	return testnet.Must(types.DecodeTransaction(submission.Transactions[0])).Transfers[0].ID
}

func isLeaseSubmission(request *http.Request) bool {
	return strings.HasPrefix(readSubmittedID(request), "#lease-")
}

func isPaymentSubmission(request *http.Request) bool {
	return readSubmittedID(request) != "" && !isLeaseSubmission(request)
}

// runBeforeRequest delays the first request that matches until run has returned. run gets a fixture with
// a direct connection and without the in-flight lists, like another machine.
func (f *reportingFixture) runBeforeRequest(matches func(*http.Request) bool, run func(other *reportingFixture)) {
	other := &reportingFixture{f.T, f.network, &apitest.Node{URL: f.node.URL}}
	var hasRun atomic.Bool
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if matches(r) && !hasRun.Swap(true) {
			f.removeInFlightLists()
			run(other)
		}
		node.ServeHTTP(w, r)
	})
	f.Cleanup(func() { apitest.AssertEqual(f.T, "the match of a request", hasRun.Load(), true) })
}

func (f *reportingFixture) removeInFlightLists() {
	for _, path := range testnet.Must(filepath.Glob(testnet.Must(locateInFlightPrefix(f.network.Genesis, "member-0")) + "*")) {
		testnet.Must(0, os.Remove(path))
	}
}

func TestChangedFileWaitsForARunOnAnotherMachine(t *testing.T) {
	for name, files := range changedFiles {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			flags += " --text-ids"
			f.runBeforeRequest(isPaymentSubmission, func(other *reportingFixture) {
				for _, isOffline := range []bool{false, true} {
					if err := other.sendMessage(files[1], flags+" --timeout 500ms", isOffline); err == nil {
						t.Errorf("offline %v: the changed file is paid, expected a wait", isOffline)
					}
				}
			})
			f.runCommand(ExitSuccess, "pay "+f.writeFile(files[0])+flags)
			f.requirePaidAmount(900_00)
		})
	}
}

func TestRunRefusesARowThatHasSettledBetweenItsCheckAndItsLease(t *testing.T) {
	for name, files := range changedFiles {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			flags += " --text-ids"
			f.runBeforeRequest(func(r *http.Request) bool { return readSubmittedID(r) != "" }, func(other *reportingFixture) {
				testnet.Must(0, other.sendMessage(files[0], flags, false))
			})
			f.runCommand(ExitFailure, "pay "+f.writeFile(files[1])+flags)
			f.requirePaidAmount(900_00)
		})
	}
}

func TestLeaseIsFoundBelowAUsedRootAndInALaterWindow(t *testing.T) {
	f, flags := newPayingFixture(t)
	files, command := changedFiles["date"], "pay --text-ids"+flags+" "
	f.network.FinalizeBlockAfter(f.network.Now().Truncate(leaseDuration).Add(2*leaseDuration-time.Minute).Sub(f.network.Now()), nil)
	f.useLeaseIDs(formatLeaseIDs(f.network.Genesis.Hash(), computeLeaseWindow(f.network.Now()), appendSequence(nil, 0, leaseRootCount)...))
	f.abandonRun(command + f.writeFile(files[0]))
	f.removeInFlightLists()
	f.network.FinalizeBlockAfter(2*time.Minute, nil)
	f.requireOutput(ExitUnknownOutcome, command+f.writeFile(files[1])+" --timeout 2s", "another run has the lease")
	f.runCommand(ExitSuccess, command+f.writeFile(formatRow("1001", "")))
	// The repeat of the file releases the lease of its first run too.
	f.runCommand(ExitSuccess, command+f.writeFile(files[0]))
	rows := "id,to,amount\n"
	for number := range 2000 {
		rows += fmt.Sprintf("%d,member-1,0.01\n", 100_000+number)
	}
	f.abandonRun(command + f.writeFile([]byte(rows)))
	f.runCommand(ExitSuccess, command+f.writeFile([]byte(rows)))
	f.runCommand(ExitSuccess, command+f.writeFile(formatRow("1002", ""))+" --timeout 20s")
	f.requirePaidAmount(3*900_00 + 2000)
}

func TestSignaturesExpireWithTheLease(t *testing.T) {
	f, _ := newPayingFixture(t)
	for lifetime, expectedErr := range map[time.Duration]error{time.Second: client.ErrMaxExpiry, 2 * time.Minute: nil} {
		signer, maxExpiry := &recordingSigner{PrivateKey: f.network.MemberKeys[0]}, f.network.Now().Add(lifetime)
		_, err := f.node.Client.PayUntil(t.Context(), signer, []types.Transfer{apitest.NewTransfer(lifetime.String(), 1)}, maxExpiry, nil)
		hasExpiry := bytes.Contains(signer.message, binary.BigEndian.AppendUint64(nil, uint64(maxExpiry.UnixMilli())))
		if !errors.Is(err, expectedErr) || hasExpiry != (expectedErr == nil) {
			t.Errorf("with a lifetime of %v, error is %v and the signed message is %x, expected %v", lifetime, err, signer.message, expectedErr)
		}
	}
	f.requirePaidAmount(1)
}

// recordingSigner keeps the last message that it has signed.
type recordingSigner struct {
	*types.PrivateKey
	message []byte
}

func (s *recordingSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	s.message = message
	return s.PrivateKey.Sign(random, message, options)
}

func TestLeaseWithoutAReleaseEndsOnceItsIDsAreFinal(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.abandonRun("pay " + f.writeFile(formatRow("1001", "")) + flags)
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("1001", 900_00)))
	f.runCommand(ExitSuccess, "pay --timeout 10s "+f.writeFile(bytes.Replace(
		testPayment{endToEndID: "INV-1", transactionID: "1001"}.formatPacs008(), []byte("900.00"), []byte("1.00"), 1))+flags)
	f.requirePaidAmount(901_00)
}

func TestRepeatOfAFinalFileReleasesItsLease(t *testing.T) {
	f, flags := newPayingFixture(t)
	command := "pay " + f.writeFile(formatRow("1001", "")) + flags
	f.abandonRun(command)
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("1001", 900_00)))
	f.runBeforeRequest(func(r *http.Request) bool { return strings.HasSuffix(readSubmittedID(r), releaseSuffix) }, func(*reportingFixture) {})
	f.runCommand(ExitSuccess, command)
}

// Otherwise each waiting run would make the next one wait until its lease is too old as well.
func TestLeaseThatIsTooOldToSignIsReleased(t *testing.T) {
	f, flags := newPayingFixture(t)
	path := f.writeFile(formatRow("1001", ""))
	var releaseCount atomic.Int32
	f.failRequests("/v1/transactions", func(r *http.Request) *client.Problem {
		if strings.HasSuffix(readSubmittedID(r), releaseSuffix) {
			releaseCount.Add(1)
		}
		return nil
	})
	testnet.Must(0, runOffline(t, func(a *app) *cobra.Command {
		command := a.newPayCommand()
		a.addCommonFlags(command.Flags())
		command.RunE = func(*cobra.Command, []string) error {
			return a.callWithGenesis(t.Context(), func(ctx context.Context, c *connection) error {
				run := testnet.Must(a.preparePayments(ctx, c, &payFlags{paymentFile: paymentFile{path: path}}, f.network.MemberKeys[0]))
				run.leases.held.receipt.BlockTime = f.network.Now().Add(-leaseDuration)
				return run.sendRemaining(ctx)
			})
		}
		return command
	}, path+flags+" --node "+f.node.URL+" --genesis "+f.writeGenesisFile()))
	apitest.AssertEqual(t, "the count of submissions with a release", releaseCount.Load(), 2)
	f.requirePaidAmount(900_00)
}

func TestRunThatIsInterruptedWhileItsLeaseIsInFlightReleasesIt(t *testing.T) {
	f, flags := newPayingFixture(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if ctx.Err() == nil && isLeaseSubmission(r) {
			interrupt()
			w, r = httptest.NewRecorder(), r.WithContext(t.Context())
		}
		node.ServeHTTP(w, r)
	})
	err := runOffline(t, func(a *app) *cobra.Command {
		command := a.newPayCommand()
		a.addCommonFlags(command.Flags())
		command.PersistentPreRun = func(*cobra.Command, []string) { command.SetContext(ctx) }
		return command
	}, f.writeFile(changedFiles["number"][0])+flags+" --text-ids --node "+f.node.URL+" --genesis "+f.writeGenesisFile())
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v, expected a cancellation", err)
	}
	f.runCommand(ExitSuccess, "pay --timeout 10s "+f.writeFile(changedFiles["number"][1])+flags)
	f.requirePaidAmount(900_00)
}
