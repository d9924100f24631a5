package app

import (
	"log/slog"

	"marlowe.example/marrow/client"
)

// NewServiceClient returns the client of a command that runs until it is stopped. Unlike CallWithGenesis, it has no
// timeout, and makes no request.
func (a *App) NewServiceClient(logger *slog.Logger) (_ *Connection, err error) {
	if a.GenesisPath == "" {
		return nil, errGenesisRequired
	} else if a.allowsStaleReads {
		return nil, NewUsageError("--stale does not apply to a service, whose clients could not tell a stale answer")
	}
	c := new(Connection)
	c.IsTimeoutFixed.Store(true)
	if c.Config, err = a.loadClientConfig(); err != nil {
		return nil, err
	}
	if err := a.configureTrust(c); err != nil {
		return nil, err
	}
	notes := NewThrottle(retryNoteInterval)
	c.Config.OnRetry = func(nodeURL string, err error) {
		notes.Do(func() { logger.Warn("a request to a node has failed, and is repeated", "node", nodeURL, "error", err) })
	}
	c.Client, err = client.New(c.Config)
	return c, WithExitCode(ExitUsage, err)
}
