package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
)

func TestDishonestNodeDeniesNoSettledPayment(t *testing.T) {
	refuseLookups := func(code client.Code) func(*reportingFixture) {
		return func(f *reportingFixture) { f.refuseRequests("/v1/outcomes", code) }
	}
	// The node also reports each ID as unknown.
	editMembers := func(f *reportingFixture, pairs ...string) {
		f.editResponses("/v1/members", strings.NewReplacer(pairs...).Replace)
		f.editResponses("/v1/outcomes", func(body string) string {
			var response client.LookupResponse
			_ = json.Unmarshal([]byte(body), &response)
			for index, lookup := range response.Lookups {
				response.Lookups[index] = client.Lookup{AtBlock: lookup.AtBlock, ID: lookup.ID, Status: "unknown"}
			}
			edited, _ := json.Marshal(client.LookupResponse{Lookups: response.Lookups})
			return string(edited)
		})
	}
	for name, falsifyAnswers := range map[string]func(*reportingFixture){
		"omitted payee": func(f *reportingFixture) { editMembers(f, `"member-1"`, `"other"`) },
		"omitted key": func(f *reportingFixture) {
			editMembers(f, f.network.MemberKeys[0].PublicKey().String(), f.network.TransportKeys[0].PublicKey().String())
		},
		"denied payer":   refuseLookups(client.CodeUnknownMember),
		"refused lookup": refuseLookups(client.CodeInvalidRequest),
	} {
		t.Run(name, func(t *testing.T) {
			f, keyFlag := newPayingFixture(t)
			transfer := "transfer --id a --to member-1 --amount 1 --key " + f.writeKey(f.network.MemberKeys[0])
			commands := []string{
				transfer, "receipt member-0 a", "return member-0 a --key " + f.writeKey(f.network.MemberKeys[1]),
				"pay " + f.writeFile([]byte("id,to,amount\nrent,member-1/0,5.00\n")) + keyFlag,
			}
			for _, command := range commands {
				f.runCommand(app.ExitSuccess, command)
			}
			falsifyAnswers(f)
			for _, command := range commands {
				f.runCommand(app.ExitUnknownOutcome, command)
			}
		})
	}
}
