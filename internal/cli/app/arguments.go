package app

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

// ParseArchiveNode parses the value of a flag, NODE=DOMAIN, with findNode.
func ParseArchiveNode(text string, findNode func(name string) (types.NodeID, error)) (types.ArchiveNode, error) {
	name, domain, hasDomain := strings.Cut(text, "=")
	if !hasDomain {
		return types.ArchiveNode{}, fmt.Errorf("%.80q has no failure domain, as in %s=frankfurt", text, name)
	}
	node, err := findNode(name)
	return types.ArchiveNode{Node: node, FailureDomain: domain}, cmp.Or(err, types.ValidateFailureDomain(domain))
}

var currencyPattern = regexp.MustCompile(`^[A-Z]{3}$`)

func AddCurrencyFlag(command *cobra.Command, code *string) {
	command.Flags().Func("currency", "the network's currency `CODE`, if its genesis names none", func(text string) error {
		if *code = strings.ToUpper(text); !currencyPattern.MatchString(*code) {
			return errors.New("expected an ISO 4217 code such as EUR")
		}
		return nil
	})
}

// ResolveCurrency returns the genesis's currency, or else flagValue. Both may be empty.
func ResolveCurrency(flagValue string, genesis *types.Genesis) (string, error) {
	code := cmp.Or(genesis.Currency, flagValue)
	if flagValue != "" && flagValue != code {
		return "", NewUsageError("--currency is %s, but the genesis names %s", flagValue, code)
	}
	return code, nil
}

func GenerateID() string { return strings.ToLower(rand.Text()) }

func AddSourceFlag(command *cobra.Command, account *string) {
	command.Flags().StringVar(account, "from", "", "`ACCOUNT` to debit (default the member's account 0)")
}

// ParseSourceAccount parses --from, which must be an account of member.
func ParseSourceAccount(text, member string) (types.Account, error) {
	account, err := ParseAccountArgument("--from", cmp.Or(text, member))
	if err == nil && account.Member != member {
		err = client.NewProblem(client.CodeUnauthorizedKey, "--from is %v, but --key signs only for accounts of member %q, such as %s/0", account, member, member)
	}
	return account, err
}

func AddAddressFlag(command *cobra.Command, addresses *[]string) {
	command.Flags().StringSliceVar(addresses, "address", nil, "`HOST:PORT` at which other nodes reach the peer port; a failover pair has two, separated by a comma")
}

// ResolveInput maps "-" to standard input.
func ResolveInput(path string) string {
	if path == "-" {
		return home.StandardInputPath
	}
	return path
}
