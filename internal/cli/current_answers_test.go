package cli

import (
	"strings"
	"sync"
	"testing"
	"time"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestNegativeAnswerOfACommandNeedsACurrentBlock(t *testing.T) {
	t.Parallel()
	const amount = " --to member-1 --amount 1"
	tests := []struct {
		commandLine  string
		expectedCode int
		expectedText string
	}{
		{"receipt member-0 new", app.ExitSuccess, "settled"},
		{"receipt member-0 accepted", app.ExitSuccess, "settled"},
		{"receipt member-0 released", app.ExitSuccess, "settled"},
		{"receipt member-0 open", app.ExitOpenPayment, "reserved"},
		{"receipt member-0 absent", app.ExitUnknownOutcome, "has no outcome yet"},
		{"transfer --id accepted --hold 1h PAYER" + amount, app.ExitSuccess, "settled"},
		{"transfer --id open --hold 1h PAYER" + amount, app.ExitOpenPayment, "reserved"},
		{"transfer --id new --to member-1 --amount 2 PAYER", app.ExitFailure, "id_conflict"},
		{"transfer --id other --to member-1/4 --amount 1 PAYER", app.ExitSuccess, "settled"},
		{"transfer --to member-1/4 --amount 1 PAYER", app.ExitSuccess, "settled"},
		{"transfer --id other --to member-1/5 --amount 1 PAYER", app.ExitFailure, "does not exist"},
		{"submit SIGNED", app.ExitSuccess, "settled"},
		{"pay TABLE --hold 1h PAYER", app.ExitSuccess, "1 of 1"},
		{"return member-0 new PAYEE", app.ExitSuccess, "settled"},
		{"return member-0 accepted PAYEE", app.ExitSuccess, "settled"},
		{"return member-0 open PAYEE", app.ExitOpenPayment, "is reserved"},
		{"return member-0 returned --json PAYEE", app.ExitSuccess, `"repeated": true`},
		{"return member-0 returned --amount 1 --json PAYEE", app.ExitSuccess, `"repeated": true`},
		{"accept member-0 new-hold PAYEE", app.ExitSuccess, "settled"},
		{"accept member-0 --ids-file IDS PAYEE", app.ExitSuccess, "2 of 2"},
		{"reject member-0 new-hold --reason AC04 PAYEE", app.ExitSuccess, "rejected"},
		{"reject member-0 accepted --reason AC04 PAYEE", app.ExitFailure, "the payment is settled"},
		{"cancel released PAYER", app.ExitFailure, "the payment is settled"},
		{"balance member-1/4", app.ExitSuccess, "has 0.00"},
		{"balance member-1/5", app.ExitFailure, "unknown_account"},
		{"balance member-1/1 --height 3", app.ExitSuccess, "at height 3"},
		{"block 3", app.ExitSuccess, "verified"},
		{"statement member-1/4", app.ExitSuccess, "(complete)"},
		{"holds member-1/4", app.ExitSuccess, "height"},
	}
	for topology, listURLs := range apitest.Topologies {
		// The commands mostly wait, so all run at once.
		var commands sync.WaitGroup
		for _, test := range tests {
			commands.Go(func() {
				t.Run(topology+"/"+test.commandLine, func(t *testing.T) {
					n := apitest.NewLaggingNetwork(t)
					f := &reportingFixture{t, n.Network, &apitest.Node{URL: strings.Join(listURLs(n), ",")}}
					var signedPath string
					n.StartLagOfPayments(func() { signedPath = f.writeSigned(n.NewOpenPayment(types.ItemHold, "accepted", 100, 1000)) })
					commandLine := strings.NewReplacer(
						"PAYER", "--key "+f.writeKey(n.MemberKeys[0]), "PAYEE", "--key "+f.writeKey(n.MemberKeys[1]), "SIGNED", signedPath,
						"TABLE", f.writeFile([]byte("id,to,amount\naccepted,"+testnet.NewAccount(1, 0).String()+",1.00\n")),
						"IDS", f.writeFile([]byte("accepted\nnew-hold\n")),
					).Replace(test.commandLine)
					f.requireOutput(test.expectedCode, commandLine+" --timeout 3m", test.expectedText)
				})
			})
		}
		commands.Wait()
	}
}

func TestOpenPaymentIsUnknownWhileFinalityWaits(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{UseRealBLS: true, Stakes: []uint64{1000_00, 1000_00}})
	f := &reportingFixture{t, network, network.AddNode(apitest.Options{EditConfig: func(config *api.Config) {
		config.Now = func() time.Time { return network.Now().Add(time.Hour) }
	}})}
	network.FinalizeItems(network.NewOpenPayment(types.ItemHold, "open", 100, 10_000), apitest.NewTransfer("paid", 100))
	f.requireOutput(app.ExitUnknownOutcome, "receipt member-0 open", "the payment was reserved at height 1")
	f.requireOutput(app.ExitOpenPayment, "receipt member-0 open --stale", "reserved")
	f.requireOutput(app.ExitUnknownOutcome, "receipt member-0 absent", "absent: unknown")
	f.requireOutput(app.ExitSuccess, "receipt member-0 paid", "settled")
}
