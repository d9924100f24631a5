// Package check tests recorded histories against Marrow's promises, which
// docs/guarantees.md and docs/ledger-guarantees.md state. It is written from the documented formats alone, and
// uses the product's types only as JSON containers: hashing, signatures, quorums,
// the conflict rule and the ledger are deliberately implemented a second time here.
package check

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/testing/lab/record"
)

const (
	maxViolations = 200
	// gcPercent is high, because the check allocates much and keeps little.
	gcPercent = 250
	// maxConcurrentShards bounds the memory for transfers. Each shard uses up to eight cores.
	maxConcurrentShards = 3
)

// Options states what happened outside the recorder.
type Options struct {
	// MisbehavingValidators are the indexes of the keys that were made to sign conflicting votes.
	// Each must be penalized, also if no observed node has its votes.
	MisbehavingValidators []int
}

// Run checks the history in directory. Its error means that the history is unreadable,
// or that a temporary file failed.
func Run(directory string) ([]record.Verdict, error) {
	return RunShards([]string{directory}, Options{})
}

// RunShards checks some or all shards of one load together.
func RunShards(directories []string, options Options) ([]record.Verdict, error) {
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	return runWithLimits(directories, options, defaultSpillLimits)
}

func runWithLimits(directories []string, options Options, limits spillLimits) (_ []record.Verdict, err error) {
	config := spillConfig{spillLimits: limits}
	if config.directory, err = os.MkdirTemp("", "marrow-lab-check-"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(config.directory)) }()
	h, err := readHistory(directories, options, config)
	if err != nil {
		return nil, err
	}
	leaves := newSpill[indexedLeaf](config, "leaves")
	c := &checker{history: h, verifier: newVerifier(h.genesis), verdicts: newVerdicts(), leaves: leaves}
	if err := c.checkChain(); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentShards)
	for _, s := range h.shards {
		group.Go(func() error { return c.checkShard(s, config) })
	}
	summaries := c.checkNodeStates()
	offenses, err := c.findOffenses()
	if err := errors.Join(err, group.Wait()); err != nil {
		return nil, err
	}
	if err := c.checkOutcomeRoots(); err != nil {
		return nil, err
	}
	c.checkForkReports(summaries)
	c.checkRefusedProofs(summaries)
	c.checkHonestKeys(offenses, summaries)
	c.checkDeadlines(offenses, summaries, options.MisbehavingValidators)
	if c.statusLog.readErr != nil {
		return nil, c.statusLog.readErr
	}
	return c.exportVerdicts(), nil
}

type checker struct {
	*history
	*verifier
	*verdicts
	chain
	// leaves has those of the outcomes that the shards know, partitioned by height.
	leaves *spill[indexedLeaf, *indexedLeaf]
}

type verdicts struct {
	agreement, accountability, honestKeys, penalties, liveness *verdict
	exactlyOnce, receipts, expiry, reads, payouts, takeover    *verdict
	proposals, waits, openPayments                             *verdict
	all                                                        []*verdict
}

func newVerdicts() *verdicts {
	v := new(verdicts)
	addVerdict := func(promise int, name, unexercisedNote string) *verdict {
		added := &verdict{result: record.Verdict{Promise: promise, Name: name, Note: unexercisedNote, Violations: []string{}, Figures: map[string]float64{}}}
		v.all = append(v.all, added)
		return added
	}
	v.agreement = addVerdict(1, "finalized history is agreed and never reverts", "no block was finalized, or a third of the stake was made to fork")
	v.accountability = addVerdict(2, "a fork yields evidence against a third of the stake", "no conflicting blocks were finalized")
	v.honestKeys = addVerdict(3, "an honest validator is never slashed", "no honest node was seen to crash, pause, restart, be partitioned or run as a pair")
	v.penalties = addVerdict(4, "an offense is penalized exactly once, in time", "no conflicting votes of a key with a deposit were due for a penalty")
	v.liveness = addVerdict(5, "finality advances with a quorum, and only with one", "no quorum was known to be connected")
	v.exactlyOnce = addVerdict(0, "a transfer applies exactly once", "no transfer settled on a single branch")
	v.receipts = addVerdict(0, "outcomes match the ledger and the headers", "no receipt was issued on a single branch")
	v.expiry = addVerdict(0, "a transaction expires only by finalized block time", "no transaction expired")
	v.reads = addVerdict(0, "reads answer from finalized state", "no closing balances were read")
	v.payouts = addVerdict(0, "a withdrawal is paid once, in full, never early", "no payout was due")
	v.takeover = addVerdict(0, "a standby takes over within 10 s", "no standby had to take over")
	v.proposals = addVerdict(0, "a proposal takes effect with two thirds of the stake", "no proposal was submitted")
	v.waits = addVerdict(0, "a connected quorum can form a permit", "no quorum was known to be connected")
	v.openPayments = addVerdict(0, "holds and queued payments end once, by their rules", "no hold or queued payment was in a block")
	return v
}

func (v *verdicts) exportVerdicts() (results []record.Verdict) {
	for _, element := range v.all {
		result := element.result
		if element.omittedCount > 0 {
			result.Figures["omitted_violation_count"] = float64(element.omittedCount)
		}
		if result.IsExercised = result.IsExercised || len(result.Violations) > 0; result.IsExercised {
			result.Note = ""
		}
		results = append(results, result)
	}
	return results
}

// verdict collects the findings on one promise. It is safe for concurrent use.
type verdict struct {
	mutex        sync.Mutex
	result       record.Verdict
	omittedCount int
}

// addViolation ignores a repeated message, since all shards see the same penalties and payouts.
func (v *verdict) addViolation(format string, arguments ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.result.Violations) == maxViolations {
		v.omittedCount++
	} else if message := fmt.Sprintf(format, arguments...); !slices.Contains(v.result.Violations, message) {
		v.result.Violations = append(v.result.Violations, message)
	}
}

func (v *verdict) addWait(description string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.result.Waits = append(v.result.Waits, description)
}

func (v *verdict) markExercised(isExercised bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.result.IsExercised = v.result.IsExercised || isExercised
}

func (v *verdict) addCount(name string, count int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.result.Figures[name] += float64(count)
}

func (v *verdict) recordMaximum(name string, value float64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.result.Figures[name] = max(v.result.Figures[name], value)
}
