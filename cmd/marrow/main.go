// Command marrow runs a node or a test network, and is the client of both.
package main

import (
	"os"

	_ "marlowe.example/marrow/internal/base/earlysignal"
	_ "marlowe.example/marrow/internal/base/initialheap"
	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/cli"
	"marlowe.example/marrow/internal/cli/app"
)

func init() { process.RaiseNodeTimerSlack() }

func main() {
	exitCode := app.Execute(cli.NewRootCommand())
	pkcs11.StopHelpers()
	os.Exit(exitCode)
}
