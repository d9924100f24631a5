package app

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/testnet"
)

func createSecureHome(t *testing.T, listenAddress string) *home.Home {
	h := &home.Home{Directory: t.TempDir(), Config: home.NewConfig()}
	h.Config.APIListen = listenAddress
	h.Config.UseSecureAPI()
	testnet.Must(0, home.WriteConfig(h.Directory, h.Config))
	testnet.Must(0, h.SecureAPI(testnet.Must(home.NewAuthority()), home.NewToken()))
	return h
}

// parseCommonFlags returns the App of a command line, in which NAME=VALUE sets a variable.
func parseCommonFlags(t *testing.T, commandLine string) *App {
	for _, name := range []string{HomeVariable, NodeVariable, GenesisVariable, TokenFileVariable, authorityVariable} {
		t.Setenv(name, "")
	}
	for _, word := range strings.Fields(commandLine) {
		if name, value, isVariable := strings.Cut(word, "="); isVariable {
			t.Setenv(name, value)
		}
	}
	a, flags := &App{Printer: Printer{Stdout: io.Discard, Stderr: io.Discard}}, pflag.NewFlagSet("", pflag.ContinueOnError)
	a.AddCommonFlags(flags)
	testnet.Must(0, flags.Parse(strings.Fields(commandLine)))
	a.ApplyHome(flags)
	return a
}

func TestPrecedenceOfTheHome(t *testing.T) {
	h := createSecureHome(t, ":7")
	t.Chdir(h.Directory)
	const otherToken = "token-of-another-node"
	testnet.Must(0, os.WriteFile("other.token", []byte(otherToken), 0o600))
	names := strings.NewReplacer("https://127.0.0.1:7", "own", testnet.Must(h.ReadAPIToken()), "own", home.GenesisFile, "own", otherToken, "other")
	for commandLine, expected := range map[string]string{
		"--home .":      "[own] own own",
		"MARROW_HOME=.": "[own] own own",
		"MARROW_HOME=missing MARROW_NODE=n MARROW_GENESIS=g MARROW_TOKEN_FILE=missing MARROW_CA=missing --home .": "[own] own own",
		"MARROW_HOME=. MARROW_GENESIS=g MARROW_TOKEN_FILE=other.token":                                            "[own] other g",
		"--home . --genesis g --token-file other.token":                                                           "[own] other g",
		"MARROW_HOME=. MARROW_NODE=n":                                                                             "[n]  own",
		"--home . --node n":                                                                                       "[n]  own",
	} {
		a := parseCommonFlags(t, commandLine)
		genesisPath := a.GenesisPath
		a.GenesisPath = ""
		config, err := a.loadClientConfig()
		if actual := names.Replace(fmt.Sprintf("%v %s %s", config.URLs, config.Token, genesisPath)); err != nil || actual != expected {
			t.Errorf("%s: URLs, token and genesis are %q with error %v, expected %q", commandLine, actual, err, expected)
		}
	}
}

func TestHomeTrustsOnlyItsOwnCertificate(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(output http.ResponseWriter, _ *http.Request) { fmt.Fprint(output, "{}") }))
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	own, other := createSecureHome(t, server.Listener.Addr().String()), createSecureHome(t, server.Listener.Addr().String())
	certificate := testnet.Must(tls.LoadX509KeyPair(own.ResolvePath(home.TLSCertificateFile), own.ResolvePath(home.TLSKeyFile)))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	server.StartTLS()
	defer server.Close()
	connect := func(h *home.Home) error {
		a := parseCommonFlags(t, "--home "+h.Directory)
		a.GenesisPath = ""
		return a.CallNodes(t.Context(), func(context.Context, *Connection) error { return nil })
	}
	if err := connect(own); err != nil {
		t.Error(err)
	}
	if err := connect(other); !isTLSError(err) {
		t.Errorf("error with the certificate of another home is %v, expected a failed verification", err)
	}
	if err := connect(&home.Home{Directory: filepath.Join(own.Directory, "missing")}); err == nil || !strings.Contains(err.Error(), HomeVariable) {
		t.Errorf("error of a missing home is %v, expected one that names %s", err, HomeVariable)
	}
}
