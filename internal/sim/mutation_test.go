package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testnet"
)

var runsMutations = flag.Bool("mutations", false, "compile each mutation and run its test")

// patch replaces the only occurrence of original in the file at path, which is
// relative to the module root.
type patch struct{ path, original, replacement string }

const (
	adoptionFile = "internal/consensus/adoption.go"
	recoveryFile = "internal/consensus/recovery.go"
	voterFile    = "internal/consensus/voter.go"

	startFirstQuery = "e.startQuery(role == peers.RoleRecovering)"
	endFirstQuery   = "e.setRole(peers.RoleRecovering)"
)

var (
	removePermitCheck = patch{adoptionFile, "checks, err = append(checks, check), errors.Join(err, quorumErr,", "if _, _ = check, quorumErr; len(checks) == 0 { return nil, nil }; err = errors.Join(err,"}
	removeRecovery    = patch{recoveryFile, startFirstQuery, "e.setRole(peers.RoleActive)"}
	waitTwoEpochs     = patch{recoveryFile, startFirstQuery, "if e.ctx.Elapsed() > 8*e.ctx.Slot { e.setRole(peers.RoleActive) }"}
)

// mutations are simpler rules. Under each, test must fail and print expected.
var mutations = []struct {
	name, test string
	expected   Property
	patches    []patch
}{
	{"random seeds, no permit check", "TestRandomFaults", PropertyPermitFirst, []patch{removePermitCheck}},
	{"random seeds, no recovery", "TestRandomFaults", PropertyVotes, []patch{removeRecovery}},
	{"1 wait and then vote", "TestRestoredValidatorDoesNotSurroundItsForgottenVote", PropertyVotes, []patch{removePermitCheck, waitTwoEpochs}},
	{"2 no permits", "TestRecoveredValidatorDoesNotVoteTwiceInOneRound", PropertyVotes, []patch{removePermitCheck}},
	{"3 no recovery", "TestRollingRestoresKeepFinalizedBlocks", PropertyAgreement, []patch{removeRecovery}},
	{"4 one query", "TestForgottenApprovalsDoNotAddUpToAPermit", PropertyPermits, []patch{
		{recoveryFile, endFirstQuery, "e.recovery.approvalFloor = e.getHighestRound(); e.setRole(peers.RoleActive)"},
	}},
	{"5 count any replier", "TestRepliesFromSuccessiveEmptyDisksDoNotCompleteRecovery", "the victim is active", []patch{
		{"internal/consensus/query.go", "!q.isSecond || reply.IsActive ||", "true ||"},
	}},
	{"6 skip only view w", "TestRestoredLeaderSkipsTheViewThatOnlyItEntered", PropertySingleUse, []patch{
		{recoveryFile, "lastSkippedView = e.current.View + 1", "lastSkippedView = e.current.View"},
	}},
	{"7 early timeout", "TestRecoveringQuorumTimesOutOnlyItsCurrentView", "for the next: true", []patch{
		{recoveryFile, endFirstQuery, endFirstQuery + "; e.storeAndSign(signer.Request{Timeout: e.current.View + 1}, func(signer.Response, *Status) {})"},
	}},
	{"8 use the first view", "TestRestoredLeaderDoesNotProposeTwiceInAnErasFirstView", PropertySingleUse, []patch{
		{voterFile, " || view == types.FirstView(view.Era())", ""},
	}},
	{"9 floor for votes", "TestRecoveredValidatorsVoteForAPermitBelowTheirApprovalFloor", PropertyConvergence, []patch{
		{"internal/signer/signer.go", "canVote := ", "canVote := request.Vote.Source.Round >= s.record.approvalFloor && "},
	}},
	{"10 permit without its block", "TestPermitWithoutItsBlockDoesNotBlockFinality", PropertyConvergence, []patch{
		{adoptionFile, "case !e.Chain.IsHeld(a.hash):", "case !e.Chain.IsHeld(a.hash) && a.proof.Permit == nil:"},
	}},
	{"11 timeouts without proofs", "TestTimeoutsReuniteValidatorsInDifferentViews", "no common view", []patch{
		{"internal/consensus/timeout.go", "e.adoptStatus(sender, &timeout.Status,", "e.adoptStatus(sender, &Status{},"},
	}},
	{"12 any certificate justifies", "TestCertificateBetweenSiblingsJustifiesNothing", PropertyAgreement, []patch{
		{"types/finality.go", "isContinuation = link == j.NextLink(j.Header.View)", "isContinuation = link.Target.Hash == j.Header.Hash()"},
	}},
	{"13 no head count", "TestRestoredQuorumWaitsForTheHeadCount", PropertyVotes, []patch{
		{"internal/consensus/query.go", " && 2*replierCount > validatorCount", ""},
	}},
	{"14 always withhold approval", "TestJustifiedEraEndingBlockIsApprovedDespiteOverdueEvidence", PropertyConvergence, []patch{
		{voterFile, "block != nil && len(held.Certificates) == 0 &&", "block != nil &&"},
		{"internal/enforcer/block.go", " || block.Header.View < e.view", ""},
	}},
	{"17 standby on one reply", "TestOneLiarSendsNobodyToStandby", "is on standby", []patch{
		{recoveryFile, "q.set.ExceedsThird(q.set.SumStake(q.duplicates))", "len(q.duplicates) > 0"},
	}},
	{"18 floor from the permit alone", "TestRecoveredValidatorRefusesASourceBelowItsFinalizedCheckpoint", PropertyPermits, []patch{
		{recoveryFile, "approvalFloor = e.getHighestRound()", "approvalFloor = e.getHighestRound() &^ 1"},
	}},
}

// writeOverlay writes patched copies of the files, and returns the path of the file
// that `go test -overlay` takes.
func writeOverlay(t *testing.T, patches []patch) string {
	t.Helper()
	directory, replacements := t.TempDir(), map[string]string{}
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		return testnet.Must(path, os.WriteFile(path, content, 0o600))
	}
	for index, next := range patches {
		path := testnet.Must(filepath.Abs(filepath.Join("..", "..", next.path)))
		source := string(testnet.Must(os.ReadFile(path)))
		if count := strings.Count(source, next.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1; update the mutation", next.path, count, next.original)
		}
		replacements[path] = writeFile(fmt.Sprint(index, ".go"), []byte(strings.Replace(source, next.original, next.replacement, 1)))
	}
	return writeFile("overlay.json", testnet.Must(json.Marshal(map[string]any{"Replace": replacements})))
}

// TestMutations shows that the tests depend on the rules that they are for. Without
// -mutations it checks only that the patches still apply.
func TestMutations(t *testing.T) {
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			t.Parallel()
			overlay := writeOverlay(t, mutation.patches)
			if !*runsMutations {
				return
			}
			arguments := []string{"test", "-overlay", overlay, "-vet=off", "-count=1", "-run", "^" + mutation.test + "$", ".", "-max-failures=1000"}
			output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
			count := strings.Count(string(output), string(mutation.expected))
			if err == nil || count == 0 {
				t.Fatalf("%s did not fail with %q:\n%.4000s", mutation.test, mutation.expected, output)
			}
			t.Logf("%s reported %q %d times", mutation.test, mutation.expected, count)
		})
	}
}
