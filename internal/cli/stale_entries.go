package cli

import (
	"context"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
)

// selectReadTrust makes c verify balances and entries from the genesis if a halted node is on another branch than the
// saved checkpoint. The genesis also accepts a history of paid-out keys, so the whole output then counts as disputed.
func (a *app) selectReadTrust(ctx context.Context, c *connection) error {
	if err := a.trustStaleEra(c); err != nil || c.status.DisputedHeight == 0 || c.config.Genesis == nil || a.checkpointPath != "" {
		return err
	}
	if isOnOtherBranch, err := c.contradictsCheckpoint(ctx); !isOnOtherBranch {
		return err
	}
	a.printNote("The node's branch lacks the saved checkpoint, so its answers are verified from the genesis, and count as disputed.")
	c.dispute.Store(apitypes.NewDisputedProblem(c.status.DisputedHeight))
	return c.trustGenesis()
}

// contradictsCheckpoint reports whether the node lacks the block of the saved checkpoint.
func (c *connection) contradictsCheckpoint(ctx context.Context) (bool, error) {
	if c.config.Verifier.LatestEra() == 0 {
		return false, nil
	}
	checkpoint, err := readUserCheckpoint(c.config.Genesis)
	if checkpoint == nil || checkpoint.Header == nil {
		return false, err
	}
	if checkpoint.Header.Height > c.status.Finalized.Height {
		return true, nil
	}
	proof, err := c.AcceptDisputes().GetFinalityProof(ctx, checkpoint.Header.Height)
	return err == nil && *proof.ProvenHeader() != *checkpoint.Header, err
}

// trustStaleEra makes c verify from the genesis if --stale is set and the node has not reached the era of the user's
// saved checkpoint, for which it has no proof. The checkpoint is then left unchanged, because the genesis also
// accepts a history that paid-out keys have signed.
func (a *app) trustStaleEra(c *connection) error {
	nodeEra := c.status.Finalized.Era
	if !a.allowsStaleReads || c.config.Genesis == nil || a.checkpointPath != "" || nodeEra >= c.config.Verifier.LatestEra() {
		return nil
	}
	a.printNote("The node is in era %d and the saved checkpoint in era %d, so answers are verified from the genesis.",
		nodeEra, c.config.Verifier.LatestEra())
	return c.trustGenesis()
}

// trustGenesis replaces the client by one that neither uses nor changes the saved checkpoint.
func (c *connection) trustGenesis() (err error) {
	c.config.Verifier, c.config.OnCheckpoint = c.documentVerifier, nil
	c.Client, err = client.New(c.config)
	return err
}
