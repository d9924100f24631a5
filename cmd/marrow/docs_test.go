package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/node/home"
)

var (
	shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")
	portPattern       = regexp.MustCompile(`\b76[01]\d\b`)
)

// readShellBlocks returns a page's commands, changed only to use free ports and short slots.
func (w *workspace) readShellBlocks(page string, basePort int) (blocks []string) {
	data, err := os.ReadFile(filepath.Join(repositoryDirectory, "docs", page))
	w.requireNoError(err)
	text := portPattern.ReplaceAllStringFunc(string(data), func(digits string) string {
		port, err := strconv.Atoi(digits)
		w.requireNoError(err)
		return strconv.Itoa(basePort + port - home.DefaultAPIPort)
	})
	for _, match := range shellBlockPattern.FindAllStringSubmatch(text, -1) {
		blocks = append(blocks, strings.ReplaceAll(match[1], "--slot 2s", "--slot "+testSlot.String()))
	}
	return blocks
}

// runScript returns the standard output of blocks, in which every command must succeed.
func (w *workspace) runScript(blocks ...string) string {
	w.Helper()
	return w.runProgram(0, "bash", "-euxo", "pipefail", "-c", "trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n"+strings.Join(blocks, "\n")).stdout
}

// installProgram runs an installation block with the workspace as its home, and returns the program's path.
func (w *workspace) installProgram(block string) string {
	program := strings.TrimSpace(w.runScript(strings.ReplaceAll(block, "$HOME", w.directory), "command -v marrow"))
	w.requireEqual("the installed program", program, w.resolvePath("marrow/bin/marrow"))
	w.environment = append(w.environment, "PATH="+filepath.Dir(program)+":"+os.Getenv("PATH"))
	return program
}

// The blocks of getting-started.md.
const (
	gitInstallBlock = iota
	archiveInstallBlock
	devnetBlock
	firstClientBlock
)

func (w *workspace) installFromArchive() string {
	w.requireNoError(os.Symlink(archivePath, w.resolvePath(filepath.Base(archivePath))))
	return w.installProgram(w.readShellBlocks("getting-started.md", 0)[archiveInstallBlock])
}

func TestInstallationFromGitURLRunsDevnet(t *testing.T) {
	w := newWorkspace(t)
	source, err := filepath.Abs(repositoryDirectory)
	w.requireNoError(err)
	// A new repository has the uncommitted changes too, and works for a source tree without one.
	w.environment = []string{"SOURCE=" + source, "REPOSITORY_URL=file://" + w.resolvePath("origin.git"), "GIT_CONFIG_GLOBAL=" + os.DevNull}
	w.runScript(`export GIT_DIR="$PWD/origin.git" GIT_INDEX_FILE="$PWD/index"; git init --quiet --bare`,
		`cd "$SOURCE"; git --work-tree . add .`,
		`git --work-tree . -c user.name=test -c user.email=test@marlowe.example commit --quiet --message test`)
	basePort := w.findBasePort(8)
	blocks := w.readShellBlocks("getting-started.md", basePort)
	w.startDevnet(w.installProgram(blocks[gitInstallBlock]), basePort)
	w.requireSubstrings(w.runScript(blocks[firstClientBlock:]...), `Valid receipt for ID "invoice-1"`)
}

func TestGettingStartedAndPaymentsPages(t *testing.T) {
	w := newWorkspace(t)
	program, basePort := w.installFromArchive(), w.findBasePort(8)
	blocks := w.readShellBlocks("getting-started.md", basePort)
	w.requireEqual("the devnet command", blocks[devnetBlock], "marrow devnet\n")
	w.startDevnet(program, basePort)
	for _, page := range []string{"payments.md", "payment-files.md", "statements.md"} {
		blocks = append(blocks, w.readShellBlocks(page, basePort)...)
	}
	blocks = append(blocks, "ln -s marrow/examples examples", w.readShellBlocks("iso20022.md", basePort)[0], "cat credit-transfers.results.xml")
	w.requireSubstrings(w.runScript(blocks[firstClientBlock:]...),
		`Valid receipt for ID "invoice-1"`, "2,2027-01-ann,member0/0,member1/4,1250.00,January,settled",
		"Closing balance of member2/7: 100000980.50", "swap-2  settled", "<TxSts>ACSC</TxSts>", "open_accounts by member0", `Valid receipt for ID "wire-77"`)
}

func TestLaunchPage(t *testing.T) {
	w := newWorkspace(t)
	w.installFromArchive()
	output := w.runScript(w.readShellBlocks("launch.md", w.findBasePort(12))...)
	w.requireSubstrings(strings.Join(strings.Fields(output), " "),
		"12.50 from acme/0 to birch/0", "Valid receipt", "4 elm pending 20000.00", "4 elm active 25000.00 24000.00",
		"State: observer", "1.00 from elm/0 to acme/0", "4 elm unbonding 25000.00 0.00", "acme/node passed the audit")
	shared := w.runScript("cat public/*")
	for _, name := range []string{"acme/owner.key", "acme/node/validator.key", "acme/node/transport.key", "cooperative/cooperative.key", "elm/owner.key"} {
		if strings.Contains(shared+output, w.decodeObject(w.readFile(name))["secret_key"].(string)) {
			t.Errorf("the secret of %s was shared or printed", name)
		}
	}
}
