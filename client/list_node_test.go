package client

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/knownissue"
)

func TestOneFailureDoesNotEndTheSuspensionOfAnOmittingNode(t *testing.T) {
	knownissue.ExpectFailure(t, "An inbox can return to a node that omits events.", "the lists go to node 0", func(t *testing.T) {
		c := newClientOfThreeNodes(t)
		c.endpoints[0].falseListAt.Store(new(time.Now().Add(-2 * time.Minute)))
		for _, honest := range c.endpoints[1:] {
			honest.failedAt.Store(new(time.Now().Add(-time.Minute)))
		}
		if node := c.selectListNode(); node.index == 0 {
			t.Errorf("the lists go to node %d, expected an honest one", node.index)
		}
	})
}
