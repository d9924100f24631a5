// Command marrow-lab applies load and faults to test networks, and checks the promises.
package main

import (
	"os"

	"marlowe.example/marrow/internal/cli"
	"marlowe.example/marrow/internal/lab/command"
)

func main() { os.Exit(cli.Execute(command.NewRootCommand())) }
