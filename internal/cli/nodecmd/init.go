package nodecmd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// homeSpec holds the flags of "marrow init".
type homeSpec struct {
	home.Home
	checkpoint                *verify.Checkpoint
	genesisHash               *types.Hash
	apiHosts                  []string
	isObserver, shouldEncrypt bool
}

func NewInitCommand(a *app.App) (command *cobra.Command) {
	spec := &homeSpec{Home: home.Home{Config: home.NewConfig()}}
	command = a.NewCommand("init --home DIRECTORY", "Create a node's home: its configuration and keys", func(context.Context, []string) (err error) {
		// MARROW_GENESIS may name a network other than the one that is about to be founded.
		if command.Flag("genesis").Changed {
			if spec.Genesis, err = app.ReadAgreedGenesis(a.GenesisPath, spec.genesisHash); err != nil {
				return err
			}
		} else if spec.genesisHash != nil {
			return app.NewUsageError("--hash needs --genesis FILE")
		}
		if a.CheckpointPath != "" {
			if spec.Genesis == nil {
				return app.NewUsageError("--checkpoint needs --genesis FILE")
			}
			if spec.checkpoint, err = app.ReadNodeCheckpoint(spec.Genesis, a.CheckpointPath); err != nil {
				return err
			}
		}
		if err := spec.completeConfig(); err != nil {
			return app.WithExitCode(app.ExitUsage, err)
		}
		if err := spec.prepareDigestStore(); err != nil {
			return err
		}
		if err := spec.createHome(a.GenesisPath); errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%w: a home is never overwritten, so choose another --home", err)
		} else if err != nil {
			return err
		}
		return printHome(a, spec)
	})
	app.AddHomeFlag(command, &spec.Directory)
	app.AddHashFlag(command, &spec.genesisHash)
	flags := command.Flags()
	flags.StringVar(&spec.Config.PeerListen, "peer-listen", spec.Config.PeerListen, "`ADDRESS` that accepts connections from other nodes")
	flags.StringVar(&spec.Config.APIListen, "api-listen", spec.Config.APIListen, "`ADDRESS` of the HTTP API; any but loopback gets a TLS certificate")
	flags.StringSliceVar(&spec.apiHosts, "api-host", nil, "`HOSTS` under which clients reach the API, for its certificate")
	flags.BoolVar(&spec.isObserver, "observer", false, "create no validator key: the node follows the ledger and never votes")
	flags.StringVar(&spec.Config.DigestStore, "digest-store", "",
		"`STORE` that lets a validator resume after a reboot: an absolute directory on a volume that is never restored, "+
			"or postgres://USER@HOST/DATABASE (default tmpfs, which lasts until a reboot)")
	flags.StringVar(&spec.Config.DigestStorePasswordFile, "digest-store-password-file", "",
		"`FILE` with the password of the PostgreSQL user")
	keycmd.AddEncryptFlag(command, &spec.shouldEncrypt)
	return command
}

func (s *homeSpec) completeConfig() error {
	s.Config.APITokenFile = home.TokenFile
	host, _, err := net.SplitHostPort(s.Config.APIListen)
	if err == nil && (len(s.apiHosts) > 0 || !home.IsLoopback(s.Config.APIListen)) {
		if host != "" && !net.ParseIP(host).IsUnspecified() {
			s.apiHosts = append(s.apiHosts, host)
		}
		if len(s.apiHosts) == 0 {
			return fmt.Errorf("--api-listen %s serves TLS: pass the host names or IP addresses for its certificate with --api-host", s.Config.APIListen)
		}
		s.Config.UseSecureAPI()
	}
	if err := s.Config.Validate(); err != nil {
		return err
	}
	return s.completeDigestStore()
}

// completeDigestStore resolves the flags' paths, which start at the working directory.
func (s *homeSpec) completeDigestStore() (err error) {
	if s.Config.GetDigestStoreKind() == apitypes.DigestStoreDirectory {
		if !filepath.IsAbs(s.Config.DigestStore) {
			return fmt.Errorf("--digest-store is %q, expected an absolute path", s.Config.DigestStore)
		}
		_, err = s.LocateDigestDirectory()
	} else if s.Config.DigestStorePasswordFile != "" {
		s.Config.DigestStorePasswordFile, err = filepath.Abs(s.Config.DigestStorePasswordFile)
	}
	return err
}

// prepareDigestStore creates no parent of a directory, because a missing one means that the volume is not mounted.
func (s *homeSpec) prepareDigestStore() error {
	if s.Config.GetDigestStoreKind() != apitypes.DigestStoreDirectory {
		_, err := s.ReadDigestStorePassword()
		return err
	}
	if info, err := os.Stat(s.Config.DigestStore); err == nil && info.IsDir() {
		return nil
	}
	if err := os.Mkdir(s.Config.DigestStore, 0o700); err != nil {
		return fmt.Errorf("--digest-store: %w", err)
	}
	return recordlog.SyncDirectory(vfs.Default, filepath.Dir(s.Config.DigestStore))
}

func (s *homeSpec) createHome(genesisPath string) error {
	passphrase, err := keycmd.ReadNewPassphrase(s.shouldEncrypt)
	if err == nil {
		s.TransportKey, err = types.GenerateKey()
	}
	if err == nil && !s.isObserver {
		s.ValidatorKey, err = bls.GenerateKey(rand.Reader)
	}
	if err == nil {
		err = home.Create(&s.Home, passphrase)
	}
	if err == nil && s.Genesis != nil {
		err = app.InstallGenesis(s.Genesis, genesisPath, s.Directory)
	}
	if err == nil && s.checkpoint != nil {
		err = s.LocateCheckpoint(vfs.Default).Write(s.checkpoint)
	}
	if err != nil {
		return err
	}
	if len(s.apiHosts) == 0 {
		return s.WriteAPIToken(home.NewToken())
	}
	authority, err := home.NewAuthority()
	if err != nil {
		return err
	}
	authorityFile := app.OutputFile{Path: s.ResolvePath(home.AuthorityFile)}
	return errors.Join(s.SecureAPI(authority, home.NewToken(), s.apiHosts...), authorityFile.Write(func(output io.Writer) error {
		_, err := output.Write(authority.EncodeCertificate())
		return err
	}))
}

func printHome(a *app.App, spec *homeSpec) error {
	result := map[string]any{"home": spec.Directory, "transport_key": spec.TransportKey.PublicKey()}
	result["token_file"] = spec.ResolvePath(home.TokenFile)
	if !spec.isObserver {
		result["validator_key"] = spec.ValidatorKey.PublicKey()
	}
	return a.PrintResult(result, func() {
		a.PrintLine("Created %s. Back up its .key files.", spec.Directory)
		a.PrintLine("Commands on this machine reach the node with --home %s, or with that path in %s.", spec.Directory, app.HomeVariable)
		if len(spec.apiHosts) > 0 {
			a.PrintLine("API clients need https, --token-file %s and --ca %s", spec.ResolvePath(home.TokenFile), spec.ResolvePath(home.AuthorityFile))
		} else {
			a.PrintLine("API clients need --token-file %s, or that path in %s", result["token_file"], app.TokenFileVariable)
		}
		if !spec.isObserver && spec.Config.GetDigestStoreKind() == apitypes.DigestStoreTmpfs {
			a.PrintLine("The digest store is tmpfs. Set digest_store in config.toml, so that the validator stays registered after a reboot.")
		}
		role := "observer"
		if !spec.isObserver {
			role = "validator"
		}
		if spec.Genesis != nil {
			a.PrintLine("Next: 'marrow %s register'.", role)
			return
		}
		if !spec.isObserver {
			a.PrintLine("To found a network: 'marrow genesis entry'.")
		}
		a.PrintLine("To join a running network: 'marrow genesis install', 'marrow %s register', then 'marrow node'.", role)
	})
}
