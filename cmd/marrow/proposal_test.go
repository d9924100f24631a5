package main

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
)

func (c *cluster) readMetrics(nodeIndex int) string {
	response, err := http.Get(c.urls[nodeIndex] + "/metrics")
	c.requireNoError(err)
	defer response.Body.Close()
	return string(testnet.Must(io.ReadAll(response.Body)))
}

func (c *cluster) showProposal(number string) string {
	return strings.Join(strings.Fields(c.runMarrow(0, "proposal show", number).stdout), " ")
}

func TestMembersOverruleTheObjectionOfAStolenOwnerKey(t *testing.T) {
	c := startClusterWithStakes(t, 5*testSlot, "2", "2", "1")
	blocks := c.readRunbookBlocks("A lost owner key")
	c.writeFile("member2.pub", c.runMarrow(0, "keys generate new.key").stdout)
	c.runRunbookBlock(0, blocks[0], "birch", "member2")
	c.waitForFinalizedHeight(2)
	c.requireSubstrings(c.readMetrics(2), "marrow_own_member_proposals 1")
	c.requireSubstrings(c.readMetrics(0), "marrow_own_member_proposals 0")
	c.runRunbookBlock(2, blocks[1])
	for nodeIndex := range 2 {
		c.runRunbookBlock(nodeIndex, c.readRunbookBlocks("A stolen owner key")[0])
	}
	c.waitUntil("the proposal is enacted", func() bool { return c.getProposal(1)["status"] == "enacted" })
	c.waitForFinalizedHeight(2)
	c.requireSubstrings(c.readMetrics(2), "marrow_own_member_proposals 1")
	c.requireSubstrings(c.showProposal("1"), "Stake at the decision: 40000.00 (80.0%) Required stake: 37500.00")
	c.requireFields(c.runJSON(0, "transfer --to member0 --amount 1 --key new.key"), jsonObject{"member": "member2"})
}

func TestApprovalCoversTheShownProposalUntilItIsWithdrawn(t *testing.T) {
	c := startClusterWithStakes(t, time.Hour, "2", "1", "2")
	const approve, signOnly = "proposal approve 1 --key members/member1.key", " --sign-only --content "
	c.runMarrow(2, "proposal create suspend --member member1"+payerKey+" --reason", strings.Repeat("a", 513))
	c.runMarrow(0, "proposal create suspend --member member1"+payerKey+" --reason", "Insolvent \x1b[2J")
	shown := c.showProposal("1")
	c.requireSubstrings(shown, "suspend member1 Reason: Insolvent", "Approve until: 2",
		"Still needed: 13333.34 HAS_NOT_APPROVED STAKE member2 20000.00 member1 10000.00 As of")
	c.requireEqual("count of escape characters", strings.Count(shown, "\x1b"), 0)
	detail := c.runJSON(0, "proposal show 1")
	parseTime := func(field string) time.Time { return testnet.Must(time.Parse(time.RFC3339, detail[field].(string))) }
	remainingBlocks := time.Duration(detail["end_height"].(float64) - detail["height"].(float64))
	c.requireEqual("remaining time", parseTime("end_time").Sub(parseTime("block_time")), remainingBlocks*testSlot)
	c.requireSubstrings(c.runMarrow(1, "proposal show 2").stderr, "proposal 2 does not exist")

	c.requireSubstrings(c.runMarrow(2, approve).stderr, "directed at your own member")
	c.requireSubstrings(c.runMarrow(2, approve+" --sign-only").stderr, "--content FILE")
	content := c.runMarrow(0, "proposal show 1 --json").stdout
	c.writeFile("forged.json", strings.Replace(content, `"suspend"`, `"resume"`, 1))
	c.requireSubstrings(c.runMarrow(1, "proposal approve 2"+payerKey+signOnly+"forged.json").stderr, "has proposal 1")
	signed := c.runMarrow(0, approve+signOnly+"forged.json")
	c.requireSubstrings(signed.stderr, "Signing approve_proposal: resume member1")
	c.writeFile("approval.json", signed.stdout)
	c.requireFields(c.runJSON(1, "tx submit approval.json"), jsonObject{"reason": "proposal_mismatch"})

	c.requireFields(c.runJSON(0, "proposal withdraw 1 --receipt withdrawal.json"+payerKey)["proposal_state"],
		jsonObject{"status": "withdrawn", "approvers": []string{"member0"}})
	c.runMarrow(0, "verify withdrawal.json")
}

func TestAnyOwnerKeySignsOfflineForHours(t *testing.T) {
	c := startCluster(t, 1)
	const payeeKey = " --key members/member1.key"
	c.runMarrow(0, "proposal create approve-stake --member member1 --amount 12.50 --reason growth"+payeeKey)
	c.runRunbookBlock(0, c.readRunbookBlocks("Approving with an offline key")[0], "acme", "member0")
	c.requireFields(c.getProposal(1), jsonObject{"status": "enacted"})

	c.writeSeededKey("ann.key", 1)
	c.runMarrow(0, "keys combine board.key --threshold 1 --holder ann.key")
	const boardFlags = " --key board.key --member member0 --sign-only"
	c.writeFile("request.json", c.runMarrow(0, "proposal approve 1 --content proposal.json"+boardFlags).stdout)
	c.requireSubstrings(c.runMarrow(0, "tx approve request.json --key ann.key").stderr,
		"approve-stake member1 12.50", `"growth"`)

	c.runMarrow(0, "member keys --add-payment-key ann.key --max-per-transfer 1"+payeeKey)
	c.runMarrow(0, "transfer --id fee --to member1/1 --amount 7 --receipt fee.json"+payerKey)
	const signReturn = "return member0 fee --sign-only --expires-in 8h --member member1 --proof fee.json"
	c.runMarrow(2, "return member0 fee --sign-only"+payeeKey)
	c.requireSubstrings(c.runMarrow(1, "return member0 other --sign-only --proof fee.json"+payeeKey).stderr, "is unknown")
	c.writeFile("forged.json", strings.Replace(c.readFile("fee.json"), `"7.00"`, `"700.00"`, 1))
	c.runMarrow(1, "return member0 fee --sign-only --proof forged.json"+payeeKey)
	c.runMarrow(1, "return member0 fee --key ann.key --receipt rejected.json")
	c.writeFile("first.json", c.runMarrow(0, signReturn+payeeKey).stdout)
	c.requireFields(c.runJSON(1, "tx submit first.json"), jsonObject{"reason": "key_limit_exceeded"})
	for range 2 {
		c.writeFile("second.json", c.runMarrow(0, signReturn+" --id second --proof rejected.json"+payeeKey).stdout)
		c.runMarrow(0, "tx submit second.json")
	}
	c.requireFields(c.runJSON(0, "return member0 fee --id second"+payeeKey), jsonObject{"repeated": true})
	c.requireFields(c.runJSON(0, "balance member1/1"), jsonObject{"balance": "100000000.00"})
}
