package app

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/payment/statement"
	"marlowe.example/marrow/types"
)

// The environment variables that the common flags override.
const (
	NodeVariable      = "MARROW_NODE"
	GenesisVariable   = "MARROW_GENESIS"
	TokenFileVariable = "MARROW_TOKEN_FILE"
	authorityVariable = "MARROW_CA"
	HomeVariable      = "MARROW_HOME"
)

const DefaultTimeout = time.Minute

var DefaultNodeURL = fmt.Sprintf("http://127.0.0.1:%d", home.DefaultAPIPort)

// App holds the common flags and the output of one invocation.
type App struct {
	Printer
	NodeURLs         []string
	GenesisPath      string
	CheckpointPath   string
	tokenPath        string
	authorityPath    string
	allowsStaleReads bool
	homeFlagValue    string
	// nodeHomeDirectory, unless empty, is the home whose node replaces NodeURLs.
	nodeHomeDirectory string
	// HasNewID is set if the command has generated its ID, which no earlier run can have used.
	HasNewID bool
	// Timeout is 0 unless --timeout is given.
	Timeout time.Duration
	// TimeZone is nil unless --time-zone is given.
	TimeZone *time.Location
}

func (a *App) AddCommonFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&a.NodeURLs, "node", nil, "comma-separated `URLS` of nodes, in order of preference (default $"+NodeVariable+", or "+DefaultNodeURL+")")
	flags.StringVar(&a.GenesisPath, "genesis", os.Getenv(GenesisVariable), "genesis `FILE` that proofs are verified against (or $"+GenesisVariable+")")
	flags.StringVar(&a.CheckpointPath, "checkpoint", "", "trust only the validator set in `FILE`, from 'marrow checkpoint', and its successors")
	flags.StringVar(&a.tokenPath, "token-file", os.Getenv(TokenFileVariable), "`FILE` with the API's bearer token (or $"+TokenFileVariable+")")
	flags.StringVar(&a.authorityPath, "ca", os.Getenv(authorityVariable), "PEM `FILE` with the API's certificate authorities (or $"+authorityVariable+")")
	flags.StringVar(&a.homeFlagValue, "home", "", "`DIRECTORY` of a node on this machine, which supplies --node, --genesis, --token-file and --ca (or $"+HomeVariable+")")
	flags.BoolVar(&a.allowsStaleReads, "stale", false, "accept balances and lists from a node that is behind the network")
	flags.BoolVar(&a.IsJSON, "json", false, "write only JSON to standard output")
	flags.Func("timeout", "`DURATION` without progress after which a client command exits with code 3 (default 1m)", a.parseTimeout)
}

func (a *App) parseTimeout(text string) (err error) {
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		text += "s"
	}
	if a.Timeout, err = time.ParseDuration(text); err != nil || a.Timeout <= 0 {
		return errors.New("expected a positive duration such as 30s or 2m")
	}
	return nil
}

func (a *App) listNodeURLs() []string {
	list := cmp.Or(strings.Join(a.NodeURLs, ","), os.Getenv(NodeVariable), DefaultNodeURL)
	return strings.Fields(strings.ReplaceAll(list, ",", " "))
}

// RequireGenesis reads the genesis file of a command that cannot run without one.
func (a *App) RequireGenesis() (*types.Genesis, error) {
	if a.GenesisPath == "" {
		return nil, NewUsageError("the network's genesis file is required: pass --genesis FILE or set %s", GenesisVariable)
	}
	return home.ReadGenesis(a.GenesisPath)
}

func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func ParseAccountArgument(name, text string) (types.Account, error) {
	account, err := types.ParseAccount(text)
	if err != nil {
		return account, NewUsageError("%s must be MEMBER or MEMBER/NUMBER: %w", name, err)
	}
	return account, nil
}

func ParseNodeID(text string) (types.NodeID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, NewUsageError("INDEX is %q, expected a number from 'marrow validator list' or 'marrow observer list'", text)
	}
	return types.NodeID(id), nil
}

// ParsePositiveAmount refuses zero, which in a withdrawal would mean the whole deposit.
func ParsePositiveAmount(flag, text string, genesis *types.Genesis) (uint64, error) {
	amount, err := types.ParseAmount(text, genesis.Decimals)
	if err == nil && amount == 0 {
		err = errors.New("amount must be positive")
	}
	if err != nil {
		return 0, NewUsageError("%s: %w", flag, err)
	}
	return amount, nil
}

// AddChoiceFlag adds a flag whose value must be one of choices.
func AddChoiceFlag(command *cobra.Command, value *string, name, usage string, choices ...string) {
	list := "'" + strings.Join(choices, "' or '") + "'"
	command.Flags().Func(name, usage+": "+list, func(text string) error {
		if *value = text; !slices.Contains(choices, text) {
			return fmt.Errorf("expected %s", list)
		}
		return nil
	})
}

// AddTimeFlag refuses a time of day without a zone, whose meaning would depend on the machine.
func AddTimeFlag(command *cobra.Command, instant *time.Time, name, usage string) {
	command.Flags().Func(name, usage+": an RFC 3339 `TIME`, or a date for 00:00 UTC", func(text string) (err error) {
		if *instant, err = statement.ParseTime(text, nil); err == nil && instant.IsZero() {
			return statement.ErrZeroTime
		}
		return err
	})
}
