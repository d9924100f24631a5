package home

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/tomlfile"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

const (
	configVersion = 1
	// DefaultAPIPort and DefaultPeerPort are below every usual ephemeral port range.
	DefaultAPIPort  = 7600
	DefaultPeerPort = 7601
	// DefaultRetention covers a weekend, after which a restored node can still replay from any peer.
	DefaultRetention = 72 * time.Hour
)

// Config is the content of config.toml. Relative paths start at the home.
type Config struct {
	Version    int    `toml:"version"`
	PeerListen string `toml:"peer_listen" comment:"Address that accepts connections from other nodes."`
	APIListen  string `toml:"api_listen" comment:"Address of the HTTP API. Any but loopback needs api_token_file, tls_certificate_file and tls_key_file."`

	APITokenFile       string `toml:"api_token_file,omitempty"`
	TLSCertificateFile string `toml:"tls_certificate_file,omitempty"`
	TLSKeyFile         string `toml:"tls_key_file,omitempty"`

	LogLevel  slog.Level `toml:"log_level" comment:"debug, info, warn or error."`
	LogFormat string     `toml:"log_format" comment:"text or json."`

	// DigestStore is "tmpfs" or empty, a directory outside the home, or the URL of a PostgreSQL database.
	DigestStore             string `toml:"digest_store,omitempty"`
	DigestStorePasswordFile string `toml:"digest_store_password_file,omitempty"`

	// Retention is how long blocks are kept. Zero, as in the homes of earlier releases, keeps all of them.
	Retention tomlfile.Duration `toml:"retention,omitempty" comment:"Older blocks are deleted once the archive nodes have attested them. Without this line, all are kept."`
	// FailureDomain is what an archive node declares in its attestations.
	FailureDomain string `toml:"failure_domain,omitempty"`
	// Archive is a directory, or the URL of a bucket in an S3-compatible store.
	Archive                string `toml:"archive,omitempty"`
	ArchiveCredentialsFile string `toml:"archive_credentials_file,omitempty"`
	ArchiveRegion          string `toml:"archive_region,omitempty"`
	ArchiveCAFile          string `toml:"archive_ca_file,omitempty"`
	// KeepsAllIDs keeps the archived IDs of other members on the disk too.
	KeepsAllIDs bool `toml:"keep_all_ids,omitempty"`
	// DialOverrides replace the addresses that the ledger lists for a node.
	DialOverrides map[types.NodeID][]string `toml:"dial_overrides,omitempty"`
}

// NewConfig returns the configuration of a new home.
func NewConfig() Config {
	return Config{
		Version:    configVersion,
		PeerListen: ":" + strconv.Itoa(DefaultPeerPort),
		APIListen:  "127.0.0.1:" + strconv.Itoa(DefaultAPIPort),
		LogLevel:   slog.LevelInfo,
		LogFormat:  "text",
		Retention:  tomlfile.Duration{Duration: DefaultRetention},
	}
}

// ParseConfig decodes and validates config.toml. Omitted keys keep their
// defaults, except retention, and unknown keys are errors.
func ParseConfig(data []byte) (Config, error) {
	config := NewConfig()
	config.Retention.Duration = 0
	if err := tomlfile.Decode(data, &config); err != nil {
		return Config{}, err
	}
	return config, config.Validate()
}

// Validate reports every invalid value.
func (c *Config) Validate() error {
	problems := []error{validateAddress("peer_listen", c.PeerListen), validateAddress("api_listen", c.APIListen)}
	problems = append(problems, c.validateDigestStore())
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	require(c.Version == configVersion, "version is %d, expected %d", c.Version, configVersion)
	require(c.LogFormat == "text" || c.LogFormat == "json", "log_format is %q, expected text or json", c.LogFormat)
	require(c.Retention.Duration == 0 || c.Retention.Duration >= blockstore.MinRetention, "retention %v is below the minimum of %v", c.Retention, blockstore.MinRetention)
	require(c.hasArchiveURL() == (c.ArchiveCredentialsFile != ""), "archive_credentials_file must be set if, and only if, archive is a URL")
	require(c.hasArchiveURL() || c.ArchiveRegion == "", "archive_region is set, but archive is not a URL")
	require(strings.HasPrefix(c.Archive, "https://") || c.ArchiveCAFile == "",
		"archive_ca_file is set, but archive is not an https URL")
	require((c.TLSCertificateFile == "") == (c.TLSKeyFile == ""), "tls_certificate_file and tls_key_file must be set together")
	require(IsLoopback(c.APIListen) || (c.APITokenFile != "" && c.TLSCertificateFile != ""),
		"api_listen %q is not a loopback address, so it needs api_token_file, tls_certificate_file and tls_key_file", c.APIListen)
	if c.FailureDomain != "" {
		problems = append(problems, types.ValidateFailureDomain(c.FailureDomain))
	}
	for node, addresses := range c.DialOverrides {
		require(len(addresses) > 0, "dial_overrides.%d has no address", node)
		for _, address := range addresses {
			problems = append(problems, validateAddress(fmt.Sprintf("dial_overrides.%d", node), address))
		}
	}
	return errors.Join(problems...)
}

// NewLogger returns a logger with the configured level and format.
func (c *Config) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

func validateAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s is %q, expected HOST:PORT: %w", key, address, err)
	}
	return nil
}

// IsLoopback reports whether only this machine can reach address, a HOST:PORT.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return apitypes.IsLoopbackHost(host)
}
