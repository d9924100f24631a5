package load

import (
	"math/rand/v2"
	"net/http"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
)

// Submitter is one firm's client, with the client package's own retry and failover policy.
type Submitter struct {
	client *client.Client
	// nodes are the node indexes of the client's URLs.
	nodes []int
	// member runs the first node. It is empty if that is no founding validator.
	member string
}

// NewSubmitters returns one submitter for each of shard.LoadNodes. It lists that node, and then
// one of shard.FallbackNodes or, without those, the other load nodes in a random order.
func NewSubmitters(network *devnet.Network, shard record.Shard, profile *Profile) ([]Submitter, error) {
	config, err := network.BuildClientConfig()
	if err != nil {
		return nil, err
	}
	transport := client.NewTransport(config.RootCAs)
	if !profile.UsesAnyNode {
		// With HTTP/1.1, the requests to all members' nodes would exceed the process's descriptor limit.
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
	}
	config.Transport = transport
	submitters := make([]Submitter, len(shard.LoadNodes))
	for position, firstNode := range shard.LoadNodes {
		others := slices.Delete(slices.Clone(shard.LoadNodes), position, position+1)
		if len(shard.FallbackNodes) > 0 {
			others = []int{shard.FallbackNodes[rand.IntN(len(shard.FallbackNodes))]}
		}
		rand.Shuffle(len(others), func(left, right int) { others[left], others[right] = others[right], others[left] })
		submitter := &submitters[position]
		submitter.nodes = append([]int{firstNode}, others...)
		if index := int(network.Nodes[firstNode].Index); index < len(network.Genesis.Validators) {
			submitter.member = network.Genesis.Validators[index].Member
		}
		config.URLs, config.MaxAttempts = nil, profile.MaxAttempts
		if profile.RetryInterval.Duration > 0 {
			submitter.nodes, config.MaxAttempts = submitter.nodes[:1], 1
		}
		for _, node := range submitter.nodes {
			config.URLs = append(config.URLs, network.Nodes[node].API)
		}
		if submitter.client, err = client.New(config); err != nil {
			return nil, err
		}
	}
	return submitters, nil
}
