// Command marrow-lab applies load and faults to test networks, and checks the promises.
package main

import (
	"os"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/testing/lab/command"
)

func init() { process.RaiseNodeTimerSlack() }

func main() { os.Exit(app.Execute(command.NewRootCommand())) }
