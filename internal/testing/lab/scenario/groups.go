package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"marlowe.example/marrow/types"
)

// The predefined groups of all validators, and of the archive nodes.
const (
	allGroup     = "all"
	archiveGroup = "archive_nodes"
)

// Selector chooses validators among candidates. With no limit it takes all.
type Selector struct {
	Indexes []int `toml:"indexes"`
	Count   int   `toml:"count"`
	// MaxStake takes each candidate that keeps the share of the total stake at or below it.
	MaxStake float64 `toml:"max_stake"`
	// MinStake takes candidates until the share reaches it.
	MinStake float64 `toml:"min_stake"`
	// Order is "random" (the default), "largest" or "smallest".
	Order string `toml:"order"`
}

// Group is a named set of validators.
type Group struct {
	// Of and Except name the groups that the candidates are in, and are not in.
	Of     string   `toml:"of"`
	Except []string `toml:"except"`
	Selector
}

// resolver turns group names into validator and node indexes.
type resolver struct {
	random   *rand.Rand
	deposits []uint64
	pairs    []types.NodeID
	groups   map[string]Group
	// resolved has a nil value for a group whose resolution is in progress.
	resolved map[string][]int
}

func newResolver(groups map[string]Group, deposits []uint64, seed uint64) *resolver {
	all := make([]int, len(deposits))
	for index := range all {
		all[index] = index
	}
	return &resolver{random: rand.New(rand.NewPCG(seed, 0)), deposits: deposits, groups: groups, resolved: map[string][]int{allGroup: all}}
}

// resolveGroup returns the ascending, read-only validator indexes of a group.
func (r *resolver) resolveGroup(name string) ([]int, error) {
	if validators, isVisited := r.resolved[name]; validators != nil {
		return validators, nil
	} else if isVisited {
		return nil, fmt.Errorf("group %q refers to itself", name)
	}
	group, isDefined := r.groups[name]
	if !isDefined {
		return nil, fmt.Errorf("group %q is not defined", name)
	}
	r.resolved[name] = nil
	candidates, err := r.resolveGroup(cmp.Or(group.Of, allGroup))
	for _, excludedName := range group.Except {
		excluded, excludedErr := r.resolveGroup(excludedName)
		candidates, err = subtractIndexes(candidates, excluded), cmp.Or(err, excludedErr)
	}
	if err == nil {
		r.resolved[name], err = r.selectValidators(&group.Selector, candidates)
	}
	if err != nil {
		return nil, fmt.Errorf("group %q: %w", name, err)
	}
	return r.resolved[name], nil
}

func (r *resolver) selectValidators(selector *Selector, candidates []int) ([]int, error) {
	if outside := subtractIndexes(selector.Indexes, candidates); len(outside) > 0 {
		return nil, fmt.Errorf("indexes %v are not among the candidates", outside)
	} else if len(selector.Indexes) > 0 {
		candidates = slices.Compact(slices.Sorted(slices.Values(selector.Indexes)))
	}
	candidates, err := r.sortCandidates(candidates, selector.Order)
	if err != nil {
		return nil, err
	}
	var selected []int
	var stake, totalStake float64
	for _, deposit := range r.deposits {
		totalStake += float64(deposit)
	}
	for _, index := range candidates {
		if (selector.Count != 0 && len(selected) >= selector.Count) || (selector.MinStake != 0 && stake >= selector.MinStake*totalStake) {
			break
		}
		if next := stake + float64(r.deposits[index]); selector.MaxStake == 0 || next <= selector.MaxStake*totalStake {
			selected, stake = append(selected, index), next
		}
	}
	if len(selected) < max(1, selector.Count) || stake < selector.MinStake*totalStake || selector.MaxStake > 1 {
		return nil, fmt.Errorf("%d candidates cannot satisfy count %d, min_stake %v and max_stake %v (shares range from 0 to 1)",
			len(candidates), selector.Count, selector.MinStake, selector.MaxStake)
	}
	slices.Sort(selected)
	return selected, nil
}

func (r *resolver) sortCandidates(candidates []int, order string) ([]int, error) {
	sorted := slices.SortedStableFunc(slices.Values(candidates), func(left, right int) int { return cmp.Compare(r.deposits[right], r.deposits[left]) })
	switch order {
	case "largest":
	case "smallest":
		slices.Reverse(sorted)
	case "random", "":
		r.random.Shuffle(len(sorted), func(left, right int) { sorted[left], sorted[right] = sorted[right], sorted[left] })
	default:
		return nil, fmt.Errorf("order is %q, expected random, largest or smallest", order)
	}
	return sorted, nil
}

// resolveNodes returns the ascending node indexes of references such as
// "banks" (all instances), "banks.first" and "banks.second". No reference means all nodes.
func (r *resolver) resolveNodes(references []string) ([]int, error) {
	if len(references) == 0 {
		references = []string{allGroup}
	}
	var nodes []int
	for _, reference := range references {
		name, instance, _ := strings.Cut(reference, ".")
		validators, err := r.resolveGroup(name)
		if err != nil {
			return nil, err
		}
		if instance != "" && instance != "first" && instance != "second" {
			return nil, fmt.Errorf("%q names instance %q, expected first or second", reference, instance)
		}
		if instance != "second" {
			nodes = append(nodes, validators...)
		}
		for pairIndex, validator := range r.pairs {
			if instance != "first" && slices.Contains(validators, int(validator)) {
				nodes = append(nodes, len(r.deposits)+pairIndex)
			}
		}
	}
	if len(nodes) == 0 {
		return nil, errors.New("no node matches " + strings.Join(references, ", "))
	}
	slices.Sort(nodes)
	return slices.Compact(nodes), nil
}

// pickNodes returns the nodes of the validators that selector chooses among those of nodes.
func (r *resolver) pickNodes(selector *Selector, nodes []int) ([]int, error) {
	nodesByValidator := map[int][]int{}
	var candidates, picked []int
	for _, node := range nodes {
		validator := node
		if node >= len(r.deposits) {
			validator = int(r.pairs[node-len(r.deposits)])
		}
		if nodesByValidator[validator] == nil {
			candidates = append(candidates, validator)
		}
		nodesByValidator[validator] = append(nodesByValidator[validator], node)
	}
	validators, err := r.selectValidators(selector, candidates)
	for _, validator := range validators {
		picked = append(picked, nodesByValidator[validator]...)
	}
	slices.Sort(picked)
	return picked, err
}

func subtractIndexes(indexes, excluded []int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return slices.Contains(excluded, index) })
}
