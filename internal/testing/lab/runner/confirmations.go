package runner

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
)

var confirmationCodePattern = regexp.MustCompile(`confirmation code (\w+)`)

// confirmPairedDisks plays, until ctx ends, the operators of failover pairs who confirm a disk whenever its node
// waits for that. Only such false confirmations let both sides of a partition take over.
func (r *runner) confirmPairedDisks(ctx context.Context) {
	var operators sync.WaitGroup
	defer operators.Wait()
	for nodeIndex, node := range r.nodes {
		if r.findPartner(nodeIndex) < 0 {
			continue
		}
		operators.Go(func() {
			for devnet.SleepFor(ctx, r.plan.Spec.Slot/2) {
				if isConfirmed, _ := r.confirmDisk(ctx, node); isConfirmed {
					r.Progress.Printf("falsely confirmed the disk of node %d", node.index)
				}
			}
		})
	}
}

// confirmUntilActive plays an operator who runs `marrow confirm-intact` as soon as node offers it.
func (r *runner) confirmUntilActive(ctx context.Context, node *managedNode) error {
	return devnet.WaitUntil(ctx, func() error {
		isConfirmed, err := r.confirmDisk(ctx, node)
		if isConfirmed {
			r.Progress.Printf("confirmed the disk of node %d", node.index)
		}
		return err
	})
}

// confirmDisk makes one attempt. Its error is nil if node has accepted it, or is active and needs none.
func (r *runner) confirmDisk(ctx context.Context, node *managedNode) (isConfirmed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second+r.plan.Spec.Slot)
	defer cancel()
	status, err := r.clients[node.index].GetStatus(ctx)
	if err != nil || status.State == client.StateActive {
		return false, err
	}
	match := confirmationCodePattern.FindStringSubmatch(status.WaitingReason)
	if match == nil {
		return false, fmt.Errorf("node %d is %s without a confirmation code: %s", node.index, status.State, status.WaitingReason)
	}
	err = node.home.ConfirmIntactDisk(ctx, match[1], false)
	return err == nil, err
}
