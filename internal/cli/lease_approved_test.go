package cli

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestExportWhoseApprovedFileIsInFlightElsewherePaysNothingAgain(t *testing.T) {
	for _, lifetime := range []string{"6m", "168h"} {
		t.Run(lifetime, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			f.requireWaitForLease(changedFiles["UETR"][1], flags)
			apitest.AssertEqual(t, "error", f.sendMessage(changedFiles["UETR"][0], flags+" --expires-in "+lifetime, true), nil)
			f.runCommand(ExitFailure, "pay "+f.writeFile(changedFiles["UETR"][1])+flags)
			f.requirePaidAmount(900_00)
		})
	}
}

// approveFile returns the path of the output of "marrow tx approve" for the document at path.
func (f *reportingFixture) approveFile(path string, holder *types.PrivateKey) string {
	var approved bytes.Buffer
	testnet.Must(0, runOffline(f.T, func(a *app) *cobra.Command {
		command := a.newApproveCommand()
		a.stdout = &approved
		a.addCommonFlags(command.Flags())
		return command
	}, path+" --key "+f.writeKey(holder)+" --genesis "+f.writeGenesisFile()))
	return f.writeFile(approved.Bytes())
}

func TestHoldersApproveTheLeaseOfAFile(t *testing.T) {
	first, second, paymentKey := types.NewKeyFromSeed([32]byte{1}), types.NewKeyFromSeed([32]byte{2}), types.NewKeyFromSeed([32]byte{3})
	keyPath := t.TempDir() + "/threshold.key"
	testnet.Must(0, runOffline(t, (*app).newCombineKeysCommand,
		keyPath+" --threshold 2 --holder "+first.PublicKey().String()+" --holder "+second.PublicKey().String()))
	for name, hasCopies := range map[string]bool{"one file": false, "two copies": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithGenesis(t, func(genesis *types.Genesis) {
				makeGenesisUnique(genesis)
				genesis.Members[0].OwnerKey = testnet.Must(readThresholdKey(keyPath)).PublicKey()
				genesis.Members[0].PaymentKeys = []types.PublicKey{paymentKey.PublicKey()}
			})
			f.network.FinalizeBlockAfter(time.Hour, nil)
			f.network.StartFinalizing()
			request := f.signFile(f.writeFile(formatRow("2027-01", "")), " --text-ids --key "+keyPath)
			paths := f.approveFile(f.approveFile(request, first), second)
			if hasCopies {
				paths = f.approveFile(request, first) + " " + f.approveFile(request, second)
			}
			f.requireOutput(ExitFailure, "submit "+f.approveFile(request, first), "1 of the 2 required holders")
			f.requireWaitForLease(formatRow("Jan-27", ""), " --key "+f.writeKey(paymentKey))
			apitest.AssertEqual(t, "error", f.submitFile(paths), nil)
			f.requirePaidAmount(900_00)
		})
	}
}

func TestRefusedApprovedFileReleasesItsLease(t *testing.T) {
	checkReleaseAfterRefusal(t, " --expires-in 1h")
}

func TestPrunedLeaseOfAnApprovedFileBlocksNoOtherFile(t *testing.T) {
	f, flags := newPayingFixture(t)
	var leaseID atomic.Value
	var isPruned atomic.Bool
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if isLeaseSubmission(r) {
			leaseID.CompareAndSwap(nil, readSubmittedID(r))
		}
		node.ServeHTTP(w, r)
	})
	f.failRequests("/v1/outcomes", func(r *http.Request) *client.Problem {
		if id, _ := leaseID.Load().(string); isPruned.Load() && slices.Contains(strings.Split(string(peekBody(r)), `"`), id) {
			return client.NewProblem(client.CodePruned, "block 1 is pruned")
		}
		return nil
	})
	apitest.AssertEqual(t, "error of the first file", f.sendMessage(formatRow("1001", ""), flags+" --expires-in 100h", true), nil)
	isPruned.Store(true)
	apitest.AssertEqual(t, "error of tx submit", f.sendMessage(formatRow("1002", ""), flags+" --expires-in 100h", true), nil)
	apitest.AssertEqual(t, "error of pay", f.sendMessage(formatRow("1003", ""), flags, false), nil)
	f.requirePaidAmount(3 * 900_00)
}

func TestApprovedFileIsCheckedAgainAfterItsLeaseHasExpired(t *testing.T) {
	for otherID, expectedAmount := range map[string]uint64{"Jan-27": 900_00, "Feb-27": 2 * 900_00} {
		t.Run(otherID, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			flags += " --text-ids"
			f.runBeforeRequest(isPaymentSubmission, func(other *reportingFixture) {
				f.network.FinalizeBlockAfter(leaseDuration+time.Second, nil)
				testnet.Must(0, other.sendMessage(formatRow(otherID, ""), flags, false))
			})
			t.Log(f.sendMessage(formatRow("2027-01", ""), flags+" --expires-in 1h", true))
			f.requirePaidAmount(expectedAmount)
		})
	}
}

func TestSettledApprovedFileSendsNoReleaseAndBlocksNoOtherFile(t *testing.T) {
	f, flags := newPayingFixture(t)
	var releaseCount atomic.Int32
	f.failRequests("/v1/transactions", func(r *http.Request) *client.Problem {
		if strings.HasSuffix(readSubmittedID(r), releaseSuffix) {
			releaseCount.Add(1)
		}
		return nil
	})
	testnet.Must(0, f.sendMessage(formatRow("tx-1", ""), flags+" --expires-in 1h", true))
	apitest.AssertEqual(t, "the count of releases", releaseCount.Load(), 0)
	similar := bytes.Replace(testPayment{endToEndID: "INV-1", transactionID: "tx-1"}.formatPacs008(), []byte("900.00"), []byte("1.00"), 1)
	f.runCommand(ExitSuccess, "pay --timeout 20s "+f.writeFile(similar)+flags)
	f.requirePaidAmount(901_00)
}

// The lease and the payment each take less than the timeout, and together more.
func TestFinalLeaseRestartsTheTimeout(t *testing.T) {
	const timeout = 10 * time.Second
	f, _ := newPayingFixture(t)
	var submissionCount atomic.Int32
	f.failRequests("/v1/transactions", func(*http.Request) *client.Problem {
		if submissionCount.Add(1) <= 2 {
			time.Sleep(timeout / 2)
		}
		return nil
	})
	apitest.AssertEqual(t, "error", f.runTransfer("--id inv-1 --timeout "+timeout.String()), nil)
}

// No lookup of a single pruned ID is answered before a second one has arrived.
func TestPrunedLeasesAreLookedUpConcurrently(t *testing.T) {
	f, flags := newPayingFixture(t)
	prunedIDs := formatLeaseIDs(f.network.Genesis.Hash(), computeApprovalWindow(f.network.Now().Add(48*time.Hour)), 0, approvalRootCount-1)
	var singleIDs sync.Map
	var singleCount atomic.Int32
	hasTwoLookups := make(chan struct{})
	f.failRequests("/v1/outcomes", func(r *http.Request) *client.Problem {
		var query client.LookupRequest
		testnet.Must(0, json.Unmarshal(peekBody(r), &query))
		if !slices.ContainsFunc(query.IDs, func(id string) bool { return slices.Contains(prunedIDs, id) }) {
			return nil
		}
		if len(query.IDs) == 1 {
			if _, isRetry := singleIDs.LoadOrStore(query.IDs[0], true); !isRetry && singleCount.Add(1) == 2 {
				close(hasTwoLookups)
			}
			select {
			case <-hasTwoLookups:
			case <-r.Context().Done():
			}
		}
		return client.NewProblem(client.CodePruned, "block 1 is pruned")
	})
	f.runCommand(ExitSuccess, "pay --timeout 20s "+f.writeFile(formatRow("1001", ""))+flags)
}
