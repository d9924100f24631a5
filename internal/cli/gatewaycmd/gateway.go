// Package gatewaycmd has the command that runs a member's gateway.
package gatewaycmd

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/base/logqueue"
	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/gateway"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/payment/directory"
	"marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

const keyRetryInterval, keyWarningInterval = time.Second, 30 * time.Second

type gatewayFlags struct {
	listenAddress, keyReference, tokenPath, metricsTokenPath string
	certificatePath, tlsKeyPath, clientAuthorityPath         string
	sourceAccount, directoryPath, currency                   string
	decryptionKeyReferences                                  []string
	confirmsNewMessages                                      bool
	instantTimeout                                           time.Duration
}

// NewGatewayCommand returns "marrow gateway".
func NewGatewayCommand(a *app.App) *cobra.Command {
	f := new(gatewayFlags)
	const summary = "Serve a payment hub over HTTP: sign its payments, and verify and decrypt what it receives"
	command := a.NewCommand("gateway --listen ADDRESS --key KEY --client-token-file FILE", summary,
		func(ctx context.Context, _ []string) error { return f.runGateway(ctx, a) })
	command.Long = summary + `.

The gateway stores nothing, so several can serve one member. --timeout bounds a request's
wait for the ledger (default 30s), and --json selects logs in JSON.`
	flags := command.Flags()
	flags.StringVar(&f.listenAddress, "listen", "", "`ADDRESS` for the hub, as HOST:PORT; any but loopback needs TLS")
	submit.AddKeyFlag(command, &f.keyReference)
	keycmd.AddDecryptionKeysFlag(command, &f.decryptionKeyReferences, "decryption-key", ", for the details of payments")
	flags.StringVar(&f.tokenPath, "client-token-file", "", "`FILE` with the bearer token that the hub must send")
	flags.StringVar(&f.metricsTokenPath, "metrics-token-file", "", "`FILE` with a bearer token that can only read /metrics")
	flags.StringVar(&f.certificatePath, "tls-certificate", "", "PEM `FILE` with the gateway's certificate chain")
	flags.StringVar(&f.tlsKeyPath, "tls-key", "", "PEM `FILE` with the key of --tls-certificate")
	flags.StringVar(&f.clientAuthorityPath, "client-ca", "", "PEM `FILE` with the authorities of which the hub must present a certificate")
	flags.StringVar(&f.directoryPath, "directory", "", "CSV `FILE` of identifier,account,bank that maps accounts and banks")
	flags.DurationVar(&f.instantTimeout, "instant-timeout", gateway.DefaultInstantTimeout,
		"`DURATION` from the AccptncDtTm of an instant payment to its deadline")
	flags.BoolVar(&f.confirmsNewMessages, "confirm-new-messages", false,
		"state that no earlier release has paid a message that was created after the upgrade to protocol version 5")
	app.AddSourceFlag(command, &f.sourceAccount)
	app.AddCurrencyFlag(command, &f.currency)
	a.AddTimeZoneFlag(command)
	app.RequireFlags(command, "listen")
	command.MarkFlagsOneRequired("client-token-file", "client-ca")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return command
}

func (f *gatewayFlags) runGateway(ctx context.Context, a *app.App) error {
	if err := f.checkFlags(a); err != nil {
		return err
	}
	// Neither a log rotation nor a closed pipe stops the service.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	logSettings := home.NewConfig()
	if a.IsJSON {
		logSettings.LogFormat = "json"
	}
	logger, stopLogger := logqueue.StartLogger(os.Stderr, logSettings.NewLogger)
	defer stopLogger()
	connection, err := a.NewServiceClient(logger)
	if err != nil {
		return err
	}
	defer connection.Close()
	config := gateway.Config{
		Client: connection.Client, Genesis: connection.Config.Genesis, Logger: logger, OwnsProcess: true,
		TimeZone: a.TimeZone, Timeout: a.Timeout, InstantTimeout: f.instantTimeout, ConfirmsNewMessages: f.confirmsNewMessages,
	}
	if err := cmp.Or(f.loadAccess(&config), f.loadPaymentSettings(&config)); err != nil {
		return err
	}
	if err := f.loadKeys(ctx, &config); ctx.Err() != nil {
		return nil //nolint:nilerr // A signal has ended the wait for a token.
	} else if err != nil {
		return err
	}
	g, err := gateway.New(ctx, config)
	if ctx.Err() != nil {
		return nil //nolint:nilerr // A signal has ended the wait for a node.
	} else if err != nil {
		return app.WithExitCode(app.ExitFailure, err)
	}
	listener, err := net.Listen("tcp", f.listenAddress)
	if err != nil {
		return err
	}
	logger.Info("the gateway is listening", "member", g.GetMember(), "address", listener.Addr().String(), "tls", config.TLS != nil)
	defer logger.Info("the gateway has stopped")
	return g.Serve(ctx, listener)
}

func (f *gatewayFlags) checkFlags(a *app.App) error {
	switch _, _, err := net.SplitHostPort(f.listenAddress); {
	case err != nil:
		return app.NewUsageError("--listen is %q, expected HOST:PORT", f.listenAddress)
	case f.certificatePath == "" && !home.IsLoopback(f.listenAddress):
		return app.NewUsageError("--listen %s is not a loopback address, so it needs --tls-certificate and --tls-key", f.listenAddress)
	case f.certificatePath == "" && f.clientAuthorityPath != "":
		return app.NewUsageError("--client-ca needs --tls-certificate and --tls-key")
	case f.instantTimeout < time.Millisecond || f.instantTimeout > types.MaxOpenDuration:
		return app.NewUsageError("--instant-timeout is %v, expected 1ms to %v", f.instantTimeout, types.MaxOpenDuration)
	case a.Timeout > client.MaxWait:
		return app.NewUsageError("--timeout is %v, and a gateway's limit is %v", a.Timeout, client.MaxWait)
	}
	return nil
}

func (f *gatewayFlags) loadAccess(config *gateway.Config) (err error) {
	if f.tokenPath != "" {
		config.Token, err = home.ReadToken(f.tokenPath)
	}
	if err == nil && f.metricsTokenPath != "" {
		config.MetricsToken, err = home.ReadToken(f.metricsTokenPath)
	}
	if err == nil && f.certificatePath != "" {
		config.TLS, err = home.LoadServerTLS(f.certificatePath, f.tlsKeyPath, config.Logger)
	}
	if err == nil && f.clientAuthorityPath != "" {
		// Probes have no certificate. The server refuses every other request without one.
		config.TLS.ClientAuth = tls.VerifyClientCertIfGiven
		config.TLS.ClientCAs, err = home.ReadAuthorities(f.clientAuthorityPath)
	}
	return err
}

func (f *gatewayFlags) loadPaymentSettings(config *gateway.Config) (err error) {
	config.Currency, err = app.ResolveCurrency(f.currency, config.Genesis)
	if err == nil && f.sourceAccount != "" {
		config.Source, err = app.ParseAccountArgument("--from", f.sourceAccount)
	}
	if err == nil && f.directoryPath != "" {
		config.Directory, err = home.ParseFile(f.directoryPath, func(data []byte) (directory.Directory, error) {
			return table.ReadDirectory(bytes.NewReader(data))
		})
	}
	return err
}

// waitForKey repeats readKey while a token is unavailable, until ctx ends. It never repeats a PIN that the token has rejected.
func waitForKey[T any](ctx context.Context, logger *slog.Logger, readKey func() (T, error)) (T, error) {
	warning := rate.Sometimes{Interval: keyWarningInterval}
	for {
		key, err := readKey()
		if _, isUnavailable := errors.AsType[pkcs11.UnavailableError](err); !isUnavailable || errors.Is(err, pkcs11.ErrPIN) {
			return key, err
		}
		warning.Do(func() { logger.Warn("the gateway waits for a key in a token", "error", err) })
		select {
		case <-time.After(keyRetryInterval):
		case <-ctx.Done():
			return key, err
		}
	}
}

func (f *gatewayFlags) loadKeys(ctx context.Context, config *gateway.Config) (err error) {
	config.Key, err = waitForKey(ctx, config.Logger, func() (types.Signer, error) {
		return submit.ReadSigningKey(resolveKeyReference(f.keyReference))
	})
	if err != nil {
		return err
	}
	for _, reference := range f.decryptionKeyReferences {
		keys, err := waitForKey(ctx, config.Logger, func() ([]*details.Key, error) {
			return keycmd.ReadDecryptionKeys([]string{resolveKeyReference(reference)})
		})
		if err != nil {
			return fmt.Errorf("--decryption-key: %w", err)
		}
		config.DecryptionKeys = append(config.DecryptionKeys, keys...)
	}
	if fileKey, isFile := config.Key.(*types.PrivateKey); isFile {
		config.DecryptionKeys = append(config.DecryptionKeys, details.ConvertSigningKey(fileKey))
	}
	return nil
}

// resolveKeyReference returns the PKCS#11 URI in the file at reference, or else reference. So the service's unit and its
// manifest, which name the files of the keys, also serve a hardware module.
func resolveKeyReference(reference string) string {
	// A pipe can be read only once. The reader of the key reports any error.
	if info, err := os.Stat(reference); err == nil && info.Mode().IsRegular() {
		if text, _ := home.ParseFile(reference, func(data []byte) (string, error) { return string(bytes.TrimSpace(data)), nil }); pkcs11.IsURI(text) {
			return text
		}
	}
	return reference
}
