package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// newLaggingFixture returns a fixture with the genesis of f, which has none of its blocks.
func (f *reportingFixture) newLaggingFixture() *reportingFixture {
	network := apitest.NewNetwork(f, testnet.Config{UseRealBLS: true, Stakes: []uint64{1000_00, 1000_00}, Edit: func(genesis *types.Genesis) {
		*genesis = *f.network.Genesis
	}})
	return &reportingFixture{f.T, network, network.AddNode(apitest.Options{})}
}

// serveOutdatedState answers member lists and lookups from height 0, unless the request has a minimum height.
func (f *reportingFixture) serveOutdatedState() {
	lagging := httputil.NewSingleHostReverseProxy(testnet.Must(url.Parse(f.newLaggingFixture().node.URL)))
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if (r.URL.Path == "/v1/members" || r.URL.Path == "/v1/outcomes") && r.Header.Get(client.MinHeightHeader) == "" {
			node = lagging
		}
		node.ServeHTTP(w, r)
	})
}

func TestLaggingNodeDeniesNoSettledTransfer(t *testing.T) {
	f := newReportingFixture(t)
	f.network.StartFinalizing()
	newKey := f.network.DeriveKey("acme", 0)
	founderKeyFlag, newKeyPath := " --key "+f.writeKey(f.network.MemberKeys[0]), f.writeKey(newKey)
	f.runCommand(app.ExitSuccess, "member admit acme --owner-key "+newKeyPath+" --key "+f.writeKey(f.network.CooperativeKey))
	newAccount, founderAccount := types.Account{Member: "acme"}, testnet.NewAccount(0, 0)
	writeSignedByNewMember := func(id string) string {
		signed := f.network.SignTransaction(newKey, types.Transaction{
			Member: "acme", Expiry: f.network.Now().Add(time.Minute), Transfers: []types.Transfer{{ID: id, From: newAccount, To: founderAccount, Amount: 1}},
		})
		return f.writeFile(testnet.Must(json.Marshal(testnet.Must(submit.NewTransactionDocument(f.network.Genesis, signed)))))
	}
	commands := []struct{ name, commandLine string }{
		{"transfer to a new member", "transfer --id a --to acme --amount 9" + founderKeyFlag},
		{"transfer by a new member", "transfer --id b --to member-0 --amount 1 --key " + newKeyPath},
		{"transfer between founders", "transfer --id c --to member-1 --amount 1" + founderKeyFlag},
		{"return to a founder", "return member-0 c --key " + f.writeKey(f.network.MemberKeys[1])},
		{"return to a new member", "return acme b" + founderKeyFlag},
		{"receipt of a new member", "receipt acme b"},
		{"submit to a new member", "submit " + f.writeSigned(types.Transfer{ID: "d", From: founderAccount, To: newAccount, Amount: 1})},
		{"submit by a new member", "submit " + writeSignedByNewMember("e")},
		{"submit of a numeric ID by a new member", "submit " + writeSignedByNewMember("123")},
		{"pay to a new member", "pay " + f.writeFile([]byte("id,to,amount\nrent,acme/0,5.00\n")) + founderKeyFlag},
	}
	for _, command := range commands {
		f.runCommand(app.ExitSuccess, command.commandLine)
	}
	f.advancePastLocalClock()
	f.serveOutdatedState()
	for _, command := range commands {
		t.Run(command.name, func(t *testing.T) {
			(&reportingFixture{t, f.network, f.node}).runCommand(app.ExitSuccess, command.commandLine)
		})
	}
	f.requireOutput(app.ExitFailure, "transfer --id f --to missing --amount 1"+founderKeyFlag, "does not exist")
	f.requireOutput(app.ExitUnknownOutcome, "return acme missing"+founderKeyFlag, "is unknown")
}

func TestRefusalWithoutACurrentBlockIsUnknown(t *testing.T) {
	f := newReportingFixture(t)
	keyFlag := f.editResponses("/v1/status", func(body string) string {
		var status client.Status
		testnet.Must(0, json.Unmarshal([]byte(body), &status))
		status.Time = status.Time.Add(f.network.Genesis.SlotDuration())
		return string(testnet.Must(json.Marshal(status)))
	})
	transfer := "transfer --json --to missing --amount 1" + keyFlag
	f.requireOutput(app.ExitUnknownOutcome, transfer+" --id a --timeout 3s", `"status": "unknown"`)
	// No earlier run can have paid a generated ID.
	f.runUntilTimeout(app.ExitFailure, transfer, `"status": "refused"`, 1)
}

func TestRemovedKeyDeniesNoSettledReturnOrRepeat(t *testing.T) {
	f := newReportingFixture(t)
	f.network.StartFinalizing()
	ownerKeyFlag, paymentKeyPath := " --key "+f.writeKey(f.network.MemberKeys[1]), f.writeKey(f.network.DeriveKey("payments", 0))
	paymentKeyFlag := " --json --key " + paymentKeyPath
	for _, id := range []string{"a", "b", "c"} {
		f.runCommand(app.ExitSuccess, "transfer --to member-1 --amount 1 --id "+id+" --key "+f.writeKey(f.network.MemberKeys[0]))
	}
	const transfer = "transfer --id fee --to member-0 --amount 0.25"
	f.runCommand(app.ExitSuccess, "member keys --add-payment-key "+paymentKeyPath+ownerKeyFlag)
	f.runCommand(app.ExitSuccess, "return member-0 a"+paymentKeyFlag)
	f.runCommand(app.ExitSuccess, "return member-0 b"+ownerKeyFlag)
	f.runCommand(app.ExitSuccess, transfer+ownerKeyFlag)
	f.runCommand(app.ExitSuccess, "member keys --remove-payment-key "+paymentKeyPath+ownerKeyFlag)

	f.requireOutput(app.ExitSuccess, "return member-0 a"+paymentKeyFlag, `"repeated": true`)
	f.requireOutput(app.ExitUnknownOutcome, "return member-0 b"+paymentKeyFlag, "current key")
	f.requireOutput(app.ExitUnknownOutcome, transfer+paymentKeyFlag, "current key")
	f.requireOutput(app.ExitUnknownOutcome, "return member-0 c"+paymentKeyFlag, "unauthorized_key")
	f.requirePaidAmount(75)
}

func TestStaleEntriesVerifyBelowTheSavedCheckpoint(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	network := apitest.NewNetwork(t, testnet.Config{UseRealBLS: true, Stakes: []uint64{1000_00, 1000_00}})
	f := &reportingFixture{t, network, network.AddNode(apitest.Options{})}
	lagging := f.newLaggingFixture()
	for _, fixture := range []*reportingFixture{f, lagging} {
		fixture.settleAt(network.Genesis.Time, "invoice-1")
	}
	network.FinalizeBlock(network.SignOperation(0, 1, &types.Operation{ID: "exit", Kind: types.OperationWithdraw}))
	network.FinalizeBlock()
	f.runCommand(app.ExitSuccess, "block 3")
	checkpoint := testnet.Must(app.ReadUserCheckpoint(network.Genesis))
	apitest.AssertEqual(t, "saved era", checkpoint.Era, 1)

	lagging.requireOutput(app.ExitSuccess, "statement member-1/3 --stale", "invoice-1")
	lagging.runUntilTimeout(app.ExitSuccess, "watch member-1/3 --stale", "invoice-1", 1)
	// An outcome or an explicit checkpoint never relies on the earlier validators.
	lagging.runCommand(app.ExitUnknownOutcome, "receipt member-0 invoice-1 --stale --timeout 1s")
	checkpointFlag := " --checkpoint " + f.writeFile(testnet.Must(json.Marshal(checkpoint)))
	lagging.runCommand(app.ExitUnknownOutcome, "statement member-1/3 --stale --timeout 1s"+checkpointFlag)
	lagging.editResponses("/statement", strings.NewReplacer("invoice-1", "invoice-2").Replace)
	lagging.requireOutput(app.ExitFailure, "statement member-1/3 --stale", "no matching receipt")
}

func TestStatementOfTheOtherBranchIsWhole(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	network := apitest.NewNetwork(t, testnet.Config{UseRealBLS: true, Stakes: []uint64{1000_00, 1000_00}})
	own := &reportingFixture{t, network, network.AddNode(apitest.Options{})}
	other := own.newLaggingFixture()
	for index, f := range []*reportingFixture{own, other} {
		f.settleAt(network.Genesis.Time, "common")
		f.network.FinalizeBlock(f.network.SignOperation(index, 1, &types.Operation{ID: "stake", Kind: types.OperationDeposit, Node: types.NodeID(index), Amount: 100}))
		f.settleAt(f.network.Now(), "forked")
	}
	own.runCommand(app.ExitSuccess, "block 3")
	other.node.ForkReport.Store(new(types.ForkReport))
	other.node.HaltOnFork(2)
	other.requireOutput(app.ExitUnknownOutcome, "statement member-1/* --csv", "closing_disputed")
	other.requireOutput(app.ExitUnknownOutcome, "watch member-1/*", "forked")
	// The genesis alone also accepts a history of paid-out keys, so even an earlier block is not undisputed.
	other.requireOutput(app.ExitUnknownOutcome, "balance member-1/3 --height 1", "has 1000001.00")
	own.runCommand(app.ExitSuccess, "statement member-1/*")
}

func TestRepeatedCheckSignsNoUnprovenProposal(t *testing.T) {
	f := newReportingFixture(t)
	proposal := types.Proposal{Kind: types.ProposalSuspend, Member: "member-1"}
	f.network.FinalizeBlock(f.network.SignOperation(1, 0, &types.Operation{ID: "p", Kind: types.OperationCreateProposal, Proposal: proposal}))
	f.network.StartFinalizing()
	keyFlag := f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		r.URL.Path = strings.Replace(r.URL.Path, "/v1/registry", "/v1/missing", 1)
		if r.URL.Path == "/v1/transactions" {
			t.Error("the command has signed a proposal without a proof")
		}
		node.ServeHTTP(w, r)
	})
	f.requireOutput(app.ExitFailure, "proposal approve 1 --id vote"+keyFlag, "not_found")
}
