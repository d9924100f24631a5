package main

import (
	"fmt"
	"os"
	"testing"

	"marlowe.example/marrow/internal/operator/devnet"
)

const runbookBackupPath = "/backups/monday"

func (c *cluster) getIncarnation(nodeIndex int) any {
	return c.runJSON(0, "status --node", c.urls[nodeIndex])["fencing"].(jsonObject)["incarnation"]
}

func TestValidatorIsRestoredFromABackupUnderLoad(t *testing.T) {
	c := newWorkspace(t).startCluster(devnet.Spec{ValidatorCount: 4, Slot: testSlot, DigestStore: "directory"})
	stopLoad := c.startLoad(400)
	const nodeIndex = 3
	homeFlag := "--home=" + c.network.Nodes[nodeIndex].Home
	runSection := func(heading string) (output string) {
		for _, block := range c.readRunbookBlocks(heading) {
			output += c.runRunbookBlock(nodeIndex, block, runbookBackupPath, "backup")
		}
		return output
	}
	c.waitForFinalizedHeight(nodeIndex)
	c.requireSubstrings(runSection("Backup"), "Wrote and verified backup", "Verified backup", "backup passed the audit")
	c.requireFields(c.runJSON(0, "backup keys --skip-data", homeFlag), jsonObject{"has_data": false})
	c.requireSubstrings(c.runMarrow(1, "restore backup --replace", homeFlag).stderr, "a restore needs a stopped node")

	c.waitForFinalizedHeight(nodeIndex)
	incarnations := map[any]bool{c.getIncarnation(nodeIndex): true}
	c.requireSubstrings(runSection("Restore"), "Restored and verified", "Former files:")
	c.waitForStanding(nodeIndex, "registered")
	incarnations[c.getIncarnation(nodeIndex)] = true

	c.nodes[nodeIndex].Stop()
	c.requireSubstrings(c.runMarrow(1, "restore keys", homeFlag).stderr, "Pass --replace")
	c.requireNoError(os.RemoveAll(c.resolvePath(c.network.Nodes[nodeIndex].Home)))
	c.writeFile("checkpoint.json", c.runMarrow(0, "checkpoint").stdout)
	c.runMarrow(0, "restore keys --checkpoint checkpoint.json", homeFlag)
	c.rebootNode(nodeIndex)
	c.waitForStanding(nodeIndex, "registered")
	incarnations[c.getIncarnation(nodeIndex)] = true
	c.requireEqual("number of incarnations", len(incarnations), 3)

	transferCount := stopLoad()
	c.waitForFinalizedHeight(nodeIndex)
	balance := c.runJSON(0, "balance member1/1 --node", c.urls[nodeIndex])
	c.requireFields(balance, jsonObject{"balance": fmt.Sprintf("%d.00", 100_000_000+transferCount)})
	c.requireFields(c.runJSON(0, "evidence list"), jsonObject{"penalties": []any{}})
}

// After a reboot, tmpfs cannot show the rollback.
func TestRestoredValidatorRefusesAPlainConfirmation(t *testing.T) {
	c := startCluster(t, 1)
	homeDirectory := c.network.Nodes[0].Home
	c.waitForFinalizedHeight(0)
	c.runMarrow(0, "backup backup --home", homeDirectory)
	const script = "rm -r %[2]s; %[1]s restore backup --home %[2]s; %[1]s audit %[2]s"
	c.cutPower(1, fmt.Sprintf(script, marrowPath, homeDirectory))
	code := c.waitForCode(c.urls[0])
	c.requireSubstrings(c.runMarrow(1, "confirm-intact", code, "--home", homeDirectory).stderr, "--despite-rollback")
	c.runMarrow(0, "confirm-intact --despite-rollback", code, "--home", homeDirectory)
	c.waitForFinalizedHeight(0)
}

func TestBackupOfDamagedDataFailsButCanBeRestored(t *testing.T) {
	c := startCluster(t, 1)
	homeDirectory := c.network.Nodes[0].Home
	c.waitForFinalizedHeight(0)
	c.nodes[0].Stop()
	c.writeFile(homeDirectory+"/data/blocks/blocks/checkpoint", "damaged")
	output := c.runMarrow(1, "backup backup --home", homeDirectory)
	c.requireSubstrings(output.stdout, "checkpoint is missing or damaged")
	c.runMarrow(1, "restore backup --verify-only")
	c.requireSubstrings(c.runMarrow(0, "restore backup --home restored").stdout, "Damage:")
	c.runMarrow(2, "restore backup")
}

func TestBackupThatLacksBlocksFailsButCanBeRestored(t *testing.T) {
	c := startCluster(t, 1)
	homeDirectory := c.network.Nodes[0].Home
	c.waitForFinalizedHeight(0)
	c.runMarrow(0, "backup early --home", homeDirectory)
	for range 3 {
		c.waitForFinalizedHeight(0)
	}
	c.writeFile("checkpoint.json", c.runMarrow(0, "checkpoint").stdout)
	c.runMarrow(0, "restore early --home behind --checkpoint checkpoint.json")

	const warning = "the blocks after height"
	c.requireSubstrings(c.runMarrow(3, "backup backup --home behind").stderr, warning)
	c.requireSubstrings(c.runMarrow(3, "restore backup --verify-only").stderr, warning)
	c.requireSubstrings(c.runMarrow(0, "restore backup --home restored").stderr, warning)
	c.runMarrow(0, "backup keys --skip-data --home behind")
}
