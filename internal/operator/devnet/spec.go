package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/big"
	"net"
	"path"
	"regexp"
	"slices"
	"strconv"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

const (
	// MaxValidators bounds a devnet's size.
	MaxValidators = 1000

	defaultValidatorCount    = 4
	defaultAccountsPerMember = 100
	defaultUnbonding         = 4 * time.Hour
	defaultStakeRatio        = 100
	// Weights are scaled by a power of ten, so that their ratios stay exact,
	// until the smallest deposit has at least minDeposit minor units.
	minDeposit      = 10_000_00
	maxTotalDeposit = 1_000_000_000_000_000_000
)

var (
	weightPattern   = regexp.MustCompile(`^[0-9]{0,19}\.?[0-9]{1,18}$`)
	hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
)

// Spec describes a network. A zero field takes its default in a new network,
// and matches any value of an existing one.
type Spec struct {
	ValidatorCount int `json:"validators"`
	// Stakes are positive decimal weights, one per validator.
	Stakes      []string `json:"stakes"`
	MemberCount int      `json:"members"`
	// AccountCount is the total, rounded up to an equal count per member.
	AccountCount int           `json:"accounts"`
	Slot         time.Duration `json:"slot_ns"`
	Unbonding    time.Duration `json:"unbonding_ns"`
	// BasePort+2i is the API port of node i, and the next one its peer port.
	BasePort int `json:"base_port"`
	// GenesisAge puts the genesis time into the past.
	GenesisAge time.Duration `json:"-"`
	// ArchiveNodes, unless empty, replaces the default list. Each has a failure domain of its own.
	ArchiveNodes []types.NodeID `json:"-"`
	// Hosts get the nodes in rotation.
	Hosts []string `json:"hosts"`
	// Pairs are the validators with a second instance. Their nodes follow the first instances.
	Pairs []types.NodeID `json:"pairs,omitempty"`
	// DigestStore is that of home.Config, or "directory" for one inside the network's directory.
	DigestStore string `json:"digest_store,omitempty"`
}

// Complete returns s with its defaults, or an error for an invalid field.
func (s Spec) Complete() (Spec, error) {
	s.ValidatorCount = cmp.Or(s.ValidatorCount, len(s.Stakes), defaultValidatorCount)
	s.MemberCount = cmp.Or(s.MemberCount, max(2, s.ValidatorCount))
	s.AccountCount = cmp.Or(s.AccountCount, s.MemberCount*defaultAccountsPerMember)
	s.Slot = cmp.Or(s.Slot, types.NewGenesis(time.Time{}).SlotDuration())
	s.Unbonding = cmp.Or(s.Unbonding, defaultUnbonding)
	s.BasePort = cmp.Or(s.BasePort, home.DefaultAPIPort)
	if len(s.Hosts) == 0 {
		s.Hosts = []string{"127.0.0.1"}
	}
	if err := s.validate(); err != nil {
		return s, err
	}
	if len(s.Stakes) == 0 {
		s.Stakes = listDefaultStakes(s.ValidatorCount)
	}
	_, err := ComputeDeposits(s.Stakes)
	return s, err
}

func (s *Spec) validate() error {
	switch {
	case s.ValidatorCount < 1 || s.ValidatorCount > MaxValidators:
		return fmt.Errorf("validators is %d, expected 1 to %d", s.ValidatorCount, MaxValidators)
	case len(s.Stakes) > 0 && len(s.Stakes) != s.ValidatorCount:
		return fmt.Errorf("stakes has %d weights for %d validators", len(s.Stakes), s.ValidatorCount)
	case s.MemberCount < max(2, s.ValidatorCount) || s.MemberCount >= types.MaxMembers:
		return fmt.Errorf("members is %d, expected %d to %d", s.MemberCount, max(2, s.ValidatorCount), types.MaxMembers-1)
	case s.AccountCount < 1 || s.AccountCount > types.MaxGenesisAccounts:
		return fmt.Errorf("accounts is %d, expected 1 to %d", s.AccountCount, types.MaxGenesisAccounts)
	case s.Slot < 10*time.Millisecond || s.Slot > time.Minute || s.Slot%time.Millisecond != 0:
		return fmt.Errorf("slot is %v, expected whole milliseconds from 10ms to 1m", s.Slot)
	case s.Unbonding < 0:
		return fmt.Errorf("unbonding is %v, expected a positive duration", s.Unbonding)
	case s.BasePort < 1 || s.BasePort > math.MaxUint16+1-s.CountPorts():
		return fmt.Errorf("base-port is %d, expected 1 to %d", s.BasePort, math.MaxUint16+1-s.CountPorts())
	}
	config := home.NewConfig()
	config.DigestStore = s.resolveDigestStore()
	if err := config.Validate(); err != nil {
		return err
	}
	for _, host := range s.Hosts {
		if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
			return fmt.Errorf("hosts has %q, expected a host name or an IP address without a port", host)
		}
	}
	return nil
}

// resolveDigestStore returns the digest_store of each home.
func (s *Spec) resolveDigestStore() string {
	if s.DigestStore == string(apitypes.DigestStoreDirectory) {
		return path.Join("..", "..", digestsDirectory)
	}
	return s.DigestStore
}

// CountPorts returns the number of ports from BasePort on that the nodes use.
func (s *Spec) CountPorts() int { return 2 * (s.ValidatorCount + len(s.Pairs)) }

// checkMatches reports the fields of s that contradict the complete spec existing.
func (s *Spec) checkMatches(existing *Spec) error {
	var problems []error
	compare := func(flag string, isSet bool, requested, actual any) {
		if isSet && fmt.Sprint(requested) != fmt.Sprint(actual) {
			problems = append(problems, fmt.Errorf("--%s is %.80s, but the network has %.80s", flag, fmt.Sprint(requested), fmt.Sprint(actual)))
		}
	}
	compare("validators", s.ValidatorCount != 0, s.ValidatorCount, existing.ValidatorCount)
	compare("stakes", len(s.Stakes) > 0, s.Stakes, existing.Stakes)
	compare("members", s.MemberCount != 0, s.MemberCount, existing.MemberCount)
	compare("accounts", s.AccountCount != 0, s.AccountCount, existing.AccountCount)
	compare("slot", s.Slot != 0, s.Slot, existing.Slot)
	compare("unbonding", s.Unbonding != 0, s.Unbonding, existing.Unbonding)
	compare("base-port", s.BasePort != 0, s.BasePort, existing.BasePort)
	compare("hosts", len(s.Hosts) > 0, s.Hosts, existing.Hosts)
	if s.DigestStore != "" && s.DigestStore != cmp.Or(existing.DigestStore, string(apitypes.DigestStoreTmpfs)) {
		problems = append(problems, errors.New("--digest-store differs from that of the network")) // It can have a password.
	}
	return errors.Join(problems...)
}

// listDefaultStakes falls geometrically by a factor of 100. The three largest
// are equal, so that four or more validators survive the loss of any one.
func listDefaultStakes(count int) []string {
	stakes := make([]string, count)
	stepCount := max(1, count-3)
	for index := range stakes {
		exponent := min(1, float64(count-1-index)/float64(stepCount))
		stakes[index] = strconv.FormatFloat(math.Pow(defaultStakeRatio, exponent), 'f', 2, 64)
	}
	return stakes
}

// ComputeDeposits returns deposits, in minor units, with exactly the ratios of weights.
func ComputeDeposits(weights []string) ([]uint64, error) {
	values := make([]*big.Rat, len(weights))
	total := new(big.Rat)
	for index, weight := range weights {
		if weightPattern.MatchString(weight) {
			values[index], _ = new(big.Rat).SetString(weight)
		}
		if values[index] == nil || values[index].Sign() == 0 {
			return nil, fmt.Errorf("stakes has %.40q, expected a positive decimal number", weight)
		}
		total.Add(total, values[index])
	}
	ten, limit := big.NewRat(10, 1), big.NewRat(maxTotalDeposit/10, 1)
	isFraction := func(value *big.Rat) bool { return !value.IsInt() }
	smallest := slices.MinFunc(values, (*big.Rat).Cmp)
	for slices.ContainsFunc(values, isFraction) || (smallest.Cmp(big.NewRat(minDeposit, 1)) < 0 && total.Cmp(limit) <= 0) {
		for _, value := range values {
			value.Mul(value, ten)
		}
		total.Mul(total, ten)
	}
	if !total.Num().IsInt64() {
		return nil, errors.New("stakes need more than 2^63 minor units to keep their exact ratios")
	}
	deposits := make([]uint64, len(values))
	for index, value := range values {
		deposits[index] = value.Num().Uint64()
	}
	return deposits, nil
}
