package cli

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/testing/testnet"
)

var updatesReference = flag.Bool("update-reference", false, "rewrite the pages in docs/commands")

// referenceDirectory is absolute, because other tests change the working directory.
var referenceDirectory = testnet.Must(filepath.Abs("../../docs/commands"))

const (
	referenceColumns = 120
	referenceHeader  = "# Commands: %s\n\nGenerated from `--help` by `go test ./internal/cli -run Reference " +
		"-update-reference`.\n[The `marrow` command](../cli.md) has the common flags and the exit codes, and [the list of commands](../cli-commands.md) the JSON fields.\n"
)

// formatReference returns a section for each command below command that has no subcommands.
func formatReference(command *cobra.Command) (text string) {
	for _, child := range command.Commands() {
		text += formatReference(child)
	}
	if command.HasSubCommands() {
		return text
	}
	usage := strings.TrimSuffix(command.UseLine(), " [flags]") + "\n" +
		command.LocalFlags().FlagUsagesWrapped(referenceColumns)
	return fmt.Sprintf("\n## %s\n\n%s.\n\n```text\n%s```\n", strings.TrimPrefix(command.CommandPath(), "marrow "),
		command.Short, usage)
}

func TestReferenceMatchesTheHelp(t *testing.T) {
	root := NewRootCommand()
	for _, group := range root.Groups() {
		name := strings.ToLower(group.ID)
		expected := fmt.Sprintf(referenceHeader, name)
		for _, command := range root.Commands() {
			if command.GroupID == group.ID {
				expected += formatReference(command)
			}
		}
		path := filepath.Join(referenceDirectory, name+".md")
		if *updatesReference {
			testnet.Must(0, os.WriteFile(path, []byte(expected), 0o644))
		}
		if string(testnet.Must(os.ReadFile(path))) != expected {
			t.Errorf("%s differs from the help: run this test with -update-reference", path)
		}
	}
}
