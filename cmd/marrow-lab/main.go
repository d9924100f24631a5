// Command marrow-lab applies load and faults to test networks, and checks the promises.
package main

import (
	"os"

	"marlowe.example/marrow/internal/cli"
	"marlowe.example/marrow/internal/lab/command"
	"marlowe.example/marrow/internal/process"
)

func init() { process.RaiseNodeTimerSlack() }

func main() { os.Exit(cli.Execute(command.NewRootCommand())) }
