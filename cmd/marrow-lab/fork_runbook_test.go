package main

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// The shell blocks of the runbook's section on a fork.
const (
	reportBlock = iota
	exportBlock
	installBlock
	startBlock
	repayBlock
	runbookBlockCount
)

func readForkRunbook(t *testing.T) (blocks []string) {
	_, section, _ := strings.Cut(string(testnet.Must(os.ReadFile("../../docs/fork-recovery.md"))), "\n## A fork\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, strings.TrimSpace(match[1]))
	}
	if len(blocks) != runbookBlockCount {
		t.Fatalf("the runbook's section has %d shell blocks, expected %d", len(blocks), runbookBlockCount)
	}
	return blocks
}

func runShell(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "bash", "-euxo", "pipefail", "-c", script)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func startShell(t *testing.T, directory, commandLine string) *process.Process {
	logPath := filepath.Join(t.TempDir(), "log")
	child := testnet.Must(process.Start(logPath, nil, "bash", "-c", "cd "+directory+" && exec "+commandLine))
	t.Cleanup(func() {
		if child.Stop(); t.Failed() {
			t.Logf("log of %q in %s:\n%s", commandLine, directory, testnet.Must(os.ReadFile(logPath)))
		}
	})
	return child
}

func openBlocks(homeDirectory string, genesis *types.Genesis) *blockstore.Store {
	directory := filepath.Join(homeDirectory, home.DataSubdirectory, replica.BlocksDirectory)
	return testnet.Must(blockstore.OpenReadOnly(vfs.Default, directory, genesis))
}

// writeSettledPayments writes the payment file of member0's transfers in the given blocks,
// and returns its row count.
func writeSettledPayments(t *testing.T, path, homeDirectory string, firstHeight, lastHeight uint64) int {
	genesis := testnet.Must(home.ReadGenesis(filepath.Join(homeDirectory, home.GenesisFile)))
	blocks := openBlocks(homeDirectory, genesis)
	rows := [][]string{{"id", "from", "to", "amount"}}
	for height := firstHeight; height <= min(lastHeight, blocks.Tip().Header.Height); height++ {
		for entry := range testnet.Must(blocks.ReadBlock(height)).Entries() {
			if entry.Kind == types.EntryTransfer && entry.From.Member == "member0" {
				rows = append(rows, []string{entry.ID, entry.From.String(), entry.To.String(), types.FormatAmount(entry.Amount, genesis.Decimals)})
			}
		}
	}
	return writePayments(t, path, rows)
}

// writePayments returns the count of rows after the header.
func writePayments(t *testing.T, path string, rows [][]string) int {
	if len(rows) == 1 {
		t.Fatalf("member0 has no transfer for %s", path)
	}
	var content bytes.Buffer
	requireSuccess(t, csv.NewWriter(&content).WriteAll(rows), os.WriteFile(path, content.Bytes(), 0o600))
	return len(rows) - 1
}

// findLongestHome returns the home with the highest block among those of nodeIndexes.
func findLongestHome(t *testing.T, network *devnet.Network, nodeIndexes ...int) (longest string) {
	var maxHeight uint64
	for _, index := range nodeIndexes {
		directory := network.ResolvePath(network.Nodes[index].Home)
		blocks := openBlocks(directory, network.Genesis)
		if height := blocks.Tip().Header.Height; height > maxHeight {
			longest, maxHeight = directory, height
		}
		requireSuccess(t, blocks.Close())
	}
	return longest
}

// createFirms gives each validator a directory with its home, its owner key and a home of
// each side of the partition. Validators 4 to 7 are no pairs.
func createFirms(t *testing.T, network *devnet.Network) (firms []string) {
	firstBranch, secondBranch := findLongestHome(t, network, 4, 5), findLongestHome(t, network, 6, 7)
	for index := range network.Genesis.Validators {
		firm, directory := fmt.Sprint("firm", index), network.ResolvePath(network.Nodes[index].Home)
		config := testnet.Must(home.ReadConfig(directory))
		config.DialOverrides = nil // They name the scenario's proxies.
		requireSuccess(t, home.WriteConfig(directory, config), os.Mkdir(firm, 0o700), os.Symlink(directory, firm+"/node"),
			os.Symlink(firstBranch, firm+"/branch-a"), os.Symlink(secondBranch, firm+"/branch-b"),
			os.Symlink(network.ResolvePath(network.Members[index].Key), firm+"/owner.key"))
		firms = append(firms, firm)
	}
	return firms
}

func TestForkRunbookStartsASuccessorThatPaysNothingAgain(t *testing.T) {
	blocks, scenarioPath := readForkRunbook(t), testnet.Must(filepath.Abs("../../scenarios/fork.toml"))
	enterWorkspace(t)
	t.Setenv("PATH", testnet.Must(os.Getwd())+":"+os.Getenv("PATH"))
	runProgram(t, 0, "marrow-lab run --keep --marrow ./marrow --output run "+scenarioPath)
	network := testnet.Must(devnet.Open(testnet.Must(filepath.Abs("run/network"))))
	firms := createFirms(t, network)
	for index, firm := range firms[4:] {
		t.Setenv("MARROW_NODE", network.Nodes[4+index].API)
		t.Setenv("MARROW_GENESIS", network.ResolvePath(network.GenesisFile))
		halted := startShell(t, firm, "marrow node --home node")
		runProgram(t, 0, "marrow status --timeout 1m")
		runShell(t, firm, blocks[reportBlock])
		halted.Stop()
		runShell(t, firm, blocks[exportBlock])
		// The hash is always that of the first firm, so the others must export the same.
		t.Setenv("AGREED_HASH", testnet.Must(home.ReadGenesis("firm4/successor/genesis.json")).Hash().String())
		runShell(t, firm, blocks[installBlock])
		startShell(t, firm, blocks[startBlock])
	}
	if fields := decodeFields(t, runProgram(t, app.ExitFailure, "marrow audit --json firm4/node")); fields["disputed"] != true {
		t.Errorf("audit of a halted home is %v, expected disputed", fields)
	}
	t.Setenv("MARROW_GENESIS", "firm4/successor/genesis.json")
	successor := testnet.Must(home.ReadGenesis("firm4/successor/genesis.json"))
	checkSuccessorGenesis(t, network.Genesis, successor)
	// A report need not name every pair, and the successor may need the others for its quorum.
	for index, firm := range firms[:4] {
		runShell(t, firm, "cp -r ../firm4/successor .")
		if slices.Contains(successor.RegisteredKeys(), network.Genesis.Validators[index].Key) {
			runShell(t, firm, blocks[installBlock])
			startShell(t, firm, blocks[startBlock])
		}
	}
	runShell(t, ".", `for _ in {1..600}; do code=$(marrow status | grep -o 'confirmation code [0-9a-f]*') && break; sleep 0.1; done
		marrow confirm-intact "${code##* }" --home firm7/successor-node`)
	runProgram(t, 0, "marrow status --wait active --timeout 1m")
	checkPaymentFiles(t, successor.Predecessor.Height, " --key "+network.ResolvePath(network.Members[0].Key))
	t.Setenv("MARROW_GENESIS", "successor/genesis.json")
	for _, firm := range slices.Concat(firms, firms[:1]) {
		runShell(t, firm, blocks[repayBlock])
	}
	t.Setenv("MARROW_GENESIS", "firm4/successor/genesis.json")
	checkRepayments(t, len(firms))
	checkCursors(t)
	runProgram(t, 0, "marrow audit firm4/successor-node")
}

func checkSuccessorGenesis(t *testing.T, predecessor, successor *types.Genesis) {
	if supply, expected := testnet.Must(successor.SumSupply()), testnet.Must(predecessor.SumSupply()); supply != expected {
		t.Errorf("supply is %d, expected %d", supply, expected)
	}
	if keys, expected := successor.RegisteredKeys(), predecessor.RegisteredKeys()[4:]; !slices.Equal(keys[len(keys)-len(expected):], expected) || len(keys) > 6 {
		t.Errorf("the successor has %d validators, expected those without a pair and not a third of the stake", len(keys))
	}
}

// checkPaymentFiles pays one file from before the fork, and one from a branch.
func checkPaymentFiles(t *testing.T, commonHeight uint64, keyFlag string) {
	const statement = "marrow statement member0/* --csv"
	writeSettledPayments(t, "before.csv", "firm4/node", 1, commonHeight)
	if output := runProgram(t, app.ExitUnknownOutcome, "marrow pay --json before.csv"+keyFlag); !bytes.Contains(output, []byte("already used")) {
		t.Errorf("the file from before the fork gives %s, expected that an ID is already used", output)
	}
	if count := bytes.Count(runProgram(t, 0, statement), []byte(",transfer,")); count != 0 {
		t.Errorf("the file from before the fork made %d transfers, expected 0", count)
	}
	laterCount := writeSettledPayments(t, "later.csv", "firm4/node", commonHeight+1, commonHeight+1000)
	listed := testnet.Must(os.ReadFile("firm4/successor/later-transfers.csv"))
	// The list also has the operation with which member0's second host has registered.
	hasOtherPayer := func(transfer string) bool { return !strings.HasPrefix(transfer, "member0/") }
	if count := len(slices.DeleteFunc(listTransfers(listed), hasOtherPayer)); count != laterCount {
		t.Errorf("the export lists %d later transfers of member0, expected %d", count, laterCount)
	}
	if !bytes.HasPrefix(testnet.Must(os.ReadFile("firm6/successor/later-transfers-other.csv")), listed) {
		t.Error("the list of branch-a from the other branch does not start with that of firm4's home")
	}
	laterCount = removeConflicts(t, "later.csv")
	runProgram(t, 0, "marrow pay later.csv"+keyFlag)
	if count := bytes.Count(runProgram(t, 0, statement), []byte(",transfer,")); count < laterCount {
		t.Errorf("the statement has %d transfers after the branch's file, expected at least %d", count, laterCount)
	}
}

// readConflicts requires for each conflict a transfer with another ID and the same payer, payee and amount, which no branch has together with it.
func readConflicts(t *testing.T) []string {
	branches := readBranchTransfers()
	conflicts := listTransfers(testnet.Must(os.ReadFile("firm4/successor/conflicting-transfers.csv")))
	describePayment := func(transfer string) string {
		payer, _, _ := strings.Cut(transfer, "/")
		return fmt.Sprint(payer, strings.Fields(transfer)[2:])
	}
	for _, conflict := range conflicts {
		if !slices.ContainsFunc(slices.Concat(branches...), func(other string) bool {
			hasBoth := func(branch []string) bool { return slices.Contains(branch, conflict) && slices.Contains(branch, other) }
			return describePayment(other) == describePayment(conflict) && !slices.ContainsFunc(branches, hasBoth)
		}) {
			t.Errorf("the conflict %q resembles no transfer of another branch", conflict)
		}
	}
	return conflicts
}

func readBranchTransfers() (branches [][]string) {
	for _, path := range testnet.Must(filepath.Glob("firm4/successor/later-transfers*.csv")) {
		branches = append(branches, listTransfers(testnet.Must(os.ReadFile(path))))
	}
	return branches
}

// removeConflicts returns the remaining row count of the payment file at path. The load can
// give two transfers on different branches one payer, payee and amount, which uses up both IDs.
func removeConflicts(t *testing.T, path string) int {
	conflicts, rows := readConflicts(t), testnet.Must(csv.NewReader(bytes.NewReader(testnet.Must(os.ReadFile(path)))).ReadAll())
	rows = slices.DeleteFunc(rows, func(row []string) bool {
		return slices.Contains(conflicts, fmt.Sprintln(row[1], row[0], row[2], row[3]))
	})
	return writePayments(t, path, rows)
}

// listTransfers returns the ID, accounts and amount of each transfer in CSV content.
func listTransfers(content []byte) (transfers []string) {
	rows := testnet.Must(csv.NewReader(bytes.NewReader(content)).ReadAll())
	for _, row := range rows[1:] {
		getField := func(name string) string { return row[slices.Index(rows[0], name)] }
		if getField("kind") == "transfer" {
			transfers = append(transfers, fmt.Sprintln(getField("from"), getField("id"), getField("to"), getField("amount")))
		}
	}
	return transfers
}

// checkRepayments requires that the successor has each transfer of the branches by the first memberCount members once.
func checkRepayments(t *testing.T, memberCount int) {
	var expected, actual []string
	listed := slices.Concat(readBranchTransfers()...)
	for index := range memberCount {
		prefix := fmt.Sprintf("member%d/", index)
		transfers := listTransfers(runProgram(t, 0, "marrow statement --csv "+prefix+"*"))
		hasOtherPayer := func(transfer string) bool { return !strings.HasPrefix(transfer, prefix) }
		actual = append(actual, slices.DeleteFunc(transfers, hasOtherPayer)...)
		expected = append(expected, slices.DeleteFunc(slices.Clone(listed), hasOtherPayer)...)
	}
	conflicts := readConflicts(t)
	isConflict := func(transfer string) bool { return slices.Contains(conflicts, transfer) }
	slices.Sort(expected)
	slices.Sort(actual)
	expected, actual = slices.DeleteFunc(slices.Compact(expected), isConflict), slices.DeleteFunc(actual, isConflict)
	if len(expected) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("the successor has %d transfers, expected the %d of the branches", len(actual), len(expected))
	}
}

// checkCursors requires that watch resumes from a cursor of the successor, and from none of the predecessor.
func checkCursors(t *testing.T) {
	const watch = "marrow watch member0/* --json --cursor "
	cursor := regexp.MustCompile(`"cursor": ?"(.*?)"`).FindSubmatch(runProgram(t, 0, "marrow statement member0/* --json"))[1]
	runProgram(t, 0, watch+string(cursor)+" --timeout 8s")
	runProgram(t, app.ExitFailure, watch+"5:0 --timeout 1m")
	runProgram(t, app.ExitFailure, watch+"5 --timeout 1m")
}
