package runner

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/types"
)

// maxDialersPerProxy keeps a proxy process, which needs two descriptors per
// connection and more while nodes redial, below a limit of 20,000.
const maxDialersPerProxy = 6000

// startProxies routes each link that any step impairs through a proxy, by
// rewriting the homes' dial overrides. All other links stay direct.
func (r *runner) startProxies() error {
	var rules []inject.LinkRule
	for _, step := range r.plan.Steps {
		if step.Action.ImpairsLinks() {
			rules = append(rules, buildLinkRules(step)...)
		}
	}
	if len(rules) == 0 {
		return nil
	}
	// A node has one route for first instances and one for second instances, which share their keys.
	routes := make([]inject.Route, 2*len(r.nodes))
	for _, source := range r.nodes {
		if err := r.overrideDials(source, rules, routes); err != nil {
			return err
		}
	}
	routes = slices.DeleteFunc(routes, func(route inject.Route) bool { return route.SourceNodes == nil })
	for len(routes) > 0 {
		routeCount := 0
		for dialerCount := 0; routeCount < len(routes) && dialerCount < maxDialersPerProxy; routeCount++ {
			dialerCount += len(routes[routeCount].SourceNodes)
		}
		if err := r.startProxy(routes[:routeCount]); err != nil {
			return err
		}
		routes = routes[routeCount:]
	}
	return nil
}

func (r *runner) overrideDials(source *managedNode, rules []inject.LinkRule, routes []inject.Route) error {
	spec, overrides := &r.network.Spec, map[types.NodeID][]string{}
	for targetIndex, target := range r.network.Nodes {
		address := target.Peer
		if slices.ContainsFunc(rules, func(rule inject.LinkRule) bool {
			return rule.CoversLink(source.index, targetIndex) || rule.CoversLink(targetIndex, source.index)
		}) {
			routeIndex := 2*targetIndex + source.index/spec.ValidatorCount
			address = fmt.Sprintf("127.0.0.1:%d", spec.BasePort+spec.CountPorts()+routeIndex)
			if routes[routeIndex].SourceNodes == nil {
				routes[routeIndex] = inject.Route{ListenAddress: address, TargetAddress: target.Peer, TargetNode: targetIndex, SourceNodes: map[types.PublicKey]int{}}
			}
			routes[routeIndex].SourceNodes[source.home.TransportKey.PublicKey()] = source.index
		}
		overrides[target.Index] = append(overrides[target.Index], address)
	}
	config := source.home.Config
	config.DialOverrides = overrides
	return home.WriteConfig(source.home.Directory, config)
}

func (r *runner) startProxy(routes []inject.Route) error {
	name := fmt.Sprintf("proxy%d", len(r.forwarders))
	routesPath := r.network.ResolvePath(name + ".json")
	if err := devnet.WriteJSON(routesPath, routes); err != nil {
		return err
	}
	proxy, err := process.Start(r.network.ResolvePath(devnet.LogDirectory, name+".log"), []string{"GOMAXPROCS=4"},
		r.LabPath, "proxy", "--conditions", r.network.ResolvePath(conditionsFile), routesPath)
	if err == nil {
		r.forwarders = append(r.forwarders, proxy)
	}
	return err
}
