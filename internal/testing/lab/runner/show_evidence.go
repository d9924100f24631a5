package runner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/lab/scenario"
	"marlowe.example/marrow/internal/testing/lab/session"
)

// ShowEvidence performs a show_evidence step on a network that is already running.
// It signs the votes, sends from start on, and records the exchanges in directory.
func ShowEvidence(ctx context.Context, network *devnet.Network, step *scenario.Step, start time.Time, directory string) (err error) {
	r := &runner{plan: &scenario.Plan{Steps: []*scenario.Step{step}}, network: network, nodes: make([]*managedNode, len(network.Nodes)), session: new(session.Session)}
	for validator := range r.findValidators(step.TargetNodes).All() {
		h, err := r.loadHome(int(validator))
		if err != nil {
			return err
		}
		if h.ValidatorKey == nil {
			return fmt.Errorf("node %d has no validator key", validator)
		}
		r.nodes[validator] = &managedNode{home: h}
	}
	if r.clients, err = network.NewClients(); err != nil {
		return err
	}
	submissions, err := r.prepareSubmissions()
	if err != nil {
		return err
	}
	if r.session.Writer, err = record.NewWriter(directory); err != nil {
		return err
	}
	devnet.SleepFor(ctx, time.Until(start))
	ctx, cancel := context.WithTimeout(ctx, step.For.Duration+baseTimeout)
	defer cancel()
	return errors.Join(r.sendRequests(ctx, step, submissions[step]), r.session.Writer.Close())
}
