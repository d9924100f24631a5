package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// runbookPreamble replaces the commands that need root, and avoids a copy of the program per node.
const runbookPreamble = `chown() { :; }; install() { ln -f "$@"; }`

// readRunbookBlocks returns the shell blocks of the runbook's section with heading.
func (w *workspace) readRunbookBlocks(heading string) (blocks []string) {
	w.Helper()
	data, err := os.ReadFile(filepath.Join(repositoryDirectory, "docs", "runbook.md"))
	w.requireNoError(err)
	_, section, exists := strings.Cut(string(data), "\n## "+heading+"\n")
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

// A mount point cannot be renamed, so the restore must keep the inodes of the home and of its data directory.
func TestRunbookRestoreKeepsMountPointsAndOldFiles(t *testing.T) {
	w := newWorkspace(t)
	restore := strings.ReplaceAll(w.readRunbookBlocks("Restore")[0], "/var/lib/marrow", "home")
	output := w.runScript(runbookPreamble, `systemctl() { :; }; marrow() { :; }
		mkdir -p backup/data && echo backup | tee backup/file >backup/data/file
		tar -czf home.tar.gz -C backup file && tar -cf data.tar -C backup data`, restore,
		`echo later | tee home/file home/data/file >home/data/added
		inodes=$(stat -c %i home home/data)`, restore,
		`test "$(stat -c %i home home/data)" = "$inodes"
		test ! -e home/data/added
		cat home/file home/data/file home/old-*/file home/data/old-*/file home/data/old-*/added`)
	w.requireEqual("contents", strings.Fields(output), "[backup backup later later later]")
}

func TestRunbookBackupAndRestoreFollowASymlinkedDataDirectory(t *testing.T) {
	w := newWorkspace(t)
	readBlock := func(heading string) string {
		return strings.ReplaceAll(w.readRunbookBlocks(heading)[0], "/var/lib/marrow", "home")
	}
	output := w.runScript(runbookPreamble, `systemctl() { :; }; marrow() { :; }
		mkdir -p home disk/blocks/snapshots disk/blocks/blocks && ln -s ../disk home/data
		echo backup | tee disk/blocks/blocks/checkpoint >disk/blocks/blocks/journal`, readBlock("Backup"),
		`echo later | tee disk/blocks/blocks/checkpoint >disk/blocks/blocks/journal`, readBlock("Restore"),
		`readlink home/data
		cat disk/blocks/blocks/checkpoint disk/blocks/blocks/journal`)
	w.requireEqual("link and contents", strings.Fields(output), "[../disk backup backup]")
}

// A file system reuses the inode of a file that the node deletes during a backup, and tar then takes the two files for one.
func TestRunbookBackupStoresNoHardLink(t *testing.T) {
	w := newWorkspace(t)
	output := w.runScript(runbookPreamble, `mkdir -p home/data/blocks/snapshots home/data/blocks/blocks
		echo first >home/data/blocks/blocks/checkpoint && echo second >home/data/table && ln home/data/table home/data/journal`,
		strings.ReplaceAll(w.readRunbookBlocks("Backup")[0], "/var/lib/marrow", "home"),
		`tar -tvf data.tar | cut -c1 | sort -u`)
	w.requireEqual("types of the entries", strings.Fields(output), "[- d]")
}
