package client

import "marlowe.example/marrow/apitypes"

// handleDispute returns nil if the caller accepts an answer that the node has
// marked as disputed. disputedHeight is 0 if the answer does not name the fork.
func (c *Client) handleDispute(disputedHeight uint64) error {
	var err error
	if problem := apitypes.NewDisputedProblem(disputedHeight); c.config.OnDisputed == nil {
		err = problem
	} else if err = c.config.OnDisputed(problem); err == nil {
		return nil
	}
	return permanentError{err}
}

// checkDispute applies handleDispute to the attempt's latest response.
func (c *Client) checkDispute(current *attempt) error {
	if current.disputedHeight == 0 {
		return nil
	}
	return c.handleDispute(current.disputedHeight)
}
