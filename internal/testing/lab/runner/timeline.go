package runner

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/lab/scenario"
	"marlowe.example/marrow/types"
)

// event is the beginning or the end of a step.
type event struct {
	at    time.Duration
	step  *scenario.Step
	isEnd bool
}

// applyPlan returns when every fault has ended. A slow step, such as a large
// snapshot, delays the later ones; requests run concurrently with them.
func (r *runner) applyPlan(ctx context.Context, start time.Time, submissions map[*scenario.Step][]record.Submission) {
	var events []event
	for _, step := range r.plan.Steps {
		events = append(events, event{at: step.At.Duration, step: step})
		if !step.Action.SendsRequests() {
			events = append(events, event{at: step.At.Duration + step.For.Duration, step: step, isEnd: true})
		}
	}
	slices.SortStableFunc(events, func(left, right event) int { return cmp.Compare(left.at, right.at) })
	requestCtx, cancel := context.WithDeadline(ctx, start.Add(r.plan.Duration.Duration+r.plan.Load.DrainTimeout.Duration))
	defer cancel()
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, next := range events {
		if !devnet.SleepFor(ctx, time.Until(start.Add(next.at))) {
			return
		}
		step := next.step
		if next.isEnd {
			r.reportStepError(step, r.endFault(step))
			continue
		}
		r.Progress.Printf("%5.1fs %s on nodes %.60s for %v", time.Since(start).Seconds(), step.Action, fmt.Sprint(step.TargetNodes), step.For.Round(time.Millisecond))
		if step.Action.SendsRequests() {
			requests.Go(func() { r.reportStepError(step, r.sendRequests(requestCtx, step, submissions[step])) })
		} else {
			r.reportStepError(step, r.beginFault(step))
		}
	}
}

func (r *runner) reportStepError(step *scenario.Step, err error) {
	if err != nil {
		r.session.ReportProblem(fmt.Errorf("%s at %v: %w", step.Action, step.At, err))
	}
}

func (r *runner) beginFault(step *scenario.Step) error {
	r.activeFaults[step] = record.Now()
	if err := r.reconcileTargets(step); err != nil {
		return err
	}
	return r.forEachTarget(step, func(node *managedNode) error {
		return node.changeDisk(step.Action, rand.New(rand.NewPCG(r.plan.Seed, uint64(step.At.Duration)+uint64(node.index))))
	})
}

func (r *runner) endFault(step *scenario.Step) error {
	begin := r.activeFaults[step]
	delete(r.activeFaults, step)
	err := r.reconcileTargets(step)
	end := record.Now()
	if step.Action.IsCondition() {
		end = end.Add(inject.PollInterval)
	}
	r.recordFault(step, begin, end)
	return err
}

func (r *runner) recordFault(step *scenario.Step, begin, end record.Time) {
	record.Faults.Append(r.session.Writer, record.Fault{
		Begin: begin, End: end, Action: step.Action, Nodes: step.TargetNodes, Peers: step.PeerNodes, IsOneWay: step.IsOneWay,
		DelayMilliseconds: step.Delay.Milliseconds(), LossRatio: step.LossRatio, ClockOffsetMilliseconds: step.ClockOffset.Milliseconds(), Behavior: step.Behavior,
	})
}

func (r *runner) forEachTarget(step *scenario.Step, apply func(*managedNode) error) error {
	var group errgroup.Group
	for _, nodeIndex := range step.TargetNodes {
		group.Go(func() error { return apply(r.nodes[nodeIndex]) })
	}
	return group.Wait()
}

// reconcileTargets derives the state of the step's nodes from all active
// faults, so that the end of one fault does not undo another.
func (r *runner) reconcileTargets(step *scenario.Step) error {
	if err := r.writeConditions(); err != nil {
		return err
	}
	return r.forEachTarget(step, func(node *managedNode) error {
		state := nodeState{isUp: true}
		for active := range r.activeFaults {
			if slices.Contains(active.TargetNodes, node.index) {
				state.isUp = state.isUp && !active.Action.StopsNode()
				state.isPaused = state.isPaused || active.Action.IsAnyOf(record.ActionPause, record.ActionSnapshot)
				state.isDiskFull = state.isDiskFull || active.Action == record.ActionFillDisk
			}
		}
		return node.setState(state)
	})
}

// writeConditions publishes the active faults to the forwarders and the lab nodes.
func (r *runner) writeConditions() error {
	conditions := r.buildBaseConditions()
	if r.session != nil {
		profiled := conditions.Nodes[r.ProfileNode]
		profiled.ProfilePath = r.ProfilePath
		conditions.Nodes[r.ProfileNode] = profiled
	}
	for _, step := range r.plan.Steps {
		if _, isActive := r.activeFaults[step]; isActive && step.Action.ImpairsLinks() {
			conditions.Links = append(conditions.Links, buildLinkRules(step)...)
		} else if isActive {
			for _, nodeIndex := range step.TargetNodes {
				condition := conditions.Nodes[nodeIndex]
				condition.ClockOffset += step.ClockOffset.Duration
				condition.IsDiskFull = condition.IsDiskFull || step.Action == record.ActionFillDisk
				condition.IsStoreDown = condition.IsStoreDown || step.Action == record.ActionFailStore
				condition.Behaviors = append(condition.Behaviors, step.Behavior)
				condition.Limits = inject.Limits{
					DiskIOPS:          cmp.Or(step.DiskIOPS, condition.Limits.DiskIOPS),
					DiskMiBPerSecond:  cmp.Or(step.DiskMiBPerSecond, condition.Limits.DiskMiBPerSecond),
					LinkMbitPerSecond: cmp.Or(step.LinkMbitPerSecond, condition.Limits.LinkMbitPerSecond),
				}
				conditions.Nodes[nodeIndex] = condition
			}
		}
	}
	return conditions.WriteFile(r.network.ResolvePath(conditionsFile))
}

func buildLinkRules(step *scenario.Step) []inject.LinkRule {
	toBitmap := func(nodeIndexes []int) (bitmap types.Bitmap) {
		for _, nodeIndex := range nodeIndexes {
			bitmap.Add(types.NodeID(nodeIndex))
		}
		return bitmap
	}
	targets, peers := toBitmap(step.TargetNodes), toBitmap(step.PeerNodes)
	impairment := inject.Impairment{IsBlocked: step.Action == record.ActionPartition, Delay: step.Delay.Duration, LossRatio: step.LossRatio}
	rules := []inject.LinkRule{{From: targets, To: peers, Impairment: impairment}}
	if !step.IsOneWay {
		rules = append(rules, inject.LinkRule{From: peers, To: targets, Impairment: impairment})
	}
	return rules
}
