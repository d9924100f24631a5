package client

import "marlowe.example/marrow/apitypes"

// AcceptDisputes returns a client with the nodes, connections and verifier of c that accepts disputed answers. It is
// for reads whose result holds on each branch of a fork, so it reports no checkpoint.
func (c *Client) AcceptDisputes() *Client {
	config := c.config
	config.OnDisputed, config.OnCheckpoint = func(*Problem) error { return nil }, nil
	accepting, _ := New(config) // It has accepted the same URLs for c.
	accepting.networkHash.Store(c.networkHash.Load())
	accepting.raiseVerifiedHeight(c.verifiedHeight.Load())
	return accepting
}

// handleDispute returns nil if the caller accepts an answer that the node has
// marked as disputed. disputedHeight is 0 if the answer does not name the fork.
func (c *nodePool) handleDispute(disputedHeight uint64) error {
	if err := c.reportDispute(disputedHeight); err != nil {
		return permanentError{err}
	}
	return nil
}

// reportDispute is handleDispute for callers outside Client.retry.
func (c *nodePool) reportDispute(disputedHeight uint64) error {
	problem := apitypes.NewDisputedProblem(disputedHeight)
	if c.config.OnDisputed == nil {
		return problem
	}
	return c.config.OnDisputed(problem)
}

// checkDispute applies handleDispute to the attempt's latest response.
func (c *nodePool) checkDispute(current *attempt) error {
	if current.disputedHeight == 0 {
		return nil
	} else if current.isCorroboration {
		return apitypes.NewDisputedProblem(current.disputedHeight)
	}
	return c.handleDispute(current.disputedHeight)
}
