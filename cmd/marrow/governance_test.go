package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func startClusterWithStakes(t *testing.T, unbonding time.Duration, stakes ...string) *cluster {
	return newWorkspace(t).startCluster(devnet.Spec{ValidatorCount: len(stakes), Stakes: stakes, Slot: testSlot, Unbonding: unbonding})
}

func (c *cluster) approveProposal(number int, nodeIndexes ...int) {
	c.Helper()
	for _, nodeIndex := range nodeIndexes {
		c.waitForFinalizedHeight(nodeIndex)
		c.runRunbookBlock(nodeIndex, c.readRunbookBlocks("A validator has stopped for good")[1],
			"show 1", fmt.Sprint("show ", number), "approve 1", fmt.Sprint("approve ", number))
	}
	c.waitForFinalizedHeight(0)
}

// waitForFinalizedHeight waits until the node has a block that no node had before the call.
func (c *cluster) waitForFinalizedHeight(nodeIndex int) {
	c.Helper()
	c.runMarrow(0, "transfer --to treasury --amount 1 --key", c.network.CooperativeKey, "--node", c.urls[nodeIndex])
}

func (c *cluster) getValidator(index int) jsonObject {
	return c.runJSON(0, "validator list")["validators"].([]any)[index].(jsonObject)
}

func (c *cluster) getProposal(number int) jsonObject {
	return c.runJSON(0, "proposal list")["proposals"].([]any)[number-1].(jsonObject)
}

func TestStoppedValidatorsAreRemovedAndFinalityContinues(t *testing.T) {
	// Validators 0 to 2 hold exactly two thirds, until one minor unit moves to validator 3.
	c := startClusterWithStakes(t, 10*testSlot, "2568", "2000", "2100", "334", "2000", "1000")
	c.runMarrow(0, "validator withdraw 0 --amount 0.01"+payerKey)
	c.runMarrow(0, "validator deposit 3 --amount 0.01 --key members/member3.key")
	c.nodes[4].Stop()
	c.nodes[5].Stop()
	c.runRunbookBlock(0, c.readRunbookBlocks("A validator has stopped for good")[0], "--validator 7", "--validator 4,5")
	c.approveProposal(1, 1, 2)
	c.requireFields(c.getProposal(1), jsonObject{"status": "open", "approving_stake": "666799.99"})
	c.requireFields(c.runJSON(0, "validator list"), jsonObject{"total_stake": "1000200.00"})
	c.approveProposal(1, 3)
	c.requireFields(c.runJSON(0, "validator list"), jsonObject{"total_stake": "700200.00"})

	c.nodes[2].Stop()
	c.requireFields(c.runJSON(0, "transfer --to member1 --amount 1"+payerKey), jsonObject{"status": "settled"})
	c.waitUntil("the deposit is paid", func() bool { return c.getValidator(5)["status"] == "withdrawn" })
	entries := c.runJSON(0, "statement deposit/5")["entries"].([]any)
	c.requireEqual("entry count", len(entries), 1)
	c.requireFields(entries[0], jsonObject{"kind": "payout", "to": "member5/0", "amount": "100000.00"})
}

func TestStolenPaymentKeyMovesNoMoreThanItsLimit(t *testing.T) {
	c := startCluster(t, 1)
	blocks := c.readRunbookBlocks("A stolen payment key")
	c.requireSubstrings(c.runRunbookBlock(0, blocks[0]), "(from accounts 0-2, 5000.00 per transfer, 12000.00 per day)")
	const theft = "transfer --key payments.key --to member1/1 --amount "
	for _, flags := range []string{"5000.01", "1 --from member0/3"} {
		c.requireFields(c.runJSON(1, theft+flags), jsonObject{"reason": "key_limit_exceeded"})
	}
	rows := "id,to,amount\n"
	for index := range 3000 {
		rows += fmt.Sprintf("theft-%d,member1/1,5\n", index)
	}
	c.writeFile("theft.csv", rows)
	c.requireFields(c.runJSON(1, "pay theft.csv --key payments.key"), jsonObject{"settled_count": 2400, "rejected_count": 600})
	c.requireFields(c.runJSON(1, theft+"0.01 --from member0/2"), jsonObject{"reason": "key_limit_exceeded"})
	c.requireFields(c.runJSON(1, "member keys --key payments.key --limit-payment-key payments.pub --max-per-day unlimited"), jsonObject{"reason": "unauthorized_key"})
	c.requireFields(c.runJSON(0, "balance member1/1"), jsonObject{"balance": "100012000.00"})

	c.runRunbookBlock(0, blocks[1])
	stolenKey := strings.TrimSpace(c.readFile("payments.pub"))
	c.requireEqual("count of entries with the stolen key", strings.Count(c.readFile("entries.json"), stolenKey), 2400)
	c.requireSubstrings(c.runMarrow(1, theft+"1").stderr, "is no member's owner or payment key")
}

func TestKeyChangesSignedTogetherDoNotUndoEachOther(t *testing.T) {
	c := startCluster(t, 1)
	c.runMarrow(0, "keys generate old.key")
	c.runMarrow(0, "keys generate new.key")
	c.runMarrow(0, "member keys --add-payment-key old.key"+payerKey)
	c.writeFile("removal.json", c.runMarrow(0, "member keys --sign-only --remove-payment-key old.key"+payerKey).stdout)
	c.writeFile("addition.json", c.runMarrow(0, "member keys --sign-only --add-payment-key new.key"+payerKey).stdout)
	c.runMarrow(0, "tx submit removal.json")
	c.runMarrow(0, "tx submit addition.json")
	c.requireFields(c.runJSON(1, "transfer --to member1 --amount 1 --key old.key"), jsonObject{"reason": "unauthorized_key"})
	c.requireFields(c.runJSON(0, "transfer --to member1 --amount 1 --key new.key"), jsonObject{"key": c.runJSON(0, "keys show new.key")["public_key"]})
}

func TestOneHolderOfATwoOfThreeKeyCanDoNothingAlone(t *testing.T) {
	c := startCluster(t, 1)
	for _, holder := range []string{"ann", "bob", "eve"} {
		c.writeFile(holder+".pub", c.runMarrow(0, "keys generate", holder+".key").stdout)
	}
	c.requireSubstrings(c.runRunbookBlock(0, strings.Join(c.readRunbookBlocks("A key with several holders"), "")), "member0/0 to member0/104")
	c.requireFields(c.runJSON(0, "tx submit bob.json ann.json")["member_state"], jsonObject{"account_count": 105})

	for _, command := range []string{
		"member keys --add-payment-key board.key" + payerKey,
		"member admit elm --owner-key ann.key --payment-key board.key" + payerKey,
		"keys combine nested.key --threshold 1 --holder ann.key --holder board.key",
	} {
		c.requireSubstrings(c.runMarrow(2, command).stderr, "board.key: a threshold key can only be an owner key")
	}

	const sign = "tx sign --to member1/1 --amount 7 --member member0 --key "
	c.writeFile("alone.json", c.runMarrow(0, sign+"eve.key").stdout)
	c.requireFields(c.runJSON(3, "tx submit alone.json"), jsonObject{"code": "unauthorized_key"})
	c.requireSubstrings(c.runMarrow(2, "transfer --to member1/1 --amount 7 --key board.key").stderr, "is a threshold key")
	c.writeFile("request.json", c.runMarrow(0, sign+"board.key --expires-in 8h").stdout)
	c.writeFile("once.json", c.runMarrow(0, "tx approve request.json --key eve.key").stdout)
	c.writeFile("twice.json", c.runMarrow(0, "tx approve once.json --key eve.key").stdout)
	c.requireSubstrings(c.runMarrow(1, "tx submit once.json twice.json").stderr, "1 of the 2 required holders")
	c.requireSubstrings(c.runMarrow(1, "tx submit once.json ann.json").stderr, "different transactions")
	c.requireSubstrings(c.runMarrow(1, "tx approve once.json"+payerKey).stderr, "is not a holder")
	c.writeFile("edited.json", strings.Replace(c.readFile("once.json"), `"7.00"`, `"0.07"`, 1))
	c.requireSubstrings(c.runMarrow(1, "tx approve edited.json --key ann.key").stderr, "was changed")
	c.requireFields(c.runJSON(0, "balance member1/1"), jsonObject{"balance": "100000000.00"})

	c.writeFile("complete.json", c.runMarrow(0, "tx approve once.json --key ann.key").stdout)
	c.requireFields(c.runJSON(0, "tx submit complete.json --receipt receipt.json"), jsonObject{"key": c.runJSON(0, "keys show board.key")["public_key"]})
	c.requireFields(c.runJSON(0, "verify receipt.json"), jsonObject{"status": "settled", "amount": "7.00"})
}

// submitDoubleVote shows two conflicting votes for targetRound by the key of validator in keyPath.
func (c *cluster) submitDoubleVote(validator types.NodeID, keyPath string, targetRound uint64) {
	c.Helper()
	key := testnet.Must(home.ReadValidatorKey(c.resolvePath(keyPath)))
	for index, name := range []string{"first.json", "second.json"} {
		link := types.Link{Target: types.Checkpoint{Round: targetRound, Hash: types.Hash{byte(index)}}}
		vote := testnet.Must(inject.SignVote(bls.NewScheme(), key, validator, c.network.Genesis.Hash(), link))
		c.writeFile(name, string(testnet.Must(json.Marshal(types.NewVoteDocument(c.network.Genesis.Hash(), vote)))))
	}
	c.runMarrow(0, "evidence submit first.json second.json")
}

func (c *cluster) requireOnlyPenalty(validator int, amount string) {
	c.Helper()
	c.waitUntil("the validator is slashed", func() bool { return c.getValidator(validator)["status"] == "slashed" })
	penalties := c.runJSON(0, "evidence list")["penalties"].([]any)
	c.requireEqual("penalty count", len(penalties), 1)
	c.requireFields(penalties[0], jsonObject{"validator": validator, "amount": amount})
}

func TestSuspendedMemberCannotPayAndItsOffenseIsPenalized(t *testing.T) {
	c := startClusterWithStakes(t, time.Hour, "2", "2", "1")
	blocks := c.readRunbookBlocks("Suspending a member")
	const transfer = "transfer --to member0 --amount 1 --key members/member2.key"
	c.runRunbookBlock(0, blocks[0], "birch", "member2")
	c.approveProposal(1, 1)
	c.requireFields(c.runJSON(1, transfer), jsonObject{"status": "rejected", "reason": "member_suspended"})
	c.submitDoubleVote(2, "nodes/2/validator.key", 2)
	c.requireOnlyPenalty(2, "10000.00")
	c.runRunbookBlock(0, blocks[1], "birch", "member2")
	c.approveProposal(2, 1)
	c.runMarrow(0, transfer)
}

func TestOffenseByAReplacedKeyCostsTheDepositOnce(t *testing.T) {
	c := startClusterWithStakes(t, time.Hour, "1", "1", "1", "1", "1")
	blocks := c.readRunbookBlocks("Replacing a validator's keys")
	// With this node stopped, a block needs the vote of node 4.
	requireVoteOfNode4 := func() {
		c.nodes[3].Stop()
		c.waitForFinalizedHeight(0)
		c.runRunbookBlock(3, "systemctl start marrow\nmarrow status --wait active")
	}
	c.runRunbookBlock(4, blocks[1])
	requireVoteOfNode4()
	c.runRunbookBlock(4, blocks[0])
	requireVoteOfNode4()
	c.requireFields(c.getValidator(4), jsonObject{"status": "replaced", "deposit": "0.00", "successor": 5})
	c.requireFields(c.getValidator(5), jsonObject{"status": "active", "stake": "10000.00"})

	c.submitDoubleVote(4, "nodes/4/validator.key.~1~", 2)
	c.requireOnlyPenalty(5, "10000.00")
	c.submitDoubleVote(4, "nodes/4/validator.key.~1~", 4)
	c.submitDoubleVote(5, "nodes/4/validator.key", 2)
	c.waitForFinalizedHeight(0)
	c.requireOnlyPenalty(5, "10000.00")
	c.runRunbookBlock(0, c.readRunbookBlocks("A penalty")[0], "export 4", "export 5")
	c.nodes[0].Stop()
	c.runMarrow(0, "audit nodes/0")
}

func TestLostOwnerKeyIsReplacedUnlessItObjects(t *testing.T) {
	c := startClusterWithStakes(t, 5*testSlot, "2", "2", "1")
	blocks := c.readRunbookBlocks("A lost owner key")
	c.writeFile("member2.pub", c.runMarrow(0, "keys generate new.key").stdout)
	c.runRunbookBlock(0, blocks[0], "birch", "member2")
	c.runRunbookBlock(2, blocks[1])
	c.approveProposal(1, 1)
	c.requireFields(c.getProposal(1), jsonObject{"status": "objected", "approving_stake": "0.00"})
	c.runRunbookBlock(0, blocks[0], "birch", "member2")
	c.approveProposal(2, 1)
	c.waitUntil("the proposal is enacted", func() bool { return c.getProposal(2)["status"] == "enacted" })
	c.requireFields(c.runJSON(0, "transfer --to member0 --amount 1 --key new.key"), jsonObject{"member": "member2"})
	c.runMarrow(1, "transfer --to member0 --amount 1 --key members/member2.key")
}

func TestProposalsChangeAParameterAndApproveStake(t *testing.T) {
	c := startClusterWithStakes(t, time.Hour, "4", "1")
	c.requireFields(c.runJSON(0, "proposal create set-parameter --name block_reward --value 12.50"+payerKey), jsonObject{"proposal": 1})
	c.requireSubstrings(strings.Join(strings.Fields(c.runMarrow(0, "protocol").stdout), " "), "protocol version 6", "block_reward 12.50 0.00 20.00")
	c.runMarrow(2, "proposal create set-parameter --name max_block_bytes --value 4096.5"+payerKey)

	const deposit = "validator deposit 1 --amount 10000 --key members/member1.key"
	c.requireFields(c.runJSON(1, deposit), jsonObject{"reason": "stake_concentration"})
	c.requireFields(c.runJSON(0, "proposal create approve-stake --member member1 --amount 20000"+payerKey), jsonObject{"proposal": 2})
	c.requireFields(c.runJSON(0, deposit)["validator"], jsonObject{"stake": "20000.00"})
}
