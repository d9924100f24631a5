package runner

import (
	"context"
	"encoding/json"
	"os"
	"strconv"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/types"
)

const namespacesFile = "namespaces.json"

// startRouter returns once the router has created the nodes' namespaces.
func (r *runner) startRouter(ctx context.Context) error {
	listPath := r.network.ResolvePath(namespacesFile)
	router, err := process.Start(r.network.ResolvePath(devnet.LogDirectory, "router.log"), nil,
		r.LabPath, "router", "--nodes", strconv.Itoa(len(r.nodes)), r.network.ResolvePath(conditionsFile), listPath)
	if err != nil {
		return err
	}
	r.forwarders = append(r.forwarders, router)
	return r.waitForNodes(ctx, []int{0}, func(context.Context, int) error {
		data, err := os.ReadFile(listPath)
		if err != nil {
			return err
		}
		return json.Unmarshal(data, &r.namespacePaths)
	})
}

// buildBaseConditions returns the conditions while no fault is active.
func (r *runner) buildBaseConditions() inject.Conditions {
	conditions, links := inject.Conditions{Nodes: map[int]inject.NodeCondition{}}, r.plan.Links
	if links == nil {
		return conditions
	}
	betweenSites := inject.Impairment{Delay: links.RoundTrip.Duration / 2, LossRatio: links.LossRatio}
	for site := range links.SiteCount {
		rule := inject.LinkRule{Impairment: betweenSites}
		for nodeIndex, node := range r.network.Nodes {
			if links.FindSite(int(node.Index)) == site {
				rule.From.Add(types.NodeID(nodeIndex))
			} else {
				rule.To.Add(types.NodeID(nodeIndex))
			}
		}
		conditions.Links = append(conditions.Links, rule)
	}
	for nodeIndex := range r.nodes {
		conditions.Nodes[nodeIndex] = inject.NodeCondition{Limits: inject.Limits{LinkMbitPerSecond: links.MbitPerSecond}}
	}
	return conditions
}
