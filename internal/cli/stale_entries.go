package cli

import "marlowe.example/marrow/client"

// trustStaleEra makes c verify from the genesis if --stale is set and the node has not reached the era of the user's
// saved checkpoint, for which it has no proof. The checkpoint is then left unchanged, because the genesis also
// accepts a history that paid-out keys have signed.
func (a *app) trustStaleEra(c *connection) (err error) {
	nodeEra := c.status.Finalized.Era
	if !a.allowsStaleReads || c.config.Genesis == nil || a.checkpointPath != "" || nodeEra >= c.config.Verifier.LatestEra() {
		return nil
	}
	a.printNote("The node is in era %d and the saved checkpoint in era %d, so answers are verified from the genesis.",
		nodeEra, c.config.Verifier.LatestEra())
	c.config.Verifier, c.config.OnCheckpoint = c.documentVerifier, nil
	c.Client, err = client.New(c.config)
	return err
}
