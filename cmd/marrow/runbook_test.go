package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// runbookPreamble replaces the commands that need root, and avoids a copy of the program per node.
const runbookPreamble = `chown() { :; }; install() { ln -f "$@"; }`

// readRunbookBlocks returns the shell blocks of the section with heading, in the runbook or a page that it links to.
func (w *workspace) readRunbookBlocks(heading string) (blocks []string) {
	w.Helper()
	var text string
	for _, page := range []string{"runbook", "backup", "failover", "governance", "keys", "upgrades"} {
		text += "\n## " + readRepositoryFile("docs/"+page+".md")
	}
	_, section, exists := strings.Cut(text, "\n## "+heading+"\n")
	w.requireEqual("existence of the section "+heading, exists, true)
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range shellBlockPattern.FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// runRunbookBlock runs block as the member that operates the node at nodeIndex, and
// returns its output. replacements are pairs of an example value and the actual one.
func (c *cluster) runRunbookBlock(nodeIndex int, block string, replacements ...string) (output string) {
	c.Helper()
	installedPath := fmt.Sprint("installed-marrow-", nodeIndex)
	block = strings.NewReplacer(append(replacements,
		"--wait ready", "--wait active", // No test of a runbook block has a standby.
		"/var/lib/marrow", c.network.Nodes[nodeIndex].Home, "/usr/local/bin/marrow", installedPath,
		"owner.key", c.network.Members[nodeIndex].Key, "acme", c.network.Members[nodeIndex].Name)...).Replace(block)
	preamble := fmt.Sprintf("%s\nexport PATH=%q:$PATH MARROW_NODE=%s", runbookPreamble, filepath.Dir(marrowPath), c.urls[nodeIndex])
	var script string
	for line := range strings.Lines(block) {
		words := strings.Fields(line)
		if len(words) == 0 || words[0] != "systemctl" {
			script += line
			continue
		}
		output, script = output+c.runScript(preamble, script), ""
		if slices.Contains([]string{"stop", "restart"}, words[1]) {
			c.nodes[nodeIndex].Stop()
		}
		if slices.Contains([]string{"start", "restart"}, words[1]) {
			c.startInstalledNode(nodeIndex, c.resolvePath(installedPath))
		}
	}
	return output + c.runScript(preamble, script)
}

// startInstalledNode runs the release under test unless program exists.
func (c *cluster) startInstalledNode(nodeIndex int, program string) {
	_, err := os.Stat(program)
	if err != nil {
		program = marrowPath
	}
	c.nodes[nodeIndex], err = c.network.StartNode(nodeIndex, program, "node")
	c.requireNoError(err)
}
