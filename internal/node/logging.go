package node

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"marlowe.example/marrow/internal/base/logqueue"
	"marlowe.example/marrow/internal/node/home"
)

// startLogging returns a logger for standard error. Neither a full pipe, nor a closed one,
// nor the SIGHUP of a log rotation then stops the node.
func startLogging(config *home.Config) (logger *slog.Logger, stop func()) {
	logger, stopLogger := logqueue.StartLogger(os.Stderr, config.NewLogger)
	// Libraries use the package log, which follows the default logger.
	slog.SetDefault(logger)
	signal.Ignore(syscall.SIGPIPE)
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			logger.Warn("ignoring SIGHUP: restart the node to apply its configuration, or stop it with SIGTERM")
		}
	}()
	return logger, func() {
		signal.Stop(hangups)
		close(hangups)
		stopLogger()
	}
}
