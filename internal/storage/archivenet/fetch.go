package archivenet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// hedgeDelay is how long a node may take to send a reply before the next one is asked too.
const hedgeDelay = time.Second

var errNoReply = errors.New("it is unreachable or busy, or lacks the data")

// FetchFrom asks one node, and returns the error of verify.
func (c *Client) FetchFrom(ctx context.Context, node types.NodeID, query []byte, verify func([]byte) error) error {
	return c.fetchContent(ctx, []types.NodeID{node}, query, verify)
}

// FetchVerified asks the archive nodes in turn, until verify accepts a reply. One intact node is enough.
// verify is not called concurrently, nor after the return.
func (c *Client) FetchVerified(ctx context.Context, query []byte, verify func([]byte) error) error {
	registry := c.config.GetRegistry()
	nodes, shuffle := c.listOthers(registry, registry.ListHistoryKeepers()), rand.Shuffle
	if c.config.Random != nil {
		shuffle = c.config.Random.Shuffle
	}
	shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	var reliable, failed []types.NodeID
	for _, node := range nodes {
		if _, hasFailed := c.hasFailed.Load(node); hasFailed {
			failed = append(failed, node)
		} else {
			reliable = append(reliable, node)
		}
	}
	return c.fetchContent(ctx, slices.Concat(reliable, failed), query, verify)
}

// FetchAgreed returns the reply whose hash a majority of the archive nodes names. It is for
// replies that no header proves, such as a complete list.
func (c *Client) FetchAgreed(ctx context.Context, query []byte) (agreed []byte, _ error) {
	registry, sourcesByHash := c.config.GetRegistry(), map[types.Hash][]types.NodeID{}
	var agreedHash types.Hash
	var maxCount int
	nodes, request := c.listOthers(registry, registry.ListArchiveNodeIDs()), encodeRequest(requestHash, query)
	hasMajority := c.callNodes(ctx, nodes, request, 0, func(node types.NodeID, reply []byte) bool {
		if len(reply) != sha256.Size {
			return false
		}
		agreedHash = types.Hash(reply)
		sourcesByHash[agreedHash] = append(sourcesByHash[agreedHash], node)
		maxCount = max(maxCount, len(sourcesByHash[agreedHash]))
		return len(sourcesByHash[agreedHash]) >= registry.GetArchiveMajority()
	})
	if !hasMajority {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%d of the %d archive nodes gave the same answer, expected %d",
			maxCount, len(registry.ArchiveNodes), registry.GetArchiveMajority()))
	}
	err := c.fetchContent(ctx, sourcesByHash[agreedHash], query, func(reply []byte) error {
		if sha256.Sum256(reply) != agreedHash {
			return errors.New("its reply has another hash than it had named")
		}
		agreed = reply
		return nil
	})
	return agreed, err
}

func (c *Client) fetchContent(
	ctx context.Context, nodes []types.NodeID, query []byte, verify func([]byte) error,
) error {
	request, failure := encodeRequest(requestContent, query), errors.New("there is no other archive node")
	if c.callNodes(ctx, nodes, request, hedgeDelay, func(node types.NodeID, reply []byte) bool {
		err := errNoReply
		if len(reply) > 0 {
			err = verify(reply)
		}
		if failure = fmt.Errorf("archive node %d: %w", node, err); err == nil {
			c.hasFailed.Delete(node)
		}
		return err == nil
	}) {
		return nil
	}
	return cmp.Or(ctx.Err(), failure)
}

// callNodes passes the replies to accept, until that returns true. It calls the next of nodes after delay,
// or after a reply that is not accepted.
func (c *Client) callNodes(
	ctx context.Context, nodes []types.NodeID, request []byte, delay time.Duration,
	accept func(types.NodeID, []byte) bool,
) (isAccepted bool) {
	type result struct {
		node  types.NodeID
		reply []byte
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, len(nodes))
	for startedCount, finishedCount := 0, 0; finishedCount < len(nodes) && ctx.Err() == nil; {
		var timeout <-chan time.Time
		if startedCount < len(nodes) {
			node := nodes[startedCount]
			if startedCount++; delay > 0 {
				c.hasFailed.Store(node, true) // An accepted reply clears it, so a slow node counts too.
			}
			call := func() { results <- result{node, c.config.CallNode(ctx, node, request)} }
			if c.config.Random != nil {
				call()
			} else {
				go call()
				timeout = time.After(delay)
			}
		}
		select {
		case finished := <-results:
			if finishedCount++; accept(finished.node, finished.reply) {
				return true
			}
		case <-timeout:
		case <-ctx.Done():
		}
	}
	return false
}
