package cli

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
	"marlowe.example/marrow/types"
)

// The environment variables that the common flags override.
const (
	nodeVariable      = "MARROW_NODE"
	genesisVariable   = "MARROW_GENESIS"
	tokenFileVariable = "MARROW_TOKEN_FILE"
	authorityVariable = "MARROW_CA"
)

const defaultTimeout = time.Minute

var defaultNodeURL = fmt.Sprintf("http://127.0.0.1:%d", home.DefaultAPIPort)

// app holds the common flags and the output of one invocation.
type app struct {
	printer
	nodeURLs         []string
	genesisPath      string
	checkpointPath   string
	tokenPath        string
	authorityPath    string
	allowsStaleReads bool
	// hasNewID is set if the command has generated its ID, which no earlier run can have used.
	hasNewID bool
	// timeout is 0 unless --timeout is given.
	timeout time.Duration
	// timeZone is nil unless --time-zone is given.
	timeZone *time.Location
}

func (a *app) addCommonFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&a.nodeURLs, "node", nil, "comma-separated `URLS` of nodes, in order of preference (default $"+nodeVariable+", or "+defaultNodeURL+")")
	flags.StringVar(&a.genesisPath, "genesis", os.Getenv(genesisVariable), "genesis `FILE` that proofs are verified against (or $"+genesisVariable+")")
	flags.StringVar(&a.checkpointPath, "checkpoint", "", "trust only the validator set in `FILE`, from 'marrow checkpoint', and its successors")
	flags.StringVar(&a.tokenPath, "token-file", os.Getenv(tokenFileVariable), "`FILE` with the API's bearer token (or $"+tokenFileVariable+")")
	flags.StringVar(&a.authorityPath, "ca", os.Getenv(authorityVariable), "PEM `FILE` with the API's certificate authorities (or $"+authorityVariable+")")
	flags.BoolVar(&a.allowsStaleReads, "stale", false, "accept balances and lists from a node that is behind the network")
	flags.BoolVar(&a.isJSON, "json", false, "write only JSON to standard output")
	flags.Func("timeout", "`DURATION` without progress after which a client command exits with code 3 (default 1m)", a.parseTimeout)
}

func (a *app) parseTimeout(text string) (err error) {
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		text += "s"
	}
	if a.timeout, err = time.ParseDuration(text); err != nil || a.timeout <= 0 {
		return errors.New("expected a positive duration such as 30s or 2m")
	}
	return nil
}

func (a *app) listNodeURLs() []string {
	list := cmp.Or(strings.Join(a.nodeURLs, ","), os.Getenv(nodeVariable), defaultNodeURL)
	return strings.Fields(strings.ReplaceAll(list, ",", " "))
}

// requireGenesis reads the genesis file of a command that cannot run without one.
func (a *app) requireGenesis() (*types.Genesis, error) {
	if a.genesisPath == "" {
		return nil, newUsageError("the network's genesis file is required: pass --genesis FILE or set %s", genesisVariable)
	}
	return home.ReadGenesis(a.genesisPath)
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func parseAccountArgument(name, text string) (types.Account, error) {
	account, err := types.ParseAccount(text)
	if err != nil {
		return account, newUsageError("%s must be MEMBER or MEMBER/NUMBER: %w", name, err)
	}
	return account, nil
}

func parseNodeID(text string) (types.NodeID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, newUsageError("INDEX is %q, expected a number from 'marrow validator list' or 'marrow observer list'", text)
	}
	return types.NodeID(id), nil
}

// parsePositiveAmount refuses zero, which in a withdrawal would mean the whole deposit.
func parsePositiveAmount(flag, text string, genesis *types.Genesis) (uint64, error) {
	amount, err := types.ParseAmount(text, genesis.Decimals)
	if err == nil && amount == 0 {
		err = errors.New("amount must be positive")
	}
	if err != nil {
		return 0, newUsageError("%s: %w", flag, err)
	}
	return amount, nil
}

// addChoiceFlag adds a flag whose value must be one of choices.
func addChoiceFlag(command *cobra.Command, value *string, name, usage string, choices ...string) {
	list := "'" + strings.Join(choices, "' or '") + "'"
	command.Flags().Func(name, usage+": "+list, func(text string) error {
		if *value = text; !slices.Contains(choices, text) {
			return fmt.Errorf("expected %s", list)
		}
		return nil
	})
}

// addTimeFlag refuses a time of day without a zone, whose meaning would depend on the machine.
func addTimeFlag(command *cobra.Command, instant *time.Time, name, usage string) {
	command.Flags().Func(name, usage+": an RFC 3339 `TIME`, or a date for 00:00 UTC", func(text string) (err error) {
		if *instant, err = parseTime(text, nil); err == nil && instant.IsZero() {
			return errZeroTime
		}
		return err
	})
}
