package app

import (
	"context"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
)

// SelectReadTrust makes c verify balances and entries from the genesis if a halted node is on another branch than the
// saved checkpoint. The genesis also accepts a history of paid-out keys, so the whole output then counts as disputed.
func (a *App) SelectReadTrust(ctx context.Context, c *Connection) error {
	if err := a.trustStaleEra(c); err != nil || c.Status.DisputedHeight == 0 || c.Config.Genesis == nil || a.CheckpointPath != "" {
		return err
	}
	if isOnOtherBranch, err := c.contradictsCheckpoint(ctx); !isOnOtherBranch {
		return err
	}
	a.PrintNote("The node's branch lacks the saved checkpoint, so its answers are verified from the genesis, and count as disputed.")
	c.Dispute.Store(apitypes.NewDisputedProblem(c.Status.DisputedHeight))
	return c.trustGenesis()
}

// contradictsCheckpoint reports whether the node lacks the block of the saved checkpoint.
func (c *Connection) contradictsCheckpoint(ctx context.Context) (bool, error) {
	if c.Config.Verifier.LatestEra() == 0 {
		return false, nil
	}
	checkpoint, err := ReadUserCheckpoint(c.Config.Genesis)
	if checkpoint == nil || checkpoint.Header == nil {
		return false, err
	}
	if checkpoint.Header.Height > c.Status.Finalized.Height {
		return true, nil
	}
	proof, err := c.AcceptDisputes().GetFinalityProof(ctx, checkpoint.Header.Height)
	return err == nil && *proof.ProvenHeader() != *checkpoint.Header, err
}

// trustStaleEra makes c verify from the genesis if --stale is set and the node has not reached the era of the user's
// saved checkpoint, for which it has no proof. The checkpoint is then left unchanged, because the genesis also
// accepts a history that paid-out keys have signed.
func (a *App) trustStaleEra(c *Connection) error {
	nodeEra := c.Status.Finalized.Era
	if !a.allowsStaleReads || c.Config.Genesis == nil || a.CheckpointPath != "" || nodeEra >= c.Config.Verifier.LatestEra() {
		return nil
	}
	a.PrintNote("The node is in era %d and the saved checkpoint in era %d, so answers are verified from the genesis.",
		nodeEra, c.Config.Verifier.LatestEra())
	return c.trustGenesis()
}

// trustGenesis replaces the client by one that neither uses nor changes the saved checkpoint.
func (c *Connection) trustGenesis() (err error) {
	c.Config.Verifier, c.Config.OnCheckpoint = c.DocumentVerifier, nil
	c.Client, err = client.New(c.Config)
	return err
}
