package runner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
)

const (
	// The time for the nodes to start or to recover grows with the handshakes of a full mesh.
	baseTimeout          = 30 * time.Second
	timeoutSlots         = 15
	timeoutPerConnection = 2 * time.Millisecond
)

// waitForNodes waits until check passes for each node in turn. It fails at once if a process has exited.
func (r *runner) waitForNodes(ctx context.Context, nodeIndexes []int, check func(ctx context.Context, nodeIndex int) error) error {
	timeout := baseTimeout + timeoutSlots*r.plan.Spec.Slot + timeoutPerConnection*time.Duration(len(r.nodes)*len(r.nodes)/2)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(timeout, func() { cancel(fmt.Errorf("timed out after %v", timeout)) }).Stop()
	for _, nodeIndex := range nodeIndexes {
		err := devnet.WaitUntil(ctx, func() error {
			err := check(ctx, nodeIndex)
			if err != nil {
				r.cancelOnExit(cancel)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("wait for node %d: %w", nodeIndex, err)
		}
	}
	r.cancelOnExit(cancel)
	return context.Cause(ctx)
}

func (r *runner) cancelOnExit(cancel context.CancelCauseFunc) {
	for _, node := range r.nodes {
		if err := node.getFailure(); err != nil {
			cancel(err)
		}
	}
	for _, forwarder := range r.forwarders {
		if !forwarder.IsRunning() {
			cancel(fmt.Errorf("a proxy or the router exited: %s", forwarder.DescribeExit()))
		}
	}
}

// waitForMesh keeps the handshakes of the first start out of the measurement.
func (r *runner) waitForMesh(ctx context.Context) error {
	nodeIndexes := make([]int, len(r.nodes))
	for index := range nodeIndexes {
		nodeIndexes[index] = index
	}
	return r.waitForNodes(ctx, nodeIndexes, func(ctx context.Context, nodeIndex int) error {
		status, err := r.checkVoting(ctx, nodeIndex)
		if err == nil && status.ConnectedStakeRatio < 1 {
			return fmt.Errorf("%d peers and %.4f of the stake are connected", status.PeerCount, status.ConnectedStakeRatio)
		}
		return err
	})
}

// checkVoting requires a ready node that is active, or the standby of an active one.
func (r *runner) checkVoting(ctx context.Context, nodeIndex int) (*client.Status, error) {
	status, err := devnet.CheckReady(ctx, r.clients[nodeIndex])
	if err != nil {
		return nil, err
	}
	states, expected := []client.State{status.State}, []client.State{client.StateActive}
	if partner := r.findPartner(nodeIndex); partner >= 0 {
		partnerStatus, err := r.clients[partner].GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		states, expected = append(states, partnerStatus.State), append(expected, client.StateStandby)
	}
	if slices.Sort(states); !slices.Equal(states, expected) {
		return nil, fmt.Errorf("the validator's instances are %v, expected %v; waiting reason %q", states, expected, status.WaitingReason)
	}
	return status, nil
}

// findPartner returns the index of the other node of a failover pair, or -1.
func (r *runner) findPartner(nodeIndex int) int {
	self := r.network.Nodes[nodeIndex]
	return slices.IndexFunc(r.network.Nodes, func(other devnet.Node) bool { return other.Index == self.Index && other.Home != self.Home })
}

// waitForFinalState requires that the nodes vote and have the whole history,
// or after an expected fork that those without a second instance report it.
func (r *runner) waitForFinalState(ctx context.Context, nodeIndexes []int) error {
	minHeight := r.session.Generator.FindHighestReceiptHeight()
	return r.waitForNodes(ctx, nodeIndexes, func(ctx context.Context, nodeIndex int) error {
		if r.plan.ExpectsFork {
			return r.checkHalted(ctx, nodeIndex)
		}
		status, err := r.checkVoting(ctx, nodeIndex)
		if err == nil && (status.Finalized.Height < minHeight || !status.IsHistoryComplete) {
			return fmt.Errorf("height is %d and history_complete is %t, expected at least %d and true", status.Finalized.Height, status.IsHistoryComplete, minHeight)
		}
		return err
	})
}

func (r *runner) checkHalted(ctx context.Context, nodeIndex int) error {
	if r.findPartner(nodeIndex) >= 0 {
		return nil
	}
	status, err := r.clients[nodeIndex].GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.State != client.StateHalted {
		return fmt.Errorf("state is %s at height %d, expected halted after a fork", status.State, status.Finalized.Height)
	}
	report, err := r.clients[nodeIndex].GetForkReport(ctx)
	if err == nil && (report.LacksEvidence || report.LacksCommonParent) {
		return fmt.Errorf("the fork report at height %d lacks evidence or a common parent, expected both", report.Height)
	}
	return err
}
