package app

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/pflag"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/home"
)

// ApplyHome derives the common flags' defaults from a node's home, after flags are parsed. The order of precedence is
// a setting's own flag, --home, the setting's variable, and MARROW_HOME. It reads no file, because an offline command
// must not depend on the home.
func (a *App) ApplyHome(flags *pflag.FlagSet) {
	directory := cmp.Or(a.homeFlagValue, os.Getenv(HomeVariable))
	usesHome := func(flag, variable string) bool {
		return directory != "" && !flags.Changed(flag) && (a.homeFlagValue != "" || os.Getenv(variable) == "")
	}
	if usesHome("genesis", GenesisVariable) {
		a.GenesisPath = filepath.Join(directory, home.GenesisFile)
	}
	// Another node must not receive the home's token.
	if !usesHome("node", NodeVariable) {
		return
	}
	a.nodeHomeDirectory = directory
	if usesHome("token-file", TokenFileVariable) {
		a.tokenPath = ""
	}
	if usesHome("ca", authorityVariable) {
		a.authorityPath = ""
	}
}

// hasConfiguredNode reports whether a flag or a variable selects a node.
func (a *App) hasConfiguredNode() bool {
	return len(a.NodeURLs) > 0 || a.nodeHomeDirectory != "" || os.Getenv(NodeVariable) != ""
}

// configureHomeNode points config at the node of the home in directory. It keeps a token and authorities that config has.
func configureHomeNode(config *client.Config, directory string) (err error) {
	h := &home.Home{Directory: directory}
	if h.Config, err = home.ReadConfig(directory); err != nil {
		return fmt.Errorf("read the home that --home or %s names: %w", HomeVariable, err)
	}
	config.URLs = []string{h.Config.BuildLocalAPIURL()}
	if config.Token == "" {
		config.Token, err = h.ReadAPIToken()
	}
	if err != nil || config.RootCAs != nil || h.Config.TLSCertificateFile == "" {
		return err
	}
	transport := client.NewTransport(nil)
	transport.Proxy, config.Transport = nil, transport
	transport.TLSClientConfig, err = h.LoadLocalClientTLS()
	return err
}
