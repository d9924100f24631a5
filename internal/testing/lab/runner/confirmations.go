package runner

import (
	"context"
	"regexp"
	"sync"
	"time"

	"marlowe.example/marrow/internal/cli/devnet"
)

var confirmationCodePattern = regexp.MustCompile(`confirmation code (\w+)`)

// confirmPairedDisks plays, until ctx ends, the operators of failover pairs who confirm a disk whenever its node
// waits for that. Only such false confirmations let both sides of a partition take over (rule 14).
func (r *runner) confirmPairedDisks(ctx context.Context) {
	var operators sync.WaitGroup
	defer operators.Wait()
	for nodeIndex, node := range r.nodes {
		if r.findPartner(nodeIndex) < 0 {
			continue
		}
		operators.Go(func() {
			for devnet.SleepFor(ctx, r.plan.Spec.Slot/2) {
				r.confirmDisk(ctx, node)
			}
		})
	}
}

func (r *runner) confirmDisk(ctx context.Context, node *managedNode) {
	ctx, cancel := context.WithTimeout(ctx, time.Second+r.plan.Spec.Slot)
	defer cancel()
	status, err := r.clients[node.index].GetStatus(ctx)
	if err != nil {
		return
	}
	if match := confirmationCodePattern.FindStringSubmatch(status.WaitingReason); match != nil && node.home.ConfirmIntactDisk(ctx, match[1]) == nil {
		r.Progress.Printf("falsely confirmed the disk of node %d", node.index)
	}
}
