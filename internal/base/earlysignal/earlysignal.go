// Package earlysignal makes the command "node" of a program that imports it ignore SIGHUP during package
// initialization. It must not import fmt or reflect, so that it is initialized before the libraries that do.
package earlysignal

import (
	"os"
	"os/signal"
	"syscall"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		signal.Ignore(syscall.SIGHUP)
	}
}
